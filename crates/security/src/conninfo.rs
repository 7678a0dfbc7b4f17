//! The syntax of connection strings, and the variables that complete them.
//!
//! `tokio_postgres` reads both forms too, but cannot say what was left out, and knows only some keys.
//!
//! Invariant: each key gets the value that libpq would give it. No error quotes the string.

use std::collections::BTreeMap;

use percent_encoding::percent_decode_str;

pub type Options = BTreeMap<String, String>;

/// Each supplies a key that the string lacks.
const VARIABLES: [(&str, &str); 23] = [
    ("application_name", "PGAPPNAME"),
    ("channel_binding", "PGCHANNELBINDING"),
    ("connect_timeout", "PGCONNECT_TIMEOUT"),
    ("dbname", "PGDATABASE"),
    ("gssencmode", "PGGSSENCMODE"),
    ("host", "PGHOST"),
    ("hostaddr", "PGHOSTADDR"),
    ("load_balance_hosts", "PGLOADBALANCEHOSTS"),
    ("options", "PGOPTIONS"),
    ("password", "PGPASSWORD"),
    ("port", "PGPORT"),
    ("require_auth", "PGREQUIREAUTH"),
    ("requirepeer", "PGREQUIREPEER"),
    ("service", "PGSERVICE"),
    ("ssl_min_protocol_version", "PGSSLMINPROTOCOLVERSION"),
    ("sslcertmode", "PGSSLCERTMODE"),
    ("sslcrl", "PGSSLCRL"),
    ("sslcrldir", "PGSSLCRLDIR"),
    ("sslmode", "PGSSLMODE"),
    ("sslnegotiation", "PGSSLNEGOTIATION"),
    ("sslrootcert", "PGSSLROOTCERT"),
    ("target_session_attrs", "PGTARGETSESSIONATTRS"),
    ("user", "PGUSER"),
];

pub fn variable_of(key: &str) -> Option<&'static str> {
    VARIABLES.iter().find(|it| it.0 == key).map(|it| it.1)
}

/// Of a `postgres://` URL, or of the `key=value` form. `None` if it is neither.
pub fn options(text: &str, variable: impl Fn(&str) -> Option<String>) -> Option<Options> {
    let url = text.strip_prefix("postgres://").or(text.strip_prefix("postgresql://"));
    let mut options = url.map_or_else(|| of_pairs(text), of_url)?;
    for (key, name) in VARIABLES {
        if let Some(value) = variable(name) {
            options.entry(key.into()).or_insert(value);
        }
    }
    if variable("PGREQUIRESSL").is_some_and(|it| it.starts_with('1')) {
        options.entry("sslmode".into()).or_insert("require".into());
    }
    Some(options)
}

fn decoded(text: &str) -> Option<String> {
    percent_decode_str(text).decode_utf8().ok().filter(|it| !it.contains('\0')).map(Into::into)
}

/// From after the scheme.
fn of_url(url: &str) -> Option<Options> {
    let (login, rest) = url.split_once('@').filter(|it| !it.0.contains('/')).unwrap_or(("", url));
    let (user, password) = login.split_once(':').unwrap_or((login, ""));
    let (rest, query) = rest.split_once('?').unwrap_or((rest, ""));
    let (addresses, database) = rest.split_once('/').unwrap_or((rest, ""));
    let (hosts, ports): (Vec<_>, Vec<_>) =
        addresses.split(',').map(host_and_port).collect::<Option<_>>()?;
    let (host, port) = (&*hosts.join(","), &*ports.join(","));
    let parts = [
        ("user", user),
        ("password", password),
        ("host", host),
        ("port", port),
        ("dbname", database),
    ];
    let given = parts.into_iter().filter(|it| !it.1.is_empty()).map(Some);
    let parameters = query.split('&').filter(|it| !it.is_empty()).map(|it| it.split_once('='));
    given.chain(parameters).map(|pair| decoded(pair?.0).zip(decoded(pair?.1))).collect()
}

fn host_and_port(address: &str) -> Option<(&str, &str)> {
    let Some(bracketed) = address.strip_prefix('[') else {
        return address.split_once(':').or(Some((address, "")));
    };
    bracketed.split_once("]:").or(bracketed.strip_suffix(']').map(|host| (host, "")))
}

fn of_pairs(mut text: &str) -> Option<Options> {
    let mut options = Options::new();
    while !text.trim_ascii().is_empty() {
        let (key, rest) = text.split_once('=')?;
        let rest = rest.trim_ascii_start();
        let is_quoted = rest.starts_with('\'');
        let (mut letters, mut value) = (rest[is_quoted.into()..].chars(), String::new());
        loop {
            match (letters.next(), is_quoted) {
                (Some('\\'), _) => value.extend(letters.next()),
                (Some('\''), true) | (None, false) => break,
                (Some(space), false) if space.is_ascii_whitespace() => break,
                (letter, _) => value.push(letter?),
            }
        }
        options.insert(key.trim_ascii().into(), value);
        text = letters.as_str();
    }
    Some(options)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn variables_supply_only_what_either_form_leaves_out() {
        let read = |text| {
            let options = options(text, |name| (name == "PGPORT").then(|| "7".into()))?;
            Some(String::from_iter(options.iter().map(|(key, value)| format!("{key}:{value};"))))
        };
        for (text, expected) in [
            ("postgres://u@h", "host:h;port:7;user:u;"),
            ("postgresql://:a%20b?@[::1]:1/d", "dbname:d;host:::1;password:a b?;port:1;"),
            ("postgres://h:1/d?host=%2Ftmp&port=2&user=a@b", "dbname:d;host:/tmp;port:2;user:a@b;"),
            ("postgres://a,b:2", "host:a,b;port:,2;"),
            ("host=a\thost = b password='\\' port=1'", "host:b;password:' port=1;port:7;"),
        ] {
            assert_eq!(read(text).unwrap(), expected);
        }
        for text in ["shop", "password='a", "postgres://[::1", "postgres://h?a", "postgres://%00"] {
            assert_eq!(read(text), None, "{text}");
        }
    }
}
