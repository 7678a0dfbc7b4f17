//! How our own tools reach the HTTP port of a secure node.

use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use base64::prelude::*;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;

use crate::certs::{self, ADMIN_PASSWORD, CA_CERTIFICATE};
use crate::tls::{anonymous_client, node_name};

/// The whole response to a request made as the built-in administrator of the certificates in `dir`.
pub async fn https_get(dir: &Path, address: &str, path: &str) -> Result<String> {
    let tls = TlsConnector::from(Arc::new(anonymous_client(&dir.join(CA_CERTIFICATE))?));
    let mut stream = tls.connect(node_name(), TcpStream::connect(address).await?).await?;
    let login = BASE64_STANDARD.encode(format!("tributary:{}", certs::read(dir, ADMIN_PASSWORD)?));
    let request = format!("GET {path} HTTP/1.0\r\nAuthorization: Basic {login}\r\n\r\n");
    stream.write_all(request.as_bytes()).await?;
    stream.flush().await?;
    let mut response = String::new();
    stream.read_to_string(&mut response).await?;
    Ok(response)
}
