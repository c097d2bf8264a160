//! Bounds what a stranger's chain of certificates can cost.
//!
//! The library looks for a path to an authority before it checks a signature, and parses every
//! certificate again at each step. So a chain that needs no key at all could keep it busy for
//! seconds. It is shown only as much of a chain as one of our authorities could have made.

use std::sync::Arc;

use rustls::{
    DigitallySignedStruct, DistinguishedName, Error, SignatureScheme,
    client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    pki_types::{CertificateDer, ServerName, UnixTime},
    server::danger::{ClientCertVerified, ClientCertVerifier},
};
use x509_parser::parse_x509_certificate;

use crate::setup::LINEAGE_MAX;

/// Ours have about 450 bytes.
const CERTIFICATE_BYTES_MAX: usize = 2048;
/// Two operators who change the authority at once make two of one name. Each more would multiply the paths.
const NAMESAKES_MAX: usize = 2;

/// The intermediates that the library may look at.
fn shown<'a>(
    leaf: &CertificateDer,
    rest: &[CertificateDer<'a>],
) -> Result<Vec<CertificateDer<'a>>, Error> {
    let mut lengths = rest.iter().map(|it| it.len()).chain([leaf.len()]);
    if rest.len() > LINEAGE_MAX || lengths.any(|len| len > CERTIFICATE_BYTES_MAX) {
        return Err(Error::General("its chain of certificates is longer than any of ours".into()));
    }
    let mut names = Vec::new();
    let is_shown = |certificate: &&CertificateDer| {
        let Ok((_, parsed)) = parse_x509_certificate(certificate) else { return false };
        let name = parsed.subject().as_raw().to_vec();
        let namesakes = names.iter().filter(|&other| *other == name).count();
        names.push(name);
        namesakes < NAMESAKES_MAX
    };
    Ok(rest.iter().filter(is_shown).cloned().collect())
}

/// One of the library's verifiers, behind that bound.
#[derive(Debug)]
pub struct Bounded<V: ?Sized>(pub Arc<V>);

/// Both traits have these, and all three are passed on as they are.
macro_rules! pass_on_signatures {
    () => {
        fn verify_tls12_signature(
            &self,
            message: &[u8],
            certificate: &CertificateDer,
            signed: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            self.0.verify_tls12_signature(message, certificate, signed)
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            certificate: &CertificateDer,
            signed: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            self.0.verify_tls13_signature(message, certificate, signed)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            self.0.supported_verify_schemes()
        }
    };
}

impl<V: ClientCertVerifier + ?Sized> ClientCertVerifier for Bounded<V> {
    fn verify_client_cert(
        &self,
        leaf: &CertificateDer,
        rest: &[CertificateDer],
        now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.0.verify_client_cert(leaf, &shown(leaf, rest)?, now)
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        self.0.root_hint_subjects()
    }

    pass_on_signatures!();
}

impl<V: ServerCertVerifier + ?Sized> ServerCertVerifier for Bounded<V> {
    fn verify_server_cert(
        &self,
        leaf: &CertificateDer,
        rest: &[CertificateDer],
        name: &ServerName,
        status: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.0.verify_server_cert(leaf, &shown(leaf, rest)?, name, status, now)
    }

    pass_on_signatures!();
}

#[cfg(test)]
mod fuzz {
    use amalgam_fuzz::fuzz;
    use rand::Rng;
    use rcgen::{CertificateParams, DnType, Issuer, KeyPair, PKCS_ECDSA_P256_SHA256};

    use super::*;

    const NAMES: usize = 4;
    const INPUTS: u64 = 2000;
    const STEPS_MAX: usize = 32;

    /// How many certificates a search goes on from, at most, if it follows every name and uses none twice.
    fn steps(issuer: usize, unused: &[(usize, usize)], allowed: usize) -> usize {
        let mut taken = 1;
        for (at, &(subject, next)) in unused.iter().enumerate() {
            if subject == issuer && taken <= allowed {
                taken += steps(next, &[&unused[..at], &unused[at + 1..]].concat(), allowed - taken);
            }
        }
        taken
    }

    #[test]
    fn no_chain_has_many_paths() {
        let key = KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256).unwrap();
        let named = |name: usize| {
            let mut params = CertificateParams::default();
            params.distinguished_name.push(DnType::CommonName, name.to_string());
            params
        };
        let make = |at| named(at / NAMES).signed_by(&key, &Issuer::new(named(at % NAMES), &key));
        let all = Vec::from_iter((0..NAMES * NAMES).map(|at| make(at).unwrap().der().clone()));
        fuzz(move |rng| {
            for _ in 0..INPUTS {
                let (names, len) = (rng.random_range(1..=NAMES), rng.random_range(0..12));
                let mut name = || rng.random_range(0..names);
                let chain = Vec::from_iter((0..len).map(|_| all[name() * NAMES + name()].clone()));
                let shown = shown(&all[0], &chain).unwrap_or_default();
                let places = shown.iter().map(|it| all.iter().position(|own| own == it).unwrap());
                let links = Vec::from_iter(places.map(|at| (at / NAMES, at % NAMES)));
                assert!(steps(0, &links, STEPS_MAX) <= STEPS_MAX, "{links:?}");
            }
            INPUTS
        });
    }
}
