//! Where a connection string leads, and the protection that it asks for. Every command reads them here.
//!
//! Invariant: whatever the string or libpq's variables demand is met, or is refused before anything is sent.

use std::path::Path;

use anyhow::{Context, Result, anyhow, bail, ensure};
use tokio_postgres::config::{ChannelBinding, Host, SslMode};
use tokio_postgres::{Client, Config};
use tokio_postgres_rustls::MakeRustlsConnect;

use crate::conninfo::{self, Options};
use crate::upstream::{Trust, client_config};

const MALFORMED: &str = "expected a URL such as postgres://user:password@host:5432/database";
const DEFAULT_PORT: u16 = 5432;

pub struct Destination {
    /// It has a host, and one port or one for each host.
    pub config: Config,
    identity: Identity,
    names_host: bool,
}

/// Who must vouch for the server. Authorities are in PEM.
enum Identity {
    Unchecked,
    Authority(String),
    Host(String),
    System,
}

/// Connects to where a connection string leads.
pub async fn connect(text: &str) -> Result<Client> {
    Destination::read(text)?.connect().await
}

impl Destination {
    /// Reads a `postgres://` URL, or libpq's `key=value` form. libpq's variables supply what it lacks.
    pub fn read(text: &str) -> Result<Destination> {
        Destination::read_with(text, |name| Some(std::env::var_os(name)?.to_string_lossy().into()))
    }

    fn read_with(text: &str, variable: impl Fn(&str) -> Option<String>) -> Result<Destination> {
        let mut options = conninfo::options(text, &variable).context(MALFORMED)?;
        let (mode, authority) = (options.remove("sslmode"), options.remove("sslrootcert"));
        let names_host = ["host", "hostaddr"]
            .iter()
            .any(|key| options.get(*key).is_some_and(|it| !it.is_empty()));
        let mut config = configure(options)?;
        let is_bound = config.get_channel_binding() == ChannelBinding::Require;
        let is_system = authority.as_deref() == Some("system");
        let mode = match mode.as_deref() {
            None if is_system => "verify-full",
            None | Some("disable" | "allow" | "prefer") if is_bound => "require",
            mode => mode.unwrap_or("prefer"),
        };
        let usual = variable("HOME").map(|home| format!("{home}/.postgresql/root.crt"));
        let usual = usual.filter(|it| Path::new(it).exists());
        let identity = Identity::of(mode, authority.filter(|it| !it.is_empty()), usual)?;
        config.ssl_mode(match (mode, &identity) {
            ("disable", _) => SslMode::Disable,
            ("allow" | "prefer", Identity::Unchecked) => SslMode::Prefer,
            _ => SslMode::Require,
        });
        let revoked = variable("HOME").map(|home| format!("{home}/.postgresql/root.crl"));
        ensure!(
            matches!(identity, Identity::Unchecked)
                || !revoked.is_some_and(|it| Path::new(&it).exists()),
            "~/.postgresql/root.crl lists revoked certificates, and checking those is not supported"
        );
        Ok(Destination { config, identity, names_host })
    }

    pub fn is_bound(&self) -> bool {
        self.config.get_channel_binding() == ChannelBinding::Require
    }

    pub fn trust(&self) -> Trust<'_> {
        match &self.identity {
            Identity::Unchecked if self.is_bound() => Trust::KeyHolder,
            Identity::Unchecked => Trust::Anyone,
            Identity::Authority(pem) => Trust::Authority(pem),
            Identity::Host(pem) => Trust::Host(pem),
            Identity::System => Trust::System,
        }
    }

    /// Each host, or directory of a socket, with its port. There is at least one.
    pub fn addresses(&self) -> Vec<(String, u16)> {
        let name = |(at, host): (usize, &Host)| match (self.config.get_hostaddrs().get(at), host) {
            (Some(address), _) => address.to_string(),
            (None, Host::Tcp(name)) => name.clone(),
            (None, Host::Unix(dir)) => dir.display().to_string(),
        };
        let names = self.config.get_hosts().iter().enumerate().map(name);
        names.zip(self.config.get_ports().iter().copied().cycle()).collect()
    }

    pub async fn connect(&self) -> Result<Client> {
        // To libpq that means a socket, whose server need not be the one on localhost.
        ensure!(self.names_host, "the URL names no host");
        let mut config = self.config.clone();
        // Such a socket has no TLS, and does not leave the machine.
        if self.addresses().iter().all(|it| it.0.starts_with('/')) {
            config.ssl_mode(SslMode::Disable);
        }
        let tls = MakeRustlsConnect::new(client_config(self.trust())?);
        let (client, connection) = config.connect(tls).await?;
        tokio::spawn(connection);
        Ok(client)
    }
}

