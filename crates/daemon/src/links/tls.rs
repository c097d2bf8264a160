//! Mutual TLS 1.3. A peer is the host that its certificate names.

use std::{io, sync::Arc};

use amalgam_wire::{HostId, fleet::Renewed};
use anyhow::{Context, Result, ensure};
use rcgen::{KeyPair, SigningKey};
use rustls::{
    AlertDescription, ClientConfig, ClientConnection, Connection, RootCertStore, ServerConfig,
    ServerConnection,
    client::{Resumption, WebPkiServerVerifier},
    crypto::{CryptoProvider, ring},
    pki_types::{PrivateKeyDer, ServerName, UnixTime, pem::PemObject},
    server::{WebPkiClientVerifier, danger::ClientCertVerifier},
    time_provider::{DefaultTimeProvider, TimeProvider},
    version::TLS13,
};

use super::{chains::Bounded, connection::invalid};
use crate::{
    HostConfig,
    certificate::{self, Der, Facts, Holder},
    config::Authorities,
};

/// For every version from 8 on, which [greetings](super::versions) tell apart.
const PROTOCOL: &[u8] = b"amalgam";

/// Who is at the other end of a connection.
#[derive(Clone, Copy, Debug)]
pub struct Identity {
    pub facts: Facts,
    /// An authority of at least this generation vouches for it.
    pub generation: u32,
}

/// A certificate with its key, and whom their holder trusts.
pub struct Credentials {
    pub facts: Facts,
    pub authorities: Authorities,
    chain: Vec<Der>,
    key: Arc<KeyPair>,
    client: Arc<ClientConfig>,
    server: Arc<ServerConfig>,
    /// For each of the authorities.
    verifiers: Vec<Arc<dyn ClientCertVerifier>>,
}

impl Credentials {
    pub fn load(config: &HostConfig) -> Result<Self> {
        let (files, host) = (&config.tls, config.host);
        let path = files.certificate.display();
        let chain = Der::pem_file_iter(&files.certificate).and_then(Iterator::collect);
        let chain: Vec<Der> = chain.with_context(|| format!("cannot read {path}"))?;
        let holder = chain.first().and_then(|it| Facts::of(it)).map(|facts| facts.holder);
        ensure!(holder == Some(Holder::Host(host)), "{path} is not for host {host}");
        let key = certificate::read_key(&files.key, &chain[0])?
            .with_context(|| format!("{} is not the key of {path}", files.key.display()))?;
        let authorities = config.cluster.authorities(&certificate::read(&files.authority)?);
        Self::new(chain, Arc::new(key), authorities, Arc::new(DefaultTimeProvider))
    }

    /// From PEM. `clock` judges the certificates of those that it dials.
    pub fn parse(
        chain: &str,
        key: &str,
        authorities: Authorities,
        clock: Arc<dyn TimeProvider>,
    ) -> Result<Self> {
        let chain = Der::pem_slice_iter(chain.as_bytes()).collect::<Result<_, _>>()?;
        Self::new(chain, Arc::new(KeyPair::from_pem(key)?), authorities, clock)
    }

    pub fn trusting(&self, authorities: Authorities) -> Result<Self> {
        Self::new(self.chain.clone(), self.key.clone(), authorities, Arc::new(DefaultTimeProvider))
    }

    fn new(
        chain: Vec<Der>,
        key: Arc<KeyPair>,
        authorities: Authorities,
        clock: Arc<dyn TimeProvider>,
    ) -> Result<Self> {
        let facts = chain.first().and_then(|it| Facts::of(it)).context("no certificate of ours")?;
        let secret = || PrivateKeyDer::Pkcs8(key.serialize_der().into());
        #[allow(deprecated, reason = "ring has no post-quantum key exchange, but needs no cmake")]
        let provider = Arc::new(CryptoProvider {
            cipher_suites: vec![ring::cipher_suite::TLS13_AES_128_GCM_SHA256],
            // The first of the defaults is P-384, which alone takes over a millisecond.
            kx_groups: vec![ring::kx_group::X25519],
            ..ring::default_provider()
        });
        let verifier = |trusted: &[(u32, Der)]| {
            let builder =
                WebPkiClientVerifier::builder_with_provider(roots(trusted), provider.clone());
            builder.build().map(|it| Arc::new(Bounded(it)) as Arc<dyn ClientCertVerifier>)
        };
        let of_servers =
            WebPkiServerVerifier::builder_with_provider(roots(&authorities), provider.clone());

        let mut client = ClientConfig::builder_with_details(provider.clone(), clock)
            .with_protocol_versions(&[&TLS13])?
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(Bounded(of_servers.build()?)))
            .with_client_auth_cert(chain.clone(), secret())?;
        client.alpn_protocols = vec![PROTOCOL.to_vec()];
        client.resumption = Resumption::disabled();

