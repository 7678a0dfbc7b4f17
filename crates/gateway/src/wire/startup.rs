//! How a connection begins.
//!
//! Invariant: a client that has not finished starting up is dropped after a few seconds.

use std::time::Duration;

use bytes::BufMut;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::time::timeout;
use tributary_security::NodeSecrets;
use tributary_system::{DATABASE, USER};
use tributary_value::{SqlError, SqlResult, SqlState};

use super::connections::Listing;
use super::{Closed, login};
use crate::codec::{Body, Output, put_string, violation};
use crate::session::set_at_startup;
use crate::{Session, Shared};

/// A client that has not logged in, or is being sent away, holds its socket no longer than this.
pub const PATIENCE: Duration = Duration::from_secs(10);
/// PostgreSQL's own limit for a startup packet.
pub const MAX_PACKET_BYTES: usize = 10_000;
/// The protocol's major version is in the high half.
const VERSION_3_0: i32 = 3 << 16;
/// The protocol's code, in place of a version, for cancelling another connection's statement.
pub const CANCEL_REQUEST: i32 = 80_877_102;
/// Its code for asking for TLS.
pub const SSL_REQUEST: i32 = 80_877_103;
/// The first byte of a TLS handshake. It also stands for the code of one that comes in place of a packet.
pub const HANDSHAKE: i32 = 0x16;
/// Its code for asking for GSSAPI encryption, which is declined.
const GSS_REQUEST: i32 = 80_877_104;

/// Answers a client with `error` instead of a session, as when the node is still starting.
pub async fn refuse(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    secrets: Option<&NodeSecrets>,
    error: &SqlError,
) {
    let Some(secrets) = secrets else { return turn_away(stream, error).await };
    if let Some(stream) = login::encrypt(stream, secrets, |_| async {}).await {
        turn_away(stream, error).await;
    }
}

async fn turn_away(mut stream: impl AsyncRead + AsyncWrite + Unpin, error: &SqlError) {
    if let Ok(Ok(_)) = timeout(PATIENCE, first_packet(&mut stream, false)).await {
        say_farewell(&mut stream, &[], error).await;
    }
}

pub async fn say_farewell(stream: &mut (impl AsyncWrite + Unpin), unsent: &[u8], error: &SqlError) {
    let mut out = Output(unsent.into());
    out.fatal(error);
    let farewell = async {
        stream.write_all(&out.0).await?;
        stream.shutdown().await
    };
    _ = timeout(PATIENCE, farewell).await;
}

/// Reads the startup packet, and leaves the greeting in the session's output.
pub(super) async fn accept<'a>(
    shared: &'a Shared,
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    session: &mut Session,
) -> Result<Listing<'a>, Closed> {
    let (code, body) =
        timeout(PATIENCE, first_packet(stream, false)).await.or(Err(Closed::ByClient))??;
    if code == CANCEL_REQUEST {
        Box::pin(crate::cancel::anywhere(shared, &body)).await;
        return Err(Closed::ByClient);
    }
    shared.connections.make_way().await;
    if code >> 16 != VERSION_3_0 >> 16 {
        let version = format!("frontend protocol {}.{}", code >> 16, code & 0xffff);
        return Err(SqlError::unsupported(version).into());
    }
    let Parameters { user, database, settings, unknown_options } = Parameters::read(Body(&body))?;
    if code != VERSION_3_0 || !unknown_options.is_empty() {
        session.out.message(b'v', |body| {
            body.put_i32(VERSION_3_0);
            body.put_u32(unknown_options.len() as u32);
            unknown_options.iter().for_each(|option| put_string(body, option));
        });
    }
    match &shared.secrets {
        Some(secrets) => {
            let login = Box::pin(login::authenticate(shared, secrets, stream, session, user));
            timeout(PATIENCE, login).await.or(Err(Closed::ByClient))??;
        }
        None => check_trusted(user)?,
    }
    check_database(database)?;
    for (name, value) in settings {
        match name {
            "options" => apply_options(value, session)?,
            "replication" => return Err(SqlError::unsupported("a replication connection").into()),
            _ => set_at_startup(&mut session.caller, name, value)?,
        }
    }
    let pid = shared.pids.next(&shared.connections);
    let key = u64::from(pid) << 32 | shared.host.random() >> 32;
    let listing = shared.connections.admit(key << 1, user, session.canceller().clone()).await?;
    session.out.message(b'R', |authenticated| authenticated.put_u32(0));
    session.out.message(b'K', |body| body.put_u64(listing.key));
    session.caller.introduce(pid);
    session.ready();
    Ok(listing)
}

