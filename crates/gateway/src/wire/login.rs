//! TLS and SCRAM-SHA-256, for the clients of a secure node.
//!
//! Invariant: until it has proved its password, a client can make the node hold only a few
//! kilobytes, and is told nothing about roles. Nothing read before TLS began is used after it.

use bytes::BufMut;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::time::timeout;
use tributary_security::NodeSecrets;
use tributary_security::scram::{BOUND_MECHANISM, Exchange, MECHANISM};
use tributary_value::{SqlError, SqlState};

use super::Closed;
use super::startup::{self, CANCEL_REQUEST, HANDSHAKE, MAX_PACKET_BYTES, PATIENCE, SSL_REQUEST};
use crate::codec::{Body, Output, put_string, violation};
use crate::session::verifier_of;
use crate::{Session, Shared};

/// The protocol's code for asking a client to authenticate by SASL.
const SASL: u32 = 10;
/// Its code for the challenge.
const SASL_CONTINUE: u32 = 11;
/// Its code for the server's proof.
const SASL_FINAL: u32 = 12;

/// `None` unless the client starts TLS. Without it, all that it may do is to `cancel` a statement,
/// and its connection stays open until that is done.
pub async fn encrypt<S: AsyncRead + AsyncWrite + Unpin, F: Future<Output = ()>>(
    mut stream: S,
    secrets: &NodeSecrets,
    cancel: impl FnOnce(Vec<u8>) -> F,
) -> Option<impl AsyncRead + AsyncWrite + Unpin> {
    let handshake = async move {
        match startup::first_packet(&mut stream, true).await.ok()? {
            (SSL_REQUEST, _) => {
                stream.write_all(b"S").await.ok()?;
                stream.flush().await.ok()?;
                return secrets.for_sql.accept(stream).await.ok();
            }
            (HANDSHAKE, start) => return secrets.for_sql.accept_begun(&start, stream).await.ok(),
            (CANCEL_REQUEST, key) => cancel(key).await,
            _ => {
                let error = SqlError::new(SqlState::INVALID_AUTHORIZATION, "TLS is required")
                    .with_hint("Connect with sslmode=verify-full and sslrootcert=ca.crt.");
                startup::say_farewell(&mut stream, &[], &error).await;
            }
        }
        None
    };
    timeout(PATIENCE, handshake).await.ok()?
}

/// Gives the session the rights of `user`, if the client knows their password.
pub(super) async fn authenticate(
    shared: &Shared,
    secrets: &NodeSecrets,
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    session: &mut Session,
    user: &str,
) -> Result<(), Closed> {
    let binding = secrets.channel_binding.as_deref();
    session.out.message(b'R', |body| {
        body.put_u32(SASL);
        let mechanisms = binding.map(|_| BOUND_MECHANISM).into_iter().chain([MECHANISM, ""]);
        mechanisms.for_each(|mechanism| put_string(body, mechanism));
    });
    let first = ask(stream, &mut session.out).await?;
    let mut first = Body(&first);
    let (mechanism, _length) = (first.text()?, first.int()?);
    let catalog = shared.catalog_for_login(user).await?;
    let (verifier, random) = (verifier_of(user, secrets, &catalog), shared.random_bytes());
    let message = String::from_utf8_lossy(first.0);
    let (exchange, challenge) = Exchange::start(verifier, mechanism, &message, binding, random)
        .ok_or_else(|| violation("malformed SCRAM message"))?;
    put_step(&mut session.out, SASL_CONTINUE, &challenge);
    let last = ask(stream, &mut session.out).await?;
    let Some(proof) = exchange.finish(&String::from_utf8_lossy(&last)) else {
        shared.metrics.failed_logins.increment();
        // Not logged with the name, which is where people type a password by mistake.
        return Err(
            SqlError::new(SqlState::INVALID_PASSWORD, "password authentication failed").into()
        );
    };
    put_step(&mut session.out, SASL_FINAL, &proof);
    session.log_in(user, &catalog);
    Ok(session.renew_login()?)
}

fn put_step(out: &mut Output, step: u32, text: &str) {
    out.message(b'R', |body| {
        body.put_u32(step);
        body.put_slice(text.as_bytes());
    });
}

/// Sends the output, and returns the body of the client's answer.
async fn ask(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    out: &mut Output,
) -> Result<Vec<u8>, Closed> {
    stream.write_all(&out.0.split()).await?;
    stream.flush().await?;
    let (tag, length) = (stream.read_u8().await?, stream.read_u32().await? as usize);
    if tag != b'p' || !(4..=MAX_PACKET_BYTES).contains(&length) {
        return Err(violation("expected a SASL response").into());
    }
    let mut body = vec![0; length - 4];
    stream.read_exact(&mut body).await?;
    Ok(body)
}
