//! A cluster's own certificate authority. Its signature is what makes a host a member, and what
//! changes the map.

use std::{
    path::Path,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use amalgam_wire::{
    HostId,
    fleet::{Bid, Configure, Decree, DecreeFrame, Renew, Signed, Trust},
};
use anyhow::{Context, Result};
use prost::Message;
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    PKCS_ECDSA_P256_SHA256, SigningKey,
};

use crate::{
    Cluster,
    certificate::{self, Der, Holder},
};

/// How long a host's certificate lasts, unless the operator says otherwise.
pub const VALID_DAYS_DEFAULT: u32 = 3 * 365;

/// How many changes of the authority a host can miss. TLS libraries follow no longer a chain.
pub const LINEAGE_MAX: usize = 5;

pub struct Authority {
    pub generation: u32,
    issuer: Issuer<'static, KeyPair>,
    /// Its own certificate and those of its predecessors, without the first, as PEM.
    lineage: String,
}

impl Authority {
    /// The first authority of a new cluster, and its certificate.
    pub fn found() -> Result<(Self, String)> {
        let (params, key) = (params(0), new_key()?);
        let certificate = params.self_signed(&key)?.pem();
        Ok((
            Self { generation: 0, issuer: Issuer::new(params, key), lineage: String::new() },
            certificate,
        ))
    }

    /// The latest authority of the map, if its key is in this file.
    pub fn load(key_file: &Path, cluster: &Cluster, first: &Der) -> Result<Self> {
        let trusted = cluster.authorities(first);
        let generation = trusted.last().context("no authority is trusted")?.0;
        let mut key = None;
        for (_, certificate) in trusted.iter().filter(|(other, _)| *other == generation) {
            key = key.or(certificate::read_key(key_file, certificate)?.zip(Some(certificate)));
        }
        let outdated = || format!("{} is not the key of the latest authority", key_file.display());
        let (key, own) = key.with_context(outdated)?;
        // The first release named its authority otherwise, and an issuer must be named as in its certificate.
        let mut params = params(generation);
        let name = certificate::common_name(own).context("the authority has no name")?;
        params.distinguished_name.push(DnType::CommonName, name);
        let issuer = Issuer::new(params, key);
        let later = cluster.decrees().rev().filter_map(|decree| match decree {
            Decree::Trust(trust) => Some(pem::Pem::new("CERTIFICATE", trust.certificate.to_vec())),
            _ => None,
        });
        let lineage = pem::encode_many(&later.take(LINEAGE_MAX).collect::<Vec<_>>());
        Ok(Self { generation, issuer, lineage })
    }

    /// As PEM.
    pub fn key(&self) -> String {
        self.issuer.key().serialize_pem()
    }

    /// The decree that makes a successor, and that one's key.
    pub fn beget(&self) -> Result<(Trust, String)> {
        let (generation, key) = (self.generation + 1, new_key()?);
        let certificate = params(generation).signed_by(&key, &self.issuer)?.der().to_vec().into();
        Ok((Trust { generation, certificate, known: Vec::new() }, key.serialize_pem()))
    }

    pub fn sign(&self, decree: impl Into<Decree>) -> Result<Signed> {
        self.sign_encoded(
            DecreeFrame { decree: Some(decree.into()), ..Default::default() }.encode_to_vec(),
        )
    }

    /// In a form that release 0.3.0 takes too, since a small fleet needs this decree before its hosts upgrade.
    pub fn sign_configure(&self, configure: Configure) -> Result<Signed> {
        let frame = |decree| DecreeFrame { decree: Some(decree), ..Default::default() };
        let blank = Bid { host: HostId::MAX, ..Bid::default() };
        let frames = [blank.into(), configure.into()].map(|it| frame(it).encode_to_vec());
        self.sign_encoded(frames.concat())
    }

    pub fn sign_encoded(&self, decree: Vec<u8>) -> Result<Signed> {
        Ok(Signed { signature: self.issuer.key().sign(&decree)?.into(), decree: decree.into() })
    }

    pub fn issue(&self, host: HostId, serial: u64, days: u32) -> Result<Renew> {
        self.certify(Holder::Host(host), serial, days)
    }

    pub fn certify(&self, holder: Holder, serial: u64, days: u32) -> Result<Renew> {
        let mut params = CertificateParams::new([holder.name()])?;
        params.distinguished_name.push(DnType::CommonName, holder.name());
        params.serial_number = Some(serial.into());
        // A clock that is behind shuts nobody out, even if its battery is dead.
        params.not_before = UNIX_EPOCH.into();
        params.not_after = (SystemTime::now() + Duration::from_secs(86_400) * days).into();
        params.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        let key = new_key()?;
        let chain = params.signed_by(&key, &self.issuer)?.pem() + &self.lineage;
        Ok(Renew { chain, key: key.serialize_pem() })
    }
}

fn params(generation: u32) -> CertificateParams {
    let mut params = CertificateParams::default();
    params.distinguished_name.push(DnType::CommonName, format!("Amalgam authority {generation}"));
    params.not_before = UNIX_EPOCH.into();
    params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    params
}

/// The library's default, P-384, makes a handshake many times dearer.
fn new_key() -> Result<KeyPair> {
    Ok(KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)?)
}
