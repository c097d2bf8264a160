//! The certificate of a program that takes clients over TCP.

use std::{
    fs,
    path::PathBuf,
    sync::{Arc, Mutex, PoisonError},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use rustls::{
    ServerConfig,
    crypto::{CryptoProvider, ring},
    pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
    server::{ClientHello, ResolvesServerCert},
    sign::CertifiedKey,
};

/// How often new connections make it read its files again.
const LOOK_INTERVAL: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
#[group(id = "tls")]
pub struct Args {
    /// Speak TLS, with the certificate chain in this PEM file. A renewed one is taken up without a restart
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    tls_cert: Option<PathBuf>,
    /// The PEM file with that certificate's private key
    #[arg(long, value_name = "FILE", requires = "tls_cert")]
    tls_key: Option<PathBuf>,
}

impl Args {
    /// None if no certificate is given.
    pub fn server_config(&self) -> Result<Option<Arc<ServerConfig>>> {
        let Some((chain, key)) = self.tls_cert.clone().zip(self.tls_key.clone()) else {
            return Ok(None);
        };
        let files = Files { chain, key };
        let latest = Mutex::new((Instant::now(), files.load()?));
        let config = ServerConfig::builder_with_provider(provider().into())
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_cert_resolver(Arc::new(Renewable { files, latest }));
        Ok(Some(config.into()))
    }
}

#[allow(deprecated, reason = "ring has no post-quantum key exchange, but needs no cmake")]
fn provider() -> CryptoProvider {
    ring::default_provider()
}

#[derive(Debug)]
struct Files {
    chain: PathBuf,
    key: PathBuf,
}

impl Files {
    fn load(&self) -> Result<Arc<CertifiedKey>> {
        let [chain, key] = [&self.chain, &self.key].map(|path| {
            let text = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
            anyhow::Ok(text.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&text).to_vec())
        });
        let (chain_path, key_path) = (self.chain.display(), self.key.display());
        let chain: Vec<_> = (CertificateDer::pem_slice_iter(&chain?).collect::<Result<_, _>>())
            .with_context(|| format!("{chain_path} is not in PEM's format"))?;
        ensure!(!chain.is_empty(), "{chain_path} has no certificate in PEM's format");
        let key = PrivateKeyDer::from_pem_slice(&key?).with_context(|| {
            format!("{key_path} has no private key in PEM's format, or it is encrypted")
        })?;
        let certified = CertifiedKey::from_der(chain, key, &provider());
        let certified = certified.with_context(|| {
            format!("cannot use {key_path} as the key of the first certificate in {chain_path}")
        })?;
        Ok(certified.into())
    }
}

#[derive(Debug)]
struct Renewable {
    files: Files,
    /// When the files were last read, and the last pair that was whole.
    latest: Mutex<(Instant, Arc<CertifiedKey>)>,
}

impl ResolvesServerCert for Renewable {
    fn resolve(&self, _: ClientHello) -> Option<Arc<CertifiedKey>> {
        let (read_at, certified) = &mut *self.latest.lock().unwrap_or_else(PoisonError::into_inner);
        if read_at.elapsed() >= LOOK_INTERVAL {
            *read_at = Instant::now();
            match self.files.load() {
                Ok(renewed) => *certified = renewed,
                Err(error) => tracing::warn!("{error:#}; the earlier certificate stays in use"),
            }
        }
        Some(certified.clone())
    }
}
