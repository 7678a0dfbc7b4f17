//! Connection strings.

use tokio_postgres::Config;
use tokio_postgres::config::{ChannelBinding, Host, SslMode};
use tributary_schema::{Secret, Server, Tls};

/// Reads a `postgres://` URL, or libpq's `key=value` form. `PGPASSWORD`, `PGSSLMODE`,
/// `PGSSLROOTCERT` and `PGCHANNELBINDING` supply what it lacks.
pub fn parse_url(url: &str) -> Result<Server, String> {
    let (mut mode, mut authority) =
        (std::env::var("PGSSLMODE").ok(), std::env::var("PGSSLROOTCERT").ok());
    let (base, parameters, separator) = match url.split_once('?').unwrap_or((url, "")) {
        (base, query) if base.contains("://") => (format!("{base}?"), query, "&"),
        _ => (String::new(), url, " "),
    };
    // It goes first, since the last counts.
    let binding = std::env::var("PGCHANNELBINDING").ok().map(|it| format!("channel_binding={it}"));
    let mut kept = Vec::from_iter(binding.as_deref());
    // The library knows fewer of these than libpq does.
    for parameter in parameters.split(separator) {
        match parameter.split_once('=') {
            Some(("sslmode", value)) => mode = Some(value.into()),
            Some(("sslrootcert", path)) => authority = Some(path.into()),
            // They ask for what is done anyway, or only tune the client's own connection.
            Some(("gssencmode", "disable" | "prefer") | ("sslcompression" | "sslsni", _)) => {}
            Some(("target_session_attrs", "primary")) => {}
            Some(("client_encoding" | "fallback_application_name" | "keepalives_count", _)) => {}
            _ => kept.push(parameter),
        }
    }
    let config: Config = (base + &kept.join(separator)).parse().map_err(|_| {
        "expected a URL such as postgres://user:password@host:5432/database".to_owned()
    })?;
    // The library has read the spellings that are not picked out above, such as `sslmode = require`.
    let is_bound = config.get_channel_binding() == ChannelBinding::Require;
    let needs_tls = is_bound || config.get_ssl_mode() == SslMode::Require;
    if needs_tls && matches!(mode.as_deref(), None | Some("disable" | "allow" | "prefer")) {
        let is_system = authority.as_deref() == Some("system");
        mode = Some(if is_system { "verify-full" } else { "require" }.into());
    }
    let mut standbys = addresses(&config)?;
    let (host, port) = standbys.remove(0);
    let user = config.get_user().ok_or("the URL names no user")?;
    let password = config.get_password().map(|bytes| String::from_utf8_lossy(bytes).into_owned());
    let tls = tls(mode.as_deref(), authority)?;
    Ok(Server {
        host,
        port,
        standbys,
        database: config.get_dbname().unwrap_or(user).into(),
        user: user.into(),
        password: password.or(std::env::var("PGPASSWORD").ok()).map(Secret),
        tls,
        is_bound,
    })
}

/// There is at least one.
fn addresses(config: &Config) -> Result<Vec<(String, u16)>, String> {
    let (local, ports) = ([Host::Tcp("localhost".into())], config.get_ports());
    let hosts = Some(config.get_hosts()).filter(|it| !it.is_empty()).unwrap_or(&local);
    if ports.len() > 1 && ports.len() != hosts.len() {
        return Err("the URL needs one port, or one for each host".into());
    }
    let names = hosts.iter().map(|host| match host {
        Host::Tcp(name) => name.clone(),
        Host::Unix(dir) => dir.display().to_string(),
    });
    Ok(names.zip(ports.iter().copied().cycle().chain(std::iter::repeat(5432))).collect())
}

fn tls(mode: Option<&str>, authority: Option<String>) -> Result<Tls, String> {
    // Anyone can get a certificate from those, so only the name proves anything.
    match (mode, authority.as_deref()) {
        (None | Some("verify-full"), Some("system")) => return Ok(Tls::VerifySystem),
        (Some(_), Some("system")) => {
            return Err("sslrootcert=system needs sslmode=verify-full".into());
        }
        _ => {}
    }
    match (mode.unwrap_or("prefer"), authority) {
        ("disable", _) => Ok(Tls::Disable),
        ("allow" | "prefer", None) => Ok(Tls::Prefer),
        ("require", None) => Ok(Tls::Require),
        ("allow" | "prefer" | "require" | "verify-ca" | "verify-full", Some(path)) => {
            let pem = std::fs::read_to_string(&path);
            let verify = if mode == Some("verify-ca") { Tls::VerifyCa } else { Tls::Verify };
            pem.map(verify).map_err(|error| format!("cannot read {path}: {error}"))
        }
        ("verify-ca" | "verify-full", None) => {
            Err("this sslmode needs sslrootcert=FILE, or sslrootcert=system".into())
        }
        (other, _) => Err(format!("there is no sslmode {other}")),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_host_has_its_own_port_or_the_only_one() {
        let all =
            |url| parse_url(url).map(|it| format!("{}:{} {:?}", it.host, it.port, it.standbys));
        assert_eq!(all("postgres://u@a:1,b,c:3/d").unwrap(), r#"a:1 [("b", 5432), ("c", 3)]"#);
        assert_eq!(all("user=u host=a,b port=7").unwrap(), r#"a:7 [("b", 7)]"#);
        assert_eq!(all("user=u target_session_attrs=primary").unwrap(), "localhost:5432 []");
        assert!(all("user=u host=a,b,c port=1,2").is_err());
    }

    #[test]
    fn the_machines_authorities_vouch_only_for_a_name() {
        let tls = |more: &str| parse_url(&format!("postgres://u@h?sslrootcert=system{more}"));
        for more in ["", "&sslmode=verify-full&gssencmode=disable", "&channel_binding=require"] {
            assert_eq!(tls(more).unwrap().tls, Tls::VerifySystem);
        }
        for more in ["&sslmode=require", "&sslmode=verify-ca", "&gssencmode=require"] {
            assert!(tls(more).is_err(), "{more}");
        }
    }

    #[test]
    fn no_way_of_insisting_on_tls_allows_plain_text() {
        for url in [
            "user=u sslmode = require",
            "user=u\tsslmode=require",
            "postgres://u@h?ssl%6dode=require",
            "postgres://u@h?channel_binding=require",
        ] {
            assert!(!matches!(parse_url(url).unwrap().tls, Tls::Disable | Tls::Prefer), "{url}");
        }
    }
}
