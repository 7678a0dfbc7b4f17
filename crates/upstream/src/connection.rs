//! A connection on which the cluster does its own work.
//!
//! Invariant: its settings are ours, whatever the role's or the database's are. So values are
//! printed as Tributary reads them, and no name can resolve to something that a user has defined.
//! It is never given a client's SQL, nor a query of a table whose indexes have not been looked at: parsing
//! the one and planning the other can both run a user's functions.

use std::time::Duration;

use bytes::{BufMut, Bytes, BytesMut};
use postgres_protocol::authentication::md5_hash;
use postgres_protocol::authentication::sasl::{
    ChannelBinding, SCRAM_SHA_256, SCRAM_SHA_256_PLUS, ScramSha256,
};
use tokio::time::timeout;
use tributary_schema::Server;
use tributary_value::{SqlError, SqlResult, SqlState};

use crate::wire::{garbled, lost};
use crate::{KEEPALIVE_SETTINGS, Message, Wire, put_message};

const LOGIN_PATIENCE: Duration = Duration::from_secs(10);
const SETTINGS: &[(&str, &str)] = &[
    ("application_name", "tributary"),
    ("client_encoding", "UTF8"),
    ("DateStyle", "ISO, MDY"),
    ("IntervalStyle", "postgres"),
    ("TimeZone", "UTC"),
    ("extra_float_digits", "3"),
    ("bytea_output", "hex"),
    ("search_path", "pg_catalog"),
    ("standard_conforming_strings", "on"),
    ("row_security", "off"),
    ("jit", "off"),
    ("plan_cache_mode", "force_generic_plan"),
    ("synchronous_commit", "local"),
    ("default_transaction_isolation", "read committed"),
    ("default_transaction_read_only", "off"),
    ("statement_timeout", "0"),
    ("lock_timeout", "0"),
    ("idle_in_transaction_session_timeout", "0"),
];
/// Each with the release that brought it. An earlier one would refuse a login that names it.
const LATER_TIMEOUTS: [(&str, u32); 2] =
    [("idle_session_timeout", 14), ("transaction_timeout", 17)];

/// SQL for a text that tells one run of one server from any other, its own standbys and copies
/// included. It means the same in any session.
pub const INCARNATION: &str =
    "pg_catalog.encode(pg_catalog.timestamptz_send(pg_catalog.pg_postmaster_start_time()), 'hex')";

pub type Rows = Vec<Vec<Option<String>>>;

pub struct Connection(pub(crate) Wire);

impl Connection {
    pub async fn open(server: &Server) -> SqlResult<Connection> {
        Connection::open_with(server, &[]).await
    }

    /// One that also takes the commands of the replication protocol.
    pub async fn open_for_replication(server: &Server) -> SqlResult<Connection> {
        Connection::open_with(server, &[("replication", "database")]).await
    }

    async fn open_with(server: &Server, more: &[(&str, &str)]) -> SqlResult<Connection> {
        let mut body = [&[0, 3, 0, 0], KEEPALIVE_SETTINGS].concat();
        let identity = [("user", &*server.user), ("database", &*server.database)];
        for (name, value) in identity.iter().chain(SETTINGS).chain(more) {
            body.extend([name.as_bytes(), b"\0", value.as_bytes(), b"\0"].concat());
        }
        let packet = [&(body.len() as u32 + 5).to_be_bytes()[..], &body, b"\0"].concat();
        let mut connection = Connection(Wire::open(server).await?);
        connection.0.send(&packet).await?;
        let login = timeout(LOGIN_PATIENCE, connection.log_in(server)).await;
        let release = login.map_err(|_| lost("it is silent"))??;
        let known = LATER_TIMEOUTS.iter().filter(|(_, since)| release >= *since);
        let off: String = known.map(|(name, _)| format!("SET {name} = 0;")).collect();
        if !off.is_empty() {
            let set = timeout(LOGIN_PATIENCE, connection.query(&off)).await;
            set.map_err(|_| lost("it is silent"))??;
        }
        Ok(connection)
    }

    /// Returns the server's major release.
    async fn log_in(&mut self, server: &Server) -> SqlResult<u32> {
        let password = || {
            let missing = || SqlError::new(SqlState::INVALID_PASSWORD, "a password is needed");
            server.password.as_ref().map(|secret| secret.0.as_bytes()).ok_or_else(missing)
        };
        let (mut must_bind, mut release) = (server.is_bound, 0);
        loop {
            let message = self.0.receive().await?;
            match (message.tag, &message.body[..]) {
                (b'E', _) => return Err(message.error()),
                (b'R', [0, 0, 0, 10, offered @ ..]) => {
                    prove_by_scram(&mut self.0, password()?, offered, server.is_bound).await?;
                    must_bind = false;
                }
                // Before the password is given to whoever asks for it.
                (b'R' | b'Z', _) if must_bind => return Err(unbound()),
                (b'Z', _) => return Ok(release),
                (b'S', setting) => {
                    if let Some(version) = setting.strip_prefix(b"server_version\0") {
                        let digits =
                            version.iter().take(3).map_while(|it| char::from(*it).to_digit(10));
                        release = digits.fold(0, |number, digit| 10 * number + digit);
                    }
                }
                (b'R', [0, 0, 0, 0 | 12, ..]) => {}
                (b'R', [0, 0, 0, 3]) => self.send(b'p', &[password()?, b"\0"]).await?,
                (b'R', &[0, 0, 0, 5, a, b, c, d]) => {
                    let hash = md5_hash(server.user.as_bytes(), password()?, [a, b, c, d]);
                    self.send(b'p', &[hash.as_bytes(), b"\0"]).await?;
                }
                (b'R', _) => return Err(SqlError::unsupported("this way of logging in")),
                _ => {}
            }
        }
    }

