//! Both ends of TLS, configured from a directory of certificates.
//!
//! Invariant: between peers, both ends prove that the cluster's authority signed them, and only a
//! node's certificate can be the end that answers.

use std::fmt;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use ring::digest::{Algorithm, SHA256, SHA384, SHA512, digest};
use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::ServerCertVerifier;
use rustls::crypto::CryptoProvider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::version::TLS13;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_rustls::{TlsAcceptor, TlsConnector};
use x509_cert::Certificate;
use x509_cert::der::Decode;

use crate::certs::{self, ADMIN_VERIFIER, CA_CERTIFICATE, METRICS_VERIFIER, NODE_NAME};
use crate::members::Members;
use crate::scram::Verifier;

/// All that a secure node is given.
pub struct NodeSecrets {
    /// For HTTP. It asks for no certificate.
    pub for_clients: TlsServer,
    /// The same, but for the protocol that it names in the handshake.
    pub for_sql: TlsServer,
    pub for_peers: TlsServer,
    pub to_peers: PeerClient,
    /// Of the built-in administrator's password.
    pub admin: Verifier,
    /// Of the password for `/metrics`, if the node has been given one.
    pub metrics: Option<Verifier>,
    /// RFC 5929's `tls-server-end-point`, for certificates whose hash we know.
    pub channel_binding: Option<Vec<u8>>,
    /// When the node's certificate ends, from 1970.
    pub expiry: Duration,
}

impl NodeSecrets {
    pub fn load(dir: &Path) -> Result<NodeSecrets> {
        let (roots, (chain, key)) = (roots(&dir.join(CA_CERTIFICATE))?, pair(dir, "node")?);
        WebPkiServerVerifier::builder_with_provider(roots.clone(), provider())
            .build()?
            .verify_server_cert(&chain[0], &chain[1..], &node_name(), &[], UnixTime::now())
            .with_context(|| format!("peers would reject node.crt of {}", dir.display()))?;
        let certificate = Certificate::from_der(&chain[0]).ok().context("cannot parse node.crt")?;
        let signature = certificate.signature_algorithm.oid.to_string();
        let for_peers = ServerConfig::builder_with_provider(provider())
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(Arc::new(Members(
                WebPkiClientVerifier::builder_with_provider(roots, provider()).build()?,
            )))
            .with_single_cert(chain.clone(), key.clone_key())?;
        let for_clients = ServerConfig::builder_with_provider(provider())
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_single_cert(chain.clone(), key)?;
        let mut for_sql = for_clients.clone();
        for_sql.alpn_protocols = vec![b"postgresql".to_vec()];
        let verifier = |name| {
            Verifier::decode(&certs::read(dir, name)?)
                .with_context(|| format!("{name} is not a SCRAM-SHA-256 verifier"))
        };
        let metrics = dir.join(METRICS_VERIFIER).exists().then(|| verifier(METRICS_VERIFIER));
        Ok(NodeSecrets {
            for_sql: TlsServer(Arc::new(for_sql).into()),
            for_clients: TlsServer(Arc::new(for_clients).into()),
            for_peers: TlsServer(Arc::new(for_peers).into()),
            to_peers: PeerClient::load(dir, "node")?,
            admin: verifier(ADMIN_VERIFIER)?,
            metrics: metrics.transpose()?,
            channel_binding: hash_of(&signature)
                .map(|hash| digest(hash, &chain[0]).as_ref().into()),
            expiry: certificate.tbs_certificate.validity.not_after.to_unix_duration(),
        })
    }
}

/// A channel binding uses the hash that signed the certificate. These are ECDSA's and RSA's.
fn hash_of(signature: &str) -> Option<&'static Algorithm> {
    match signature {
        "1.2.840.10045.4.3.2" | "1.2.840.113549.1.1.11" => Some(&SHA256),
        "1.2.840.10045.4.3.3" | "1.2.840.113549.1.1.12" => Some(&SHA384),
        "1.2.840.10045.4.3.4" | "1.2.840.113549.1.1.13" => Some(&SHA512),
        _ => None,
    }
}

impl fmt::Debug for NodeSecrets {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("NodeSecrets").finish_non_exhaustive()
    }
}

