//! Mutual TLS 1.3. A peer is the host that its certificate names, and the protocol's version is
//! agreed within the handshake.

use std::{io, path::Path, sync::Arc};

use amalgam_wire::{HostId, PEER_VERSION};
use anyhow::{Context, Result, ensure};
use rustls::{
    ClientConfig, ClientConnection, Connection, RootCertStore, ServerConfig, ServerConnection,
    client::Resumption,
    crypto::{CryptoProvider, ring},
    pki_types::{CertificateDer, PrivateKeyDer, ServerName, pem::PemObject},
    server::WebPkiClientVerifier,
    version::TLS13,
};

use super::connection::invalid;
use crate::config::TlsFiles;

/// The name in a host's certificate. It is no address, so hosts can move.
pub fn certified_name(host: HostId) -> String {
    format!("host-{host}.amalgam")
}

fn certified_host(certificate: &CertificateDer) -> Option<HostId> {
    let certificate = webpki::EndEntityCert::try_from(certificate).ok()?;
    let name = certificate.valid_dns_names().next()?;
    name.strip_prefix("host-")?.strip_suffix(".amalgam")?.parse().ok()
}

fn protocol() -> Vec<u8> {
    format!("amalgam/{PEER_VERSION}").into_bytes()
}

/// Who is at the other end of a finished handshake.
pub fn identify(tls: &Connection) -> io::Result<HostId> {
    if tls.alpn_protocol() != Some(&protocol()) {
        return Err(invalid("it speaks another version of the protocol"));
    }
    let certificate = tls.peer_certificates().and_then(<[_]>::first);
    certificate.and_then(certified_host).ok_or_else(|| invalid("its certificate names no host"))
}

/// This host's identity, and whom it trusts.
pub struct Credentials {
    client: Arc<ClientConfig>,
    server: Arc<ServerConfig>,
}

impl Credentials {
    pub fn load(host: HostId, files: &TlsFiles) -> Result<Self> {
        let certificate: CertificateDer = read_pem(&files.certificate)?;
        let path = files.certificate.display();
        ensure!(certified_host(&certificate) == Some(host), "{path} is not for host {host}");
        let key: PrivateKeyDer = read_pem(&files.key)?;
        let mut roots = RootCertStore::empty();
        roots.add(read_pem(&files.authority)?)?;
        let roots = Arc::new(roots);
        #[allow(deprecated, reason = "ring has no post-quantum key exchange, but needs no cmake")]
        let provider = Arc::new(CryptoProvider {
            cipher_suites: vec![ring::cipher_suite::TLS13_AES_128_GCM_SHA256],
            // The first of the defaults is P-384, which alone takes over a millisecond.
            kx_groups: vec![ring::kx_group::X25519],
            ..ring::default_provider()
        });

        let mut client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])?
            .with_root_certificates(roots.clone())
            .with_client_auth_cert(vec![certificate.clone()], key.clone_key())
            .with_context(|| format!("{} is not the key of {path}", files.key.display()))?;
        client.alpn_protocols = vec![protocol()];
        client.resumption = Resumption::disabled();

        let verifier = WebPkiClientVerifier::builder_with_provider(roots, provider.clone());
        let mut server = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(verifier.build()?)
            .with_single_cert(vec![certificate], key)?;
        server.alpn_protocols = vec![protocol()];
        // Links last, and a peer that dials again has mostly restarted and lost its tickets.
        server.send_tls13_tickets = 0;

        Ok(Self { client: Arc::new(client), server: Arc::new(server) })
    }

    pub fn dial(&self, peer: HostId) -> io::Result<Connection> {
        let name = ServerName::try_from(certified_name(peer)).map_err(io::Error::other)?;
        Ok(ClientConnection::new(self.client.clone(), name).map_err(io::Error::other)?.into())
    }

    pub fn accept(&self) -> io::Result<Connection> {
        Ok(ServerConnection::new(self.server.clone()).map_err(io::Error::other)?.into())
    }
}

fn read_pem<T: PemObject>(path: &Path) -> Result<T> {
    T::from_pem_file(path).with_context(|| format!("cannot read {}", path.display()))
}