        let mut server = ServerConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(verifier(&authorities)?)
            .with_single_cert(chain.clone(), secret())?;
        server.alpn_protocols = vec![PROTOCOL.to_vec()];
        // Links last, and a peer that dials again has mostly restarted and lost its tickets.
        server.send_tls13_tickets = 0;

        let verifiers = authorities.chunks(1).map(verifier).collect::<Result<_, _>>()?;
        let (client, server) = (Arc::new(client), Arc::new(server));
        Ok(Self { facts, authorities, chain, key, client, server, verifiers })
    }

    pub fn dial(&self, peer: HostId) -> io::Result<ClientConnection> {
        let name = ServerName::try_from(Holder::Host(peer).name()).map_err(io::Error::other)?;
        ClientConnection::new(self.client.clone(), name).map_err(io::Error::other)
    }

    pub fn accept(&self) -> io::Result<ServerConnection> {
        ServerConnection::new(self.server.clone()).map_err(io::Error::other)
    }

    /// The generations of the oldest and the latest authority.
    pub fn generations(&self) -> (u32, u32) {
        (self.authorities[0].0, self.authorities[self.authorities.len() - 1].0)
    }

    /// Who is at the other end of a finished handshake. If the authorities are still those of its
    /// beginning, `is_fresh` saves verifying the certificate twice.
    pub fn identify(&self, tls: &Connection, is_fresh: bool) -> io::Result<Identity> {
        if tls.alpn_protocol() != Some(PROTOCOL) {
            return Err(another_version());
        }
        match (tls.peer_certificates().unwrap_or_default(), &self.authorities[..]) {
            ([leaf, ..], &[(generation, _)]) if is_fresh => identity(leaf, generation),
            (chain, _) => self.verify(chain),
        }
    }

    /// Shows the other end of a live connection that this certificate is ours.
    pub fn prove(&self, tls: &Connection) -> io::Result<Renewed> {
        let signature = self.key.sign(&challenge(tls)?).map_err(io::Error::other)?.into();
        Ok(Renewed { chain: self.chain.iter().map(|it| it.to_vec().into()).collect(), signature })
    }

    pub fn check_proof(&self, tls: &Connection, proof: &Renewed) -> io::Result<Identity> {
        let chain: Vec<Der> = proof.chain.iter().map(|it| it.to_vec().into()).collect();
        let identity = self.verify(&chain)?;
        match certificate::has_signed(&chain[0], &challenge(tls)?, &proof.signature) {
            true => Ok(identity),
            false => Err(invalid("it does not have the key of its new certificate")),
        }
    }

    /// The generation of the authority that signed this very certificate.
    pub fn issuer_of(&self, leaf: &[u8]) -> Option<u32> {
        let issuer = self.authorities.iter().rfind(|(_, it)| certificate::has_issued(it, leaf));
        issuer.map(|(generation, _)| *generation)
    }

    /// Whether others would accept this certificate, if they trust whom its holder does.
    pub fn verify_own(&self) -> io::Result<Identity> {
        self.verify(&self.chain)
    }

    fn verify(&self, chain: &[Der]) -> io::Result<Identity> {
        let (leaf, rest) = chain.split_first().ok_or_else(|| invalid("it has no certificate"))?;
        let voucher = (self.verifiers.iter())
            .rposition(|it| it.verify_client_cert(leaf, rest, UnixTime::now()).is_ok());
        let voucher = voucher.ok_or_else(|| invalid("its certificate is expired or not ours"))?;
        identity(leaf, self.authorities[voucher].0)
    }
}

fn identity(leaf: &Der, generation: u32) -> io::Result<Identity> {
    let facts = Facts::of(leaf).ok_or_else(|| invalid("its certificate names no host"))?;
    Ok(Identity { facts, generation })
}

fn roots(trusted: &[(u32, Der)]) -> Arc<RootCertStore> {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(trusted.iter().map(|(_, it)| it.clone()));
    Arc::new(roots)
}

fn challenge(tls: &Connection) -> io::Result<[u8; 32]> {
    tls.export_keying_material([0; 32], b"EXPORTER-amalgam-renewal", None).map_err(invalid)
}

fn another_version() -> io::Error {
    invalid("it runs a version of Amalgam before 0.2.0, or another program")
}

/// In an operator's words, where the library's would not help.
pub fn explain(error: rustls::Error) -> io::Error {
    match error {
        rustls::Error::NoApplicationProtocol
        | rustls::Error::AlertReceived(AlertDescription::NoApplicationProtocol) => {
            another_version()
        }
        other => invalid(other),
    }
}