#[derive(Clone)]
pub struct TlsServer(TlsAcceptor);

impl TlsServer {
    pub async fn accept<S: AsyncRead + AsyncWrite + Unpin>(
        &self,
        stream: S,
    ) -> io::Result<tokio_rustls::server::TlsStream<S>> {
        self.0.accept(stream).await
    }

    /// For a handshake whose `start` has been read already. The client must name the protocol, so that
    /// one which was meant for another service cannot be led here.
    pub async fn accept_begun<S: AsyncRead + AsyncWrite + Unpin>(
        &self,
        mut start: &[u8],
        stream: S,
    ) -> io::Result<tokio_rustls::server::TlsStream<S>> {
        let stream = self.0.accept_with(stream, |session| _ = session.read_tls(&mut start)).await?;
        match stream.get_ref().1.alpn_protocol() {
            Some(_) => Ok(stream),
            None => Err(io::Error::other("the client named no protocol")),
        }
    }
}

/// The calling end of a connection to a peer port.
#[derive(Clone)]
pub struct PeerClient(TlsConnector);

impl PeerClient {
    /// For an operator's commands.
    pub fn admin(dir: &Path) -> Result<PeerClient> {
        PeerClient::load(dir, "admin")
    }

    fn load(dir: &Path, who: &str) -> Result<PeerClient> {
        let (chain, key) = pair(dir, who)?;
        let config = ClientConfig::builder_with_provider(provider())
            .with_protocol_versions(&[&TLS13])?
            .with_root_certificates(roots(&dir.join(CA_CERTIFICATE))?)
            .with_client_auth_cert(chain, key)?;
        Ok(PeerClient(Arc::new(config).into()))
    }

    pub async fn connect<S: AsyncRead + AsyncWrite + Unpin>(
        &self,
        stream: S,
    ) -> io::Result<tokio_rustls::client::TlsStream<S>> {
        self.0.connect(node_name(), stream).await
    }
}

#[expect(
    deprecated,
    reason = "ring lacks post-quantum key exchange, but builds with only a C compiler"
)]
pub(crate) fn provider() -> Arc<CryptoProvider> {
    Arc::new(rustls::crypto::ring::default_provider())
}

pub(crate) fn node_name() -> ServerName<'static> {
    ServerName::try_from(NODE_NAME).expect("it is a valid name")
}

/// Trusts only the authorities in one file, and shows no certificate.
pub(crate) fn anonymous_client(authority: &Path) -> Result<ClientConfig> {
    Ok(ClientConfig::builder_with_provider(provider())
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots(authority)?)
        .with_no_client_auth())
}

fn roots(path: &Path) -> Result<Arc<RootCertStore>> {
    let mut roots = RootCertStore::empty();
    certificates(path)?.into_iter().try_for_each(|certificate| roots.add(certificate))?;
    Ok(Arc::new(roots))
}

/// Fails unless one of the `authorities` vouches for a certificate that has the client purpose.
pub(crate) fn check_issuer(authorities: &Path, certificate: &CertificateDer) -> Result<()> {
    let verifier = WebPkiClientVerifier::builder_with_provider(roots(authorities)?, provider());
    verifier.build()?.verify_client_cert(certificate, &[], UnixTime::now())?;
    Ok(())
}

/// At least one.
pub(crate) fn certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>> {
    let chain =
        CertificateDer::pem_file_iter(path).and_then(Iterator::collect::<Result<Vec<_>, _>>);
    let chain = chain.with_context(|| format!("cannot read {}", path.display()))?;
    anyhow::ensure!(!chain.is_empty(), "{} holds no certificate", path.display());
    Ok(chain)
}

fn pair(dir: &Path, who: &str) -> Result<(Vec<CertificateDer<'static>>, PrivateKeyDer<'static>)> {
    let name = format!("{who}.key");
    // The parser's errors may quote the key.
    let key = PrivateKeyDer::from_pem_slice(certs::read(dir, &name)?.as_bytes()).ok();
    let key = key.with_context(|| format!("{} holds no private key", dir.join(name).display()))?;
    Ok((certificates(&dir.join(format!("{who}.crt")))?, key))
}