impl Identity {
    /// `usual` is the file in which libpq looks for authorities when it is `given` none.
    fn of(mode: &str, given: Option<String>, usual: Option<String>) -> Result<Identity> {
        let read = |path| {
            std::fs::read_to_string(path).map_err(|error| anyhow!("cannot read {path}: {error}"))
        };
        let modes = ["disable", "allow", "prefer", "require", "verify-ca", "verify-full"];
        ensure!(modes.contains(&mode), "there is no sslmode {mode}");
        Ok(match (mode, given.as_deref(), usual.as_deref()) {
            ("verify-full", Some("system"), _) => Identity::System,
            // Anyone can get a certificate from those, so only the name proves anything.
            (_, Some("system"), _) => bail!("sslrootcert=system needs sslmode=verify-full"),
            ("disable", ..) | ("allow" | "prefer", None, _) | ("require", None, None) => {
                Identity::Unchecked
            }
            ("verify-ca", Some(path), _) | ("verify-ca" | "require", None, Some(path)) => {
                Identity::Authority(read(path)?)
            }
            (_, Some(path), _) | (_, None, Some(path)) => Identity::Host(read(path)?),
            _ => bail!("this sslmode needs sslrootcert=FILE, or sslrootcert=system"),
        })
    }
}

/// Leaves to the library the keys that it knows, and it refuses any that is unknown here too.
fn configure(options: Options) -> Result<Config> {
    let mut known = String::new();
    for (key, value) in &options {
        let value = match (&**key, &**value) {
            (key, "") if key != "channel_binding" => continue,
            // They ask for what is done anyway, or only tune the client's own connection.
            ("gssencmode", "disable" | "prefer")
            | ("sslcertmode", "disable" | "allow")
            | ("ssl_min_protocol_version", "TLSv1" | "TLSv1.1" | "TLSv1.2")
            | ("sslcompression" | "sslsni" | "keepalives_count", _)
            | ("client_encoding" | "fallback_application_name", _) => continue,
            ("target_session_attrs", "primary") => "read-write",
            (_, value) => value,
        };
        // Anything else may be a piece of a password, and must not be shown.
        ensure!(key.bytes().all(|it| it.is_ascii_lowercase() || it == b'_'), MALFORMED);
        let pair = format!("{key}='{}' ", value.replace('\\', "\\\\").replace('\'', "\\'"));
        match conninfo::variable_of(key) {
            _ if !key.is_empty() && pair.parse::<Config>().is_ok() => known += &pair,
            Some(variable) => bail!("this {key}, or {variable}, is not supported; {MALFORMED}"),
            None => bail!("this {key} is not supported; {MALFORMED}"),
        }
    }
    let mut config: Config = known.parse().context(MALFORMED)?;
    let addresses = config.get_hostaddrs().to_vec();
    if config.get_hosts().is_empty() {
        addresses.iter().for_each(|address| _ = config.host(address.to_string()));
    }
    if config.get_hosts().is_empty() {
        config.host("localhost");
    }
    if config.get_ports().is_empty() {
        config.port(DEFAULT_PORT);
    }
    let (hosts, ports) = (config.get_hosts().len(), config.get_ports().len());
    ensure!([1, hosts].contains(&ports), "the URL needs one port, or one for each host");
    ensure!([0, hosts].contains(&addresses.len()), "the URL needs one hostaddr for each host");
    Ok(config)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(text: &str, (name, value): (&str, &str)) -> Result<Destination> {
        Destination::read_with(text, |it| (it == name).then(|| value.into()))
    }

    #[test]
    fn a_demand_that_cannot_be_met_is_refused() {
        for variable in [
            ("PGREQUIREAUTH", "scram-sha-256"),
            ("PGGSSENCMODE", "require"),
            ("PGSSLCRL", "revoked.pem"),
            ("PGSSLMINPROTOCOLVERSION", "TLSv1.3"),
            ("PGSERVICE", "shop"),
            ("PGSSLMODE", "verify-full"),
            ("PGSSLMODE", "Require"),
            ("PGCHANNELBINDING", "required"),
        ] {
            assert!(read("postgres://u@h", variable).is_err(), "{variable:?}");
        }
    }

    #[test]
    fn the_last_mode_says_whether_the_name_is_checked() {
        let read = |modes| read(&format!("postgres://h?{modes}"), ("PGSSLROOTCERT", "/dev/null"));
        let named = read("sslmode=verify-ca&sslmode=verify-full").unwrap();
        assert!(matches!(named.trust(), Trust::Host(_)));
        let unnamed = read("sslmode=require&sslmode=verify-ca").unwrap();
        assert!(matches!(unnamed.trust(), Trust::Authority(_)));
    }
}