    /// The server's, if the connection is encrypted.
    pub fn certificate(&self) -> Option<&[u8]> {
        self.0.certificate.as_deref()
    }

    pub(crate) async fn send(&mut self, tag: u8, parts: &[&[u8]]) -> SqlResult<()> {
        let mut out = BytesMut::new();
        put_message(&mut out, tag, parts);
        self.0.send(&out).await
    }

    /// Runs one or more statements, and returns all their rows.
    pub async fn query(&mut self, sql: &str) -> SqlResult<Rows> {
        self.replies(sql, b"D").await?.iter().map(Message::row).collect()
    }

    /// The fields of the first row, with nulls as empty strings. `None` if there is no row.
    pub async fn query_row<const N: usize>(&mut self, sql: &str) -> SqlResult<Option<[String; N]>> {
        let Some(row) = self.query(sql).await?.into_iter().next() else { return Ok(None) };
        let fields: Vec<_> = row.into_iter().map(Option::unwrap_or_default).collect();
        fields.try_into().map(Some).map_err(|_| garbled("number of columns"))
    }

    /// Like [`Connection::query_row`], for a query that always has a row.
    pub async fn query_one<const N: usize>(&mut self, sql: &str) -> SqlResult<[String; N]> {
        self.query_row(sql).await?.ok_or_else(|| garbled("lack of rows"))
    }

    /// As `server_version_num` has it.
    pub async fn version(&mut self) -> SqlResult<u32> {
        let [version] = self.query_one("SHOW server_version_num").await?;
        version.parse().map_err(|_| garbled("version"))
    }

    /// The value of [`INCARNATION`].
    pub async fn incarnation(&mut self) -> SqlResult<String> {
        let [incarnation] = self.query_one(&format!("SELECT {INCARNATION}")).await?;
        Ok(incarnation)
    }

    /// Sends statements without waiting for them. [`Connection::next_line`] then gives the lines of any
    /// `COPY ... TO STDOUT` among them, and `None` when they have ended.
    pub async fn start(&mut self, sql: &str) -> SqlResult<()> {
        self.send(b'Q', &[sql.as_bytes(), b"\0"]).await
    }

    pub async fn next_line(&mut self) -> SqlResult<Option<Bytes>> {
        loop {
            let message = self.0.receive().await?;
            match message.tag {
                b'd' => return Ok(Some(message.body)),
                b'E' => return Err(message.error()),
                b'Z' => return Ok(None),
                _ => {}
            }
        }
    }

    /// Runs one or more statements, and returns their replies that have one of these tags.
    pub async fn replies(&mut self, sql: &str, tags: &[u8]) -> SqlResult<Vec<Message>> {
        self.send(b'Q', &[sql.as_bytes(), b"\0"]).await?;
        let mut found = Ok(Vec::new());
        loop {
            let message = match self.0.receive().await {
                Ok(message) => message,
                // A fatal error says more than the closing that follows it.
                Err(lost) => return found.and(Err(lost)),
            };
            match (message.tag, &mut found) {
                (b'Z', _) => return found,
                (b'E', _) => found = Err(message.error()),
                (tag, Ok(found)) if tags.contains(&tag) => found.push(message),
                _ => {}
            }
        }
    }
}

fn unbound() -> SqlError {
    let message = "channel binding is required, but PostgreSQL did not bind the login to TLS";
    SqlError::new(SqlState::INVALID_AUTHORIZATION, message)
        .with_hint("It needs ssl = on, and scram-sha-256 for this role in pg_hba.conf.")
}

/// Answers a server that has `offered` these mechanisms of SASL, and checks that it knows the password
/// too. If the login is bound, so does the one whose certificate was seen.
pub async fn prove_by_scram(
    wire: &mut Wire,
    password: &[u8],
    offered: &[u8],
    must_bind: bool,
) -> SqlResult<()> {
    let is_offered = offered.split(|byte| *byte == 0).any(|it| it == SCRAM_SHA_256_PLUS.as_bytes());
    let (mechanism, channel) = if must_bind {
        let hash = wire.certificate.as_deref().and_then(tributary_security::end_point);
        let hash = hash.filter(|_| is_offered).ok_or_else(unbound)?;
        (SCRAM_SHA_256_PLUS, ChannelBinding::tls_server_end_point(hash))
    } else {
        (SCRAM_SHA_256, ChannelBinding::unsupported())
    };
    let mut scram = ScramSha256::new(password, channel);
    let mut first = [mechanism.as_bytes(), b"\0"].concat();
    first.put_u32(scram.message().len() as u32);
    first.put_slice(scram.message());
    scram.update(&exchange(wire, &first, 11).await?).map_err(lost)?;
    let proof = exchange(wire, scram.message(), 12).await?;
    scram.finish(&proof).map_err(lost)
}

async fn exchange(wire: &mut Wire, response: &[u8], step: u8) -> SqlResult<Bytes> {
    let mut out = BytesMut::new();
    put_message(&mut out, b'p', &[response]);
    wire.send(&out).await?;
    let message = wire.receive().await?;
    match message.tag {
        b'R' if message.body.starts_with(&[0, 0, 0, step]) => Ok(message.body.slice(4..)),
        b'E' => Err(message.error()),
        _ => Err(garbled("step of SCRAM")),
    }
}
