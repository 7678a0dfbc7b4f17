//! A client for runs in which the stock driver would cost more than the servers.
//!
//! Invariant: a statement is prepared and run by the very bytes that `tokio-postgres` sends, so a
//! server cannot tell them apart. What is saved is the driver's own task, its channels, and an
//! allocation for each row. It has no TLS and no passwords, and one request in flight.

use std::io;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Context, Result, anyhow};
use bytes::{Buf, BytesMut};
use postgres_protocol::message::frontend;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::Mutex;
use tokio_postgres::types::{IsNull, ToSql, Type};

use super::Failure;

/// Most replies fit, and so take one system call.
const USUAL_REPLY: usize = 16 << 10;
const BINARY: i16 = 1;

pub struct Connection {
    /// Empty once a request has failed or been given up, since its reply might still come.
    socket: Mutex<Option<TcpStream>>,
}

pub struct Statement {
    name: String,
    parameters: Vec<Type>,
}

/// Whole messages, up to `ReadyForQuery` or a fatal error.
pub struct Reply(BytesMut);

/// The rest of a `DataRow`.
pub struct Row<'a>(&'a [u8]);

impl Connection {
    /// Logs in at `host:port` as the user `tributary`.
    pub async fn open(address: &str) -> Result<Connection, Failure> {
        let socket = TcpStream::connect(address).await?;
        socket.set_nodelay(true)?;
        let (connection, mut request) =
            (Connection { socket: Some(socket).into() }, BytesMut::new());
        let login = [("client_encoding", "UTF8"), ("user", "tributary"), ("database", "tributary")];
        frontend::startup_message(login, &mut request)?;
        connection.exchange(&request).await?.succeeded()?;
        Ok(connection)
    }

    pub async fn execute(&self, text: &str) -> Result<(), Failure> {
        let mut request = BytesMut::new();
        frontend::query(text, &mut request)?;
        self.exchange(&request).await?.succeeded().map(drop)
    }

    pub async fn prepare(&self, text: &str) -> Result<Statement, Failure> {
        static PREPARED: AtomicUsize = AtomicUsize::new(0);
        let (name, mut request) = (format!("s{}", PREPARED.fetch_add(1, Relaxed)), BytesMut::new());
        frontend::parse(&name, text, [], &mut request)?;
        frontend::describe(b'S', &name, &mut request)?;
        frontend::sync(&mut request);
        let reply = self.exchange(&request).await?.succeeded()?;
        let oids = reply.bodies(b't').next().and_then(|body| body.get(2..)).unwrap_or_default();
        let types = oids.as_chunks().0.iter().map(|oid| Type::from_oid(u32::from_be_bytes(*oid)));
        let parameters = types.collect::<Option<_>>().context("a parameter has an unknown type");
        Ok(Statement { name, parameters: parameters.map_err(Failure::Fatal)? })
    }

    /// The reply may be an error.
    pub async fn run(
        &self,
        Statement { name, parameters }: &Statement,
        values: &[&(dyn ToSql + Sync)],
    ) -> Result<Reply, Failure> {
        let encode = |(value, kind): (&&(dyn ToSql + Sync), &Type), bytes: &mut BytesMut| {
            Ok(match value.to_sql_checked(kind, bytes)? {
                IsNull::Yes => postgres_protocol::IsNull::Yes,
                IsNull::No => postgres_protocol::IsNull::No,
            })
        };
        let mut request = BytesMut::with_capacity(64);
        let (formats, values) = (values.iter().map(|_| BINARY), values.iter().zip(parameters));
        frontend::bind("", name, formats, values, encode, [BINARY], &mut request)
            .map_err(|_| Failure::Fatal(anyhow!("a value does not suit its parameter")))?;
        frontend::execute("", 0, &mut request)?;
        frontend::sync(&mut request);
        self.exchange(&request).await
    }

    async fn exchange(&self, request: &[u8]) -> Result<Reply, Failure> {
        let mut place = self.socket.lock().await;
        let mut socket = place.take().ok_or(io::Error::from(io::ErrorKind::NotConnected))?;
        socket.write_all(request).await?;
        // Taken only now, the buffer is the one that the last reply left in the processor's cache.
        socket.readable().await?;
        let (mut reply, mut whole) = (Reply(BytesMut::with_capacity(USUAL_REPLY)), 0);
        loop {
            if socket.read_buf(&mut reply.0).await? == 0 {
                reply.succeeded()?;
                return Err(io::Error::from(io::ErrorKind::UnexpectedEof).into());
            }
            let mut rest = &reply.0[whole..];
            while let Some((tag, body)) = next_message(&mut rest) {
                if tag == b'R' && body != [0; 4] {
                    return Err(Failure::Fatal(anyhow!("the lean client has no password")));
                }
                if tag == b'Z' {
                    *place = Some(socket);
                    return Ok(reply);
                }
            }
            whole = reply.0.len() - rest.len();
            reply.0.reserve(USUAL_REPLY);
        }
    }
}

/// Takes a message's tag and body, if all of it is there.
fn next_message<'a>(bytes: &mut &'a [u8]) -> Option<(u8, &'a [u8])> {
    let mut rest = *bytes;
    let (tag, length) = (rest.try_get_u8().ok()?, rest.try_get_u32().ok()?);
    let body = rest.split_off(..(length as usize).checked_sub(4)?)?;
    *bytes = rest;
    Some((tag, body))
}

impl Reply {
    fn bodies(&self, wanted: u8) -> impl Iterator<Item = &[u8]> {
        let mut rest = &self.0[..];
        let messages = std::iter::from_fn(move || next_message(&mut rest));
        messages.filter_map(move |(tag, body)| (tag == wanted).then_some(body))
    }

    fn error_field(&self, kind: u8) -> Option<&str> {
        let mut fields = self.bodies(b'E').next()?.split(|byte| *byte == 0);
        str::from_utf8(fields.find_map(|field| field.strip_prefix(&[kind]))?).ok()
    }

    /// The SQLSTATE of its error, if it has one.
    pub fn code(&self) -> Option<&str> {
        self.error_field(b'C')
    }

    pub fn succeeded(self) -> Result<Reply, Failure> {
        let Some(code) = self.code() else { return Ok(self) };
        let message = self.error_field(b'M').unwrap_or_default();
        Err(Failure::of(Some(code))(anyhow!("{code}: {message}")))
    }

    pub fn rows(&self) -> impl Iterator<Item = Row<'_>> {
        self.bodies(b'D').map(|body| Row(body.get(2..).unwrap_or_default()))
    }

    /// How many rows the command's tag says that it changed.
    pub fn changed(&self) -> Result<u64> {
        let tag = str::from_utf8(self.bodies(b'C').next().context("a reply has no tag")?)?;
        Ok(tag.trim_end_matches('\0').rsplit(' ').next().unwrap_or_default().parse()?)
    }
}

impl<'a> Iterator for Row<'a> {
    type Item = Result<&'a [u8]>;

    fn next(&mut self) -> Option<Self::Item> {
        let length = self.0.try_get_u32().ok()?;
        Some(self.0.split_off(..length as usize).context("a column is null, or cut short"))
    }
}

#[cfg(test)]
mod tests;