/// The code and body of a client's first real packet, if it comes in time.
pub async fn startup_packet(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
) -> Option<(i32, Vec<u8>)> {
    timeout(PATIENCE, first_packet(stream, false)).await.ok()?.ok()
}

/// The code and body of the first packet that is not a request for encryption that we decline.
pub(super) async fn first_packet(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    offers_tls: bool,
) -> Result<(i32, Vec<u8>), Closed> {
    loop {
        let length = stream.read_u32().await?;
        if offers_tls && length >> 24 == HANDSHAKE as u32 {
            return Ok((HANDSHAKE, length.to_be_bytes().into()));
        }
        let length = length as usize;
        if !(8..=MAX_PACKET_BYTES).contains(&length) {
            return Err(violation("invalid length of startup packet").into());
        }
        let code = stream.read_i32().await?;
        let mut body = vec![0; length - 8];
        stream.read_exact(&mut body).await?;
        if (offers_tls || code != SSL_REQUEST) && code != GSS_REQUEST {
            return Ok((code, body));
        }
        stream.write_all(b"N").await?;
        stream.flush().await?;
    }
}

#[derive(Default)]
struct Parameters<'a> {
    user: &'a str,
    database: &'a str,
    settings: Vec<(&'a str, &'a str)>,
    /// Options of the protocol, none of which we know.
    unknown_options: Vec<&'a str>,
}

impl<'a> Parameters<'a> {
    fn read(mut body: Body<'a>) -> SqlResult<Parameters<'a>> {
        let mut parameters = Parameters::default();
        while let name = body.text()?
            && !name.is_empty()
        {
            let value = body.text()?;
            match name {
                "user" => parameters.user = value,
                "database" => parameters.database = value,
                _ if name.starts_with("_pq_.") => parameters.unknown_options.push(name),
                _ => parameters.settings.push((name, value)),
            }
        }
        Ok(parameters)
    }
}

/// A node that checks no passwords does not pretend to tell roles apart.
fn check_trusted(user: &str) -> SqlResult<()> {
    if user == USER {
        return Ok(());
    }
    let hint = format!("Connect as user {USER}. Other roles need a node with --certs-dir.");
    let message = format!("role \"{user}\" does not exist");
    Err(SqlError::new(SqlState::INVALID_AUTHORIZATION, message).with_hint(hint))
}

fn check_database(database: &str) -> SqlResult<()> {
    if database.is_empty() || database == DATABASE {
        return Ok(());
    }
    let hint = format!("Connect to database {DATABASE}.");
    let message = format!("database \"{database}\" does not exist");
    Err(SqlError::new(SqlState::INVALID_CATALOG_NAME, message).with_hint(hint))
}

/// `-c name=value` and `--name=value`, where a backslash escapes a space.
fn apply_options(options: &str, session: &mut Session) -> SqlResult<()> {
    let options = options.replace("\\ ", "\0");
    for word in options.split_ascii_whitespace().filter(|word| *word != "-c") {
        let setting = word.strip_prefix("-c").or(word.strip_prefix("--")).unwrap_or(word);
        let Some((name, value)) = setting.split_once('=') else {
            return Err(SqlError::new(SqlState::SYNTAX_ERROR, format!("invalid option: {word}")));
        };
        set_at_startup(&mut session.caller, &name.replace('-', "_"), &value.replace('\0', " "))?;
    }
    Ok(())
}
