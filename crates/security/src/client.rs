//! How our own tools reach the SQL and HTTP ports of a secure node.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use base64::prelude::*;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_postgres::config::SslMode;
use tokio_postgres::{Client, Config, NoTls};
use tokio_postgres_rustls::MakeRustlsConnect;
use tokio_rustls::TlsConnector;

use crate::certs::{self, ADMIN_PASSWORD, CA_CERTIFICATE};
use crate::tls::{anonymous_client, node_name};
use crate::upstream::{Trust, client_config};

/// Connects to a `postgres://` URL. Given an authority, by `sslrootcert=FILE` there or by
/// `PGSSLROOTCERT`, it insists on TLS and checks the host's name, as `sslmode=verify-full` does, unless
/// it says `verify-ca`. A password that the URL lacks comes from `PGPASSWORD`.
pub async fn connect(url: &str) -> Result<Client> {
    let (base, query) = url.split_once('?').unwrap_or((url, ""));
    let mut authority = std::env::var_os("PGSSLROOTCERT").map(PathBuf::from);
    let mut kept = Vec::new();
    for parameter in query.split('&') {
        match parameter.split_once('=') {
            Some(("sslrootcert", path)) => authority = Some(path.into()),
            Some(("sslmode", "verify-full" | "verify-ca")) => kept.push("sslmode=require"),
            _ => kept.push(parameter),
        }
    }
    let mut config: Config = format!("{base}?{}", kept.join("&")).parse()?;
    if let (None, Ok(password)) = (config.get_password(), std::env::var("PGPASSWORD")) {
        config.password(password);
    }
    let Some(authority) = authority.filter(|_| config.get_ssl_mode() != SslMode::Disable) else {
        let (client, connection) = config.connect(NoTls).await?;
        tokio::spawn(connection);
        return Ok(client);
    };
    let pem = std::fs::read_to_string(&authority);
    let pem = pem.with_context(|| format!("cannot read {}", authority.display()))?;
    let tls = MakeRustlsConnect::new(client_config(trust(query, &pem))?);
    let (client, connection) = config.ssl_mode(SslMode::Require).connect(tls).await?;
    tokio::spawn(connection);
    Ok(client)
}

/// Of several modes, the last counts.
fn trust<'a>(query: &str, pem: &'a str) -> Trust<'a> {
    match query.rsplit('&').find_map(|parameter| parameter.strip_prefix("sslmode=")) {
        Some("verify-ca") => Trust::Authority(pem),
        _ => Trust::Host(pem),
    }
}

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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_last_mode_says_whether_the_name_is_checked() {
        assert!(matches!(trust("sslmode=verify-ca&sslmode=verify-full", ""), Trust::Host(_)));
        assert!(matches!(trust("sslmode=require&sslmode=verify-ca&a=b", ""), Trust::Authority(_)));
    }
}
