//! TLS on the link to PostgreSQL. Its files are read for each new connection, so renewed ones need no restart.

mod options;

use std::{fs, io, path::Path, sync::Arc};

use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, Error, RootCertStore, SignatureScheme,
    client::{
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
        verify_server_cert_signed_by_trust_anchor, verify_server_name,
    },
    crypto::{self, CryptoProvider, WebPkiSupportedAlgorithms},
    pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime, pem::PemObject},
    server::ParsedCertificate,
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};
use tokio_rustls::TlsConnector;

use self::options::Roots;
pub use self::options::{Mode, Options};
use crate::socket::Stream;

/// Its length, and its code.
const SSL_REQUEST: [u32; 2] = [8, 80_877_103];
const BY_DEFAULT: &str = "Without an sslmode, a server on another machine must prove its name. Say \
                          sslmode=verify-full sslrootcert=FILE, or sslmode=prefer if you trust the network";

impl Options {
    /// Has the server at the other end begin TLS. If it has none, the stream stays plain where the mode allows that.
    pub async fn secure(&self, stream: TcpStream, host: &str) -> io::Result<Box<dyn Stream>> {
        self.shake_hands(stream, host).await.map_err(|error| match self.default_roots {
            Some(_) => io::Error::other(format!("{error}. {BY_DEFAULT}")),
            None => error,
        })
    }

    async fn shake_hands(&self, mut stream: TcpStream, host: &str) -> io::Result<Box<dyn Stream>> {
        if !self.is_direct {
            stream.write_all(SSL_REQUEST.map(u32::to_be_bytes).as_flattened()).await?;
            // No more is read, so nothing that came in the clear can pass for the server's word.
            match stream.read_u8().await? {
                b'S' => {}
                b'N' if self.mode < Mode::Require => return Ok(Box::new(stream)),
                b'N' => return Err(io::Error::other("it has no TLS, which sslmode requires")),
                _ => return Err(io::Error::other("it gave an error in place of TLS")),
            }
        }
        let name = match ServerName::try_from(host.to_owned()) {
            Err(_) if self.mode < Mode::VerifyFull => stream.peer_addr()?.ip().into(),
            name => name.map_err(io::Error::other)?,
        };
        let connector =
            TlsConnector::from(Arc::new(self.client_config().map_err(io::Error::other)?));
        let failed = |error: io::Error| io::Error::other(format!("TLS has failed: {error}"));
        Ok(Box::new(connector.connect(name, stream).await.map_err(failed)?))
    }

    /// Fails if one of its files is no good.
    pub fn client_config(&self) -> Result<ClientConfig, String> {
        let provider = Arc::new(provider());
        let verifier = Verifier {
            trust: self.roots.as_ref().map(Trust::load).transpose()?,
            checks_name: self.mode == Mode::VerifyFull,
            algorithms: provider.signature_verification_algorithms,
        };
        let builder =
            ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions();
        let builder = builder
            .map_err(|it| it.to_string())?
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(verifier));
        let mut config = match &self.identity {
            None => builder.with_no_client_auth(),
            Some((chain, path)) => {
                let wrong = |why: &dyn std::fmt::Display| {
                    format!("cannot use the key in {}: {why}", path.display())
                };
                let key = PrivateKeyDer::from_pem_slice(&read(path)?);
                let key = key.map_err(|_| wrong(&"it is not in PEM's format, or is encrypted"))?;
                builder.with_client_auth_cert(certificates(chain)?, key).map_err(|it| wrong(&it))?
            }
        };
        config.alpn_protocols = vec![b"postgresql".into()];
        Ok(config)
    }
}

#[allow(deprecated, reason = "ring has no post-quantum key exchange, but needs no cmake")]
fn provider() -> CryptoProvider {
    crypto::ring::default_provider()
}

fn read(path: &Path) -> Result<Vec<u8>, String> {
    let text =
        fs::read(path).map_err(|error| format!("cannot read {}: {error}", path.display()))?;
    Ok(text.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&text).to_vec())
}

fn certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>, String> {
    let all = CertificateDer::pem_slice_iter(&read(path)?).collect::<Result<Vec<_>, _>>();
    let all = all.ok().filter(|it| !it.is_empty());
    all.ok_or_else(|| format!("{} has no certificates in PEM's format", path.display()))
}

#[derive(Debug)]
struct Trust {
    certificates: Vec<CertificateDer<'static>>,
    store: RootCertStore,
}

impl Trust {
    fn load(roots: &Roots) -> Result<Self, String> {
        let certificates = match roots {
            Roots::File(path) => certificates(path)?,
            Roots::System => rustls_native_certs::load_native_certs().certs,
        };
        let mut store = RootCertStore::empty();
        match store.add_parsable_certificates(certificates.iter().cloned()) {
            (0, _) => Err("sslrootcert has no certificate that can be a root".into()),
            _ => Ok(Self { certificates, store }),
        }
    }
}

/// The library's own always checks both the chain and the name, which only `verify-full` does.
#[derive(Debug)]
struct Verifier {
    trust: Option<Trust>,
    checks_name: bool,
    algorithms: WebPkiSupportedAlgorithms,
}

impl ServerCertVerifier for Verifier {
    fn verify_server_cert(
        &self,
        own: &CertificateDer<'_>,
        chain: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        _: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        if let Some(Trust { certificates, store }) = &self.trust {
            let parsed = ParsedCertificate::try_from(own)?;
            match verify_server_cert_signed_by_trust_anchor(
                &parsed,
                store,
                chain,
                now,
                self.algorithms.all,
            ) {
                // OpenSSL marks a self-signed certificate as an authority's, which the library refuses for a server,
                // once it has checked the dates.
                Err(Error::InvalidCertificate(CertificateError::Other(_)))
                    if certificates.contains(own) => {}
                verified => verified?,
            }
            if self.checks_name {
                verify_server_name(&parsed, name)?;
            }
        }
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        crypto::verify_tls12_signature(message, certificate, signature, &self.algorithms)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        crypto::verify_tls13_signature(message, certificate, signature, &self.algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.algorithms.supported_schemes()
    }
}
