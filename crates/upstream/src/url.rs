//! The server that a connection string names, in the form that a cluster stores.

use tokio_postgres::config::{Host, SslMode};
use tributary_schema::{Secret, Server, Tls};
use tributary_security::{Destination, Trust};

/// It takes what [`Destination::read`] does.
pub fn parse_url(url: &str) -> Result<Server, String> {
    let destination = Destination::read(url).map_err(|error| error.to_string())?;
    let (config, mut standbys) = (&destination.config, destination.addresses());
    let mut names = config.get_hosts().iter().zip(config.get_hostaddrs());
    let has_two_names = names.any(|(host, address)| *host != Host::Tcp(address.to_string()));
    let tls = match (destination.trust(), config.get_ssl_mode()) {
        (Trust::Host(_) | Trust::System, _) if has_two_names => {
            return Err("a host's name cannot be checked at a hostaddr".into());
        }
        (Trust::Host(pem), _) => Tls::Verify(pem.into()),
        (Trust::Authority(pem), _) => Tls::VerifyCa(pem.into()),
        (Trust::System, _) => Tls::VerifySystem,
        (_, SslMode::Disable) => Tls::Disable,
        (_, SslMode::Prefer) => Tls::Prefer,
        _ => Tls::Require,
    };
    let (host, port) = standbys.remove(0);
    let user = config.get_user().ok_or("the URL names no user")?;
    Ok(Server {
        host,
        port,
        standbys,
        database: config.get_dbname().unwrap_or(user).into(),
        user: user.into(),
        password: config.get_password().map(|it| Secret(String::from_utf8_lossy(it).into())),
        tls,
        is_bound: destination.is_bound(),
    })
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
