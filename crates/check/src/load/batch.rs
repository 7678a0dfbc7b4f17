//! A connection that sends several statements before one `Sync`, which our driver never does.

use anyhow::{Result, bail, ensure};
use bytes::BytesMut;
use postgres_protocol::IsNull;
use postgres_protocol::authentication::sasl::{ChannelBinding, SCRAM_SHA_256, ScramSha256};
use postgres_protocol::message::backend::{ErrorResponseBody, Message};
use postgres_protocol::message::frontend;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_postgres::error::SqlState;
use tokio_postgres::fallible_iterator::FallibleIterator;
use tokio_rustls::TlsConnector;

use super::session::{judge_counts, judge_state};
use super::{Login, Target};
use crate::history::Reply;

trait Stream: AsyncRead + AsyncWrite + Unpin + Send {}
impl<T: AsyncRead + AsyncWrite + Unpin + Send> Stream for T {}

pub struct Batcher {
    stream: Box<dyn Stream>,
    received: BytesMut,
}

impl Batcher {
    /// Fails if the target is a URL.
    pub async fn open(target: &Target) -> Result<Self> {
        let stream = TcpStream::connect(&target.sql).await?;
        stream.set_nodelay(true)?;
        let stream = match &target.login {
            Some(login) => encrypt(stream, login).await?,
            None => Box::new(stream),
        };
        let mut batcher = Self { stream, received: BytesMut::new() };
        let mut out = BytesMut::new();
        frontend::startup_message([("user", "tributary"), ("database", "tributary")], &mut out)?;
        if let Some(login) = &target.login {
            batcher.prove(&login.password, &mut out).await?;
        }
        match batcher.exchange(&out).await? {
            Reply::Done => Ok(batcher),
            reply => bail!("{reply:?}"),
        }
    }

    /// Sends `out`, and answers the node's challenge.
    async fn prove(&mut self, password: &str, out: &mut BytesMut) -> Result<()> {
        let mut scram = ScramSha256::new(password.as_bytes(), ChannelBinding::unsupported());
        loop {
            self.send(&out.split()).await?;
            match self.receive().await? {
                Message::AuthenticationSasl(_) => {
                    frontend::sasl_initial_response(SCRAM_SHA_256, scram.message(), out)?;
                }
                Message::AuthenticationSaslContinue(challenge) => {
                    scram.update(challenge.data())?;
                    frontend::sasl_response(scram.message(), out)?;
                }
                Message::AuthenticationSaslFinal(proof) => return Ok(scram.finish(proof.data())?),
                _ => bail!("the login was refused"),
            }
        }
    }

    /// Runs statements that each affect one row, as one write.
    pub async fn write(&mut self, statements: &[(String, Vec<i64>)]) -> Result<Reply> {
        let mut out = BytesMut::new();
        for (sql, values) in statements {
            let as_text = |value: &i64, out: &mut BytesMut| {
                out.extend_from_slice(value.to_string().as_bytes());
                Ok(IsNull::No)
            };
            frontend::parse("", sql, [], &mut out)?;
            if frontend::bind("", "", [], values, as_text, [], &mut out).is_err() {
                bail!("the values do not fit in a message");
            }
            frontend::execute("", 0, &mut out)?;
        }
        frontend::sync(&mut out);
        self.exchange(&out).await
    }

    async fn exchange(&mut self, out: &[u8]) -> Result<Reply> {
        self.send(out).await?;
        let (mut counts, mut failure) = (Vec::new(), None);
        loop {
            match self.receive().await? {
                Message::CommandComplete(done) => {
                    counts.push(done.tag()?.rsplit(' ').next().unwrap_or_default().parse()?);
                }
                Message::ErrorResponse(error) => failure = Some(judge(&error)?),
                Message::ReadyForQuery(_) => {
                    return Ok(failure.unwrap_or_else(|| judge_counts(&counts)));
                }
                _ => {}
            }
        }
    }

    async fn send(&mut self, out: &[u8]) -> Result<()> {
        self.stream.write_all(out).await?;
        Ok(self.stream.flush().await?)
    }

    async fn receive(&mut self) -> Result<Message> {
        loop {
            if let Some(message) = Message::parse(&mut self.received)? {
                return Ok(message);
            }
            ensure!(self.stream.read_buf(&mut self.received).await? > 0, "closed");
        }
    }
}

async fn encrypt(mut stream: TcpStream, login: &Login) -> Result<Box<dyn Stream>> {
    let mut request = BytesMut::new();
    frontend::ssl_request(&mut request);
    stream.write_all(&request).await?;
    ensure!(stream.read_u8().await? == b'S', "no TLS");
    let name = stream.peer_addr()?.ip().into();
    Ok(Box::new(TlsConnector::from(login.tls.clone()).connect(name, stream).await?))
}

fn judge(error: &ErrorResponseBody) -> Result<Reply> {
    let field = |kind: u8| {
        let field = error.fields().find(|field| Ok(field.type_() == kind))?;
        anyhow::Ok(field.map(|field| String::from_utf8_lossy(field.value_bytes()).into_owned()))
    };
    let state = SqlState::from_code(&field(b'C')?.unwrap_or_default());
    Ok(judge_state(&state, &field(b'M')?.unwrap_or_default()))
}
