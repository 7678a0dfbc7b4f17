//! Logging a client in, which PostgreSQL does.
//!
//! Its challenges and the client's answers are passed on as they are, so the node learns no password.
//! The exception is SCRAM with TLS on both sides, which is designed to fail through a relay. The
//! client is then asked for its password, inside TLS, and the node does the SCRAM.
//!
//! With `channel_binding=require`, a client is relayed only to a server that has the certificate to
//! which a login of the cluster's own was bound. That holds however the client logs in.
//!
//! Invariant: a secure node lets nobody in whom PostgreSQL did not ask for a password. PostgreSQL
//! sees only the node's address, so a rule that trusts it would trust the world.

use bytes::BytesMut;
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::timeout;
use tributary_scan::as_name;
use tributary_schema::Server;
use tributary_upstream::{
    Connection, KEEPALIVE_SETTINGS, Message, Wire, prove_by_scram, put_message,
};
use tributary_value::{SqlError, SqlResult, SqlState};

use super::{Client, LOGIN_PATIENCE};
use crate::codec::Body;
use crate::wire::CANCEL_REQUEST;

/// The client has not yet logged in, and no step of that is nearly so long.
const MAX_RESPONSE_BYTES: usize = 64 << 10;

pub struct Login {
    pub backend: Wire,
    /// What the client has yet to be sent, up to its first `ReadyForQuery`.
    pub greeting: BytesMut,
    /// PostgreSQL's process id, and the start of the secret with which the client cancels.
    pub key: u64,
    /// Whether it is in the database that is followed, and so may write what caches show.
    pub is_in_database: bool,
    pub is_for_replication: bool,
    pub user: String,
}

/// The last certificate that PostgreSQL has proved to be its own, with the settings that it was under.
#[derive(Default)]
pub struct Proven(Mutex<Option<(Server, Vec<u8>)>>);

impl Proven {
    /// Fails if binding is required, and the `wire` may lead to someone in between.
    async fn check(&self, server: &Server, wire: &Wire) -> SqlResult<()> {
        let is_shown = |(to, proven): &(Server, Vec<u8>)| {
            to == server && wire.certificate.as_ref() == Some(proven)
        };
        if !server.is_bound || self.0.lock().as_ref().is_some_and(is_shown) {
            return Ok(());
        }
        let bound = Connection::open(server).await?;
        let proven = bound.certificate().map(|it| (server.clone(), it.to_vec()));
        let is_same = proven.as_ref().is_some_and(is_shown);
        *self.0.lock() = proven;
        let message = "the server has another certificate than the one that PostgreSQL has proved";
        is_same.then_some(()).ok_or_else(|| SqlError::new(SqlState::CONNECTION_FAILURE, message))
    }
}

fn packet(code: i32, body: &[u8]) -> Vec<u8> {
    [&(body.len() as u32 + 8).to_be_bytes(), &code.to_be_bytes(), body].concat()
}

/// The names and values in a startup packet.
pub fn parameters(startup: &[u8]) -> impl Iterator<Item = (&[u8], &[u8])> {
    let mut body = Body(startup);
    std::iter::from_fn(move || Some((body.name().ok()?, body.name().ok()?)))
}

/// As in PostgreSQL, the last one counts.
fn parameter<'a>(startup: &'a [u8], wanted: &str) -> Option<&'a [u8]> {
    parameters(startup).filter(|it| it.0 == wanted.as_bytes()).last().map(|it| it.1)
}

/// Ends once PostgreSQL has acted on it, or cannot be reached.
pub async fn cancel(server: &Server, key: &[u8]) {
    if let Ok(mut wire) = Wire::open(server).await
        && wire.send(&packet(CANCEL_REQUEST, key)).await.is_ok()
    {
        _ = timeout(LOGIN_PATIENCE, wire.receive()).await;
    }
}

