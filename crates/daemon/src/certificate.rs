//! What Amalgam's certificates say, and the signatures that their keys make outside of TLS.

use std::{
    path::Path,
    time::{Duration, SystemTime},
};

use amalgam_wire::HostId;
use anyhow::{Context, Result};
use rcgen::KeyPair;
use ring::{digest, signature};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject};
use x509_parser::{extensions::GeneralName, parse_x509_certificate};

pub type Der = CertificateDer<'static>;

/// Whom a certificate names.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Holder {
    Host(HostId),
    Operator,
}

impl Holder {
    /// It is no address, so hosts can move.
    pub fn name(self) -> String {
        match self {
            Self::Host(host) => format!("host-{host}.amalgam"),
            Self::Operator => "operator.amalgam".into(),
        }
    }

    fn named(name: &str) -> Option<Self> {
        match name.strip_suffix(".amalgam")? {
            "operator" => Some(Self::Operator),
            other => other.strip_prefix("host-")?.parse().ok().map(Self::Host),
        }
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Facts {
    pub holder: Holder,
    pub serial: u64,
    pub expires: SystemTime,
    /// The SHA-256 of the whole certificate.
    pub digest: [u8; 32],
}

impl Facts {
    pub fn of(certificate: &[u8]) -> Option<Self> {
        let (_, parsed) = parse_x509_certificate(certificate).ok()?;
        let names = &parsed.subject_alternative_name().ok()??.value.general_names;
        let [GeneralName::DNSName(name)] = names[..] else { return None };
        let expires = parsed.validity().not_after.timestamp().try_into().ok()?;
        Some(Self {
            holder: Holder::named(name)?,
            // Clusters from the time of log format 1 have long random ones. Any revocation voids those.
            serial: (&parsed.serial).try_into().unwrap_or(0),
            expires: SystemTime::UNIX_EPOCH + Duration::from_secs(expires),
            digest: digest::digest(&digest::SHA256, certificate).as_ref().try_into().ok()?,
        })
    }

    /// Whole days, and below zero once it has expired.
    pub fn days_left(&self) -> i64 {
        let days = |time: Duration| (time.as_secs() / 86_400) as i64;
        let left = self.expires.duration_since(SystemTime::now());
        left.map_or_else(|past| -1 - days(past.duration()), days)
    }
}

/// From then on a daemon warns once a day, and `amalgam fleet show` fails.
pub const WARNING_DAYS: i64 = 30;

pub fn read(path: &Path) -> Result<Der> {
    Der::from_pem_file(path).with_context(|| format!("cannot read {}", path.display()))
}

/// The key of this certificate. While one replaces another, the file holds both.
pub fn read_key(path: &Path, certificate: &[u8]) -> Result<Option<KeyPair>> {
    let keys = PrivateKeyDer::pem_file_iter(path).and_then(Iterator::collect::<Result<Vec<_>, _>>);
    let keys = keys.with_context(|| format!("cannot read {}", path.display()))?;
    let mut keys = keys.iter().filter_map(|key| KeyPair::try_from(key).ok());
    Ok(keys.find(|key| public_key(certificate).as_deref() == Some(key.public_key_raw())))
}

pub fn has_signed(certificate: &[u8], message: &[u8], signed: &[u8]) -> bool {
    let key = |key| signature::UnparsedPublicKey::new(&signature::ECDSA_P256_SHA256_ASN1, key);
    public_key(certificate).is_some_and(|bytes| key(bytes).verify(message, signed).is_ok())
}

pub fn has_issued(authority: &[u8], certificate: &[u8]) -> bool {
    parse_x509_certificate(certificate).is_ok_and(|(_, it)| {
        has_signed(authority, it.tbs_certificate.as_ref(), &it.signature_value.data)
    })
}

pub fn common_name(certificate: &[u8]) -> Option<String> {
    let (_, parsed) = parse_x509_certificate(certificate).ok()?;
    Some(parsed.subject().iter_common_name().next()?.as_str().ok()?.into())
}

fn public_key(certificate: &[u8]) -> Option<Vec<u8>> {
    let (_, parsed) = parse_x509_certificate(certificate).ok()?;
    Some(parsed.public_key().subject_public_key.data.to_vec())
}

pub fn fingerprint(bytes: &[u8]) -> u64 {
    let hash = digest::digest(&digest::SHA256, bytes);
    u64::from_be_bytes(*hash.as_ref().first_chunk().expect("it has 32 bytes"))
}

#[cfg(test)]
mod tests {
    use rcgen::CertificateParams;

    use super::*;

    #[test]
    fn a_certificate_with_a_long_serial_number_counts_as_its_hosts_earliest() {
        let mut params = CertificateParams::new([Holder::Host(3).name()]).unwrap();
        params.serial_number = Some(vec![7; 20].into());
        let certificate = params.self_signed(&KeyPair::generate().unwrap()).unwrap();
        let facts = Facts::of(certificate.der()).unwrap();
        assert_eq!((facts.holder, facts.serial), (Holder::Host(3), 0));
    }
}
