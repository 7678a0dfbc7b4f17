//! What a client needs to get into a secure cluster.
//!
//! Invariant: a client that has it never falls back to plain text, and checks the node's name.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use tokio_rustls::rustls::pki_types::CertificateDer;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::{ClientConfig, RootCertStore, crypto};

#[derive(Clone)]
pub struct Login {
    pub tls: Arc<ClientConfig>,
    pub user: String,
    pub password: String,
}

impl Login {
    /// The built-in administrator, from the files that `tributary certs` made.
    #[expect(deprecated, reason = "ring lacks post-quantum key exchange, as the nodes do")]
    pub fn read(dir: &Path) -> Result<Self> {
        let mut roots = RootCertStore::empty();
        roots.add(CertificateDer::from_pem_file(dir.join("ca.crt"))?)?;
        let tls = ClientConfig::builder_with_provider(crypto::ring::default_provider().into())
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots)
            .with_no_client_auth();
        let password = fs::read_to_string(dir.join("admin.password"))?.trim().into();
        Ok(Self { tls: tls.into(), user: "tributary".into(), password })
    }
}