pub async fn log_in(
    client: &mut impl Client,
    (server, proven): (&Server, &Proven),
    (code, startup): (i32, &[u8]),
    is_secure: bool,
) -> SqlResult<Login> {
    let database =
        parameter(startup, "database").filter(|it| !it.is_empty()).or(parameter(startup, "user"));
    let is_in_database = database.map(as_name) == Some(as_name(server.database.as_bytes()));
    let is_for_replication = parameter(startup, "replication").is_some();
    let user = String::from_utf8_lossy(parameter(startup, "user").unwrap_or_default()).into_owned();
    let wire = Wire::open(server).await?;
    proven.check(server, &wire).await?;
    let mut login = Login {
        backend: wire,
        greeting: BytesMut::new(),
        key: 0,
        is_in_database,
        is_for_replication,
        user,
    };
    login.backend.send(&packet(code, &[KEEPALIVE_SETTINGS, startup].concat())).await?;
    let mut was_asked = false;
    loop {
        let message = login.backend.receive().await?;
        let (tag, body) = (message.tag, &message.body[..]);
        match (tag, body) {
            (b'E', _) => return Err(message.error()),
            (b'R', [0, 0, 0, 0]) if is_secure && !was_asked => return Err(trusted()),
            (b'R', [0, 0, 0, 0 | 12, ..]) => put_message(&mut login.greeting, tag, &[body]),
            (b'R', _) => {
                login.challenge(client, &message, is_secure, server.is_bound).await?;
                was_asked = true;
            }
            _ => put_message(&mut login.greeting, tag, &[body]),
        }
        match (tag, body.first_chunk()) {
            (b'K', Some(key)) => login.key = u64::from_be_bytes(*key),
            (b'Z', _) => return Ok(login),
            _ => {}
        }
    }
}

/// For a login that has failed. A client that lists several hosts tries its next only after `57P03`.
pub fn send_on(error: SqlError) -> SqlError {
    match error.state {
        SqlState::CONNECTION_FAILURE => SqlError { state: SqlState::CANNOT_CONNECT_NOW, ..error },
        _ => error,
    }
}

fn trusted() -> SqlError {
    let message = "PostgreSQL asked for no password, and a secure node lets nobody in without one";
    SqlError::new(SqlState::INVALID_AUTHORIZATION, message)
        .with_hint("Use scram-sha-256 for the nodes' addresses in pg_hba.conf.")
}

impl Login {
    async fn challenge(
        &mut self,
        client: &mut impl Client,
        message: &Message,
        is_secure: bool,
        must_bind: bool,
    ) -> SqlResult<()> {
        let is_sasl = message.body.starts_with(&[0, 0, 0, 10]);
        if is_sasl && is_secure && self.backend.certificate.is_some() {
            let response = self.ask(client, &[0, 0, 0, 3]).await?;
            let (password, offered) = (Body(&response).name()?, &message.body[4..]);
            return prove_by_scram(&mut self.backend, password, offered, must_bind).await;
        }
        // The client cannot bind to a channel that it does not see.
        let challenge = if is_sasl { b"\0\0\0\x0aSCRAM-SHA-256\0\0" } else { &message.body[..] };
        let (response, mut out) = (self.ask(client, challenge).await?, BytesMut::new());
        put_message(&mut out, b'p', &[&response]);
        self.backend.send(&out).await
    }

    async fn ask(&mut self, client: &mut impl Client, challenge: &[u8]) -> SqlResult<Vec<u8>> {
        put_message(&mut self.greeting, b'R', &[challenge]);
        let exchange = async {
            client.write_all(&self.greeting.split()).await.ok()?;
            client.flush().await.ok()?;
            let (tag, length) =
                (client.read_u8().await.ok()?, client.read_u32().await.ok()? as usize);
            let length =
                length.checked_sub(4).filter(|it| tag == b'p' && *it <= MAX_RESPONSE_BYTES)?;
            let mut response = vec![0; length];
            client.read_exact(&mut response).await.ok().map(|_| response)
        };
        let missing = || SqlError::new(SqlState::PROTOCOL_VIOLATION, "expected a password");
        exchange.await.ok_or_else(missing)
    }
}
