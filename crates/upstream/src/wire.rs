//! A socket to PostgreSQL, and the framing of its messages.

use std::fmt::Display;
use std::os::fd::AsFd;
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpStream, UnixStream};
use tokio::time::timeout;
use tokio_rustls::client::TlsStream;
use tributary_host::workers::Socket;
use tributary_schema::{Server, Tls};
use tributary_security::Trust;
use tributary_value::{SqlError, SqlResult, SqlState};

const CONNECT_PATIENCE: Duration = Duration::from_secs(5);
const SILENCE: Duration = Duration::from_secs(5);
const KEEPALIVE: Duration = Duration::from_secs(2);
const READ_BYTES: usize = 16 << 10;
const SSL_REQUEST: [u8; 8] = [0, 0, 0, 8, 0x04, 0xd2, 0x16, 0x2f];

/// The first settings of every startup packet, so that PostgreSQL probes a silent connection too.
/// It never hears that we gave one up while it was out of reach. By default it would keep that
/// session's transaction for two hours, with its locks, and no table could be copied meanwhile.
pub const KEEPALIVE_SETTINGS: &[u8] =
    b"tcp_keepalives_idle\x005\0tcp_keepalives_interval\x001\0tcp_keepalives_count\x0010\0";

pub trait Stream: AsyncRead + AsyncWrite + Send + Sync + Unpin {
    /// Sets whether the connection fails when the server's machine acknowledges nothing for a few
    /// seconds, as it does at first. TCP would go on trying for a quarter of an hour. It must be off
    /// while much has been sent, since Linux also counts the time for which a busy server reads nothing.
    fn mind_silence(&self, _minds: bool) {}
}

fn mind_silence(socket: &impl AsFd, minds: bool) {
    _ = SockRef::from(socket).set_tcp_user_timeout(minds.then_some(SILENCE));
}

impl Stream for UnixStream {}

impl Stream for TcpStream {
    fn mind_silence(&self, minds: bool) {
        mind_silence(self, minds);
    }
}

impl Stream for Socket {
    fn mind_silence(&self, minds: bool) {
        mind_silence(self, minds);
    }
}

impl Stream for TlsStream<Box<dyn Stream>> {
    fn mind_silence(&self, minds: bool) {
        self.get_ref().0.mind_silence(minds);
    }
}

pub struct Wire {
    pub stream: Box<dyn Stream>,
    /// What has been read and not yet taken.
    pub input: BytesMut,
    /// If it is encrypted: the server's. If logins are to be bound, it has proved to have the key.
    pub certificate: Option<Vec<u8>>,
}

pub struct Message {
    pub tag: u8,
    pub body: Bytes,
}

pub(crate) fn lost(cause: impl Display) -> SqlError {
    SqlError::new(SqlState::CONNECTION_FAILURE, format!("cannot reach PostgreSQL: {cause}"))
}

pub(crate) fn garbled(what: &str) -> SqlError {
    SqlError::new(SqlState::PROTOCOL_VIOLATION, format!("PostgreSQL sent an unexpected {what}"))
}

impl Wire {
    /// Connects, and starts TLS if the server's settings call for it.
    pub async fn open(server: &Server) -> SqlResult<Wire> {
        timeout(CONNECT_PATIENCE, Wire::dial(server)).await.map_err(|_| lost("it is silent"))?
    }

    async fn dial(Server { host, port, tls, is_bound, .. }: &Server) -> SqlResult<Wire> {
        let wire = |stream, certificate| Wire { stream, input: BytesMut::new(), certificate };
        if host.starts_with('/') {
            let stream = UnixStream::connect(socket_path(host, *port)).await;
            return Ok(wire(Box::new(stream.map_err(lost)?), None));
        }
        let mut stream = tcp(host, *port).await.map_err(lost)?;
        if *tls == Tls::Disable {
            return Ok(wire(stream, None));
        }
        stream.write_all(&SSL_REQUEST).await.map_err(lost)?;
        match (stream.read_u8().await.map_err(lost)?, tls) {
            (b'S', _) => {
                let trust = match tls {
                    Tls::Verify(pem) => Trust::Host(pem),
                    Tls::VerifySystem => Trust::System,
                    Tls::VerifyCa(pem) => Trust::Authority(pem),
                    _ if *is_bound => Trust::KeyHolder,
                    _ => Trust::Anyone,
                };
                let stream = tributary_security::encrypt_to(stream, host, trust).await;
                let stream = stream.map_err(lost)?;
                let shown = stream.get_ref().1.peer_certificates().and_then(<[_]>::first);
                let certificate = shown.ok_or_else(|| lost("it has no certificate"))?.to_vec();
                Ok(wire(Box::new(stream), Some(certificate)))
            }
            (b'N', Tls::Prefer) => Ok(wire(stream, None)),
            _ => Err(lost("it does not offer TLS")),
        }
    }

    pub async fn send(&mut self, bytes: &[u8]) -> SqlResult<()> {
        self.stream.write_all(bytes).await.map_err(lost)?;
        self.stream.flush().await.map_err(lost)
    }

    /// May be dropped at any point, and called again.
    pub async fn receive(&mut self) -> SqlResult<Message> {
        loop {
            if let Some(&[tag, a, b, c, d]) = self.input.first_chunk() {
                let length = u32::from_be_bytes([a, b, c, d]) as usize;
                let length = length.checked_sub(4).ok_or_else(|| garbled("length"))?;
                if self.input.len() >= 5 + length {
                    self.input.advance(5);
                    return Ok(Message { tag, body: self.input.split_to(length).freeze() });
                }
            }
            self.fill().await?;
        }
    }

    /// Waits for more input. May be dropped at any point.
    pub(crate) async fn fill(&mut self) -> SqlResult<()> {
        self.input.reserve(READ_BYTES);
        match self.stream.read_buf(&mut self.input).await.map_err(lost)? {
            0 => Err(lost("it closed the connection")),
            _ => Ok(()),
        }
    }
}

/// Whether the server's machine takes a connection, which it does however busy the server is.
pub async fn is_listening(Server { host, port, .. }: &Server) -> bool {
    match host.starts_with('/') {
        true => UnixStream::connect(socket_path(host, *port)).await.is_ok(),
        false => TcpStream::connect((&**host, *port)).await.is_ok(),
    }
}

fn socket_path(directory: &str, port: u16) -> String {
    format!("{directory}/.s.PGSQL.{port}")
}

/// On a worker, the socket is watched by the same thread as the client's that it serves.
async fn tcp(host: &str, port: u16) -> std::io::Result<Box<dyn Stream>> {
    let stream = TcpStream::connect((host, port)).await?;
    stream.set_nodelay(true)?;
    let keepalive = TcpKeepalive::new().with_time(KEEPALIVE).with_interval(KEEPALIVE / 2);
    SockRef::from(&stream).set_tcp_keepalive(&keepalive)?;
    stream.mind_silence(true);
    Ok(if Socket::can_adopt() { Box::new(Socket::adopt(stream)?) } else { Box::new(stream) })
}

/// Appends a message whose body is `parts`, one after another.
pub fn put_message(out: &mut BytesMut, tag: u8, parts: &[&[u8]]) {
    out.put_u8(tag);
    out.put_u32(4 + parts.iter().map(|part| part.len()).sum::<usize>() as u32);
    parts.iter().for_each(|part| out.put_slice(part));
}

impl Message {
    /// For an `ErrorResponse`.
    pub fn error(&self) -> SqlError {
        let mut error = SqlError::internal("");
        for field in self.body.split(|byte| *byte == 0) {
            let Some((code, value)) = field.split_first() else { break };
            let text = String::from_utf8_lossy(value).into_owned();
            match code {
                b'C' => error.state = value.try_into().map_or(error.state, SqlState),
                b'M' => error.message = text,
                b'D' => error.detail = Some(text),
                b'H' => error.hint = Some(text.into()),
                _ => {}
            }
        }
        error
    }

    /// For a `RowDescription`: the names of the columns, and the oids of their types.
    pub fn columns(&self) -> SqlResult<Vec<(String, u32)>> {
        let mut body = Reader(self.body.clone());
        let field = |body: &mut Reader| {
            let (name, _origin, ty) = (body.string()?, body.take(6)?, body.u32()?);
            body.take(8).map(|_| (name, ty))
        };
        (0..body.u16()?).map(|_| field(&mut body)).collect()
    }

    /// For a `DataRow` in the text format.
    pub fn row(&self) -> SqlResult<Vec<Option<String>>> {
        let mut body = Reader(self.body.clone());
        let field = |body: &mut Reader| match body.u32()? {
            u32::MAX => Ok(None),
            length => Ok(Some(String::from_utf8_lossy(&body.take(length as usize)?).into_owned())),
        };
        (0..body.u16()?).map(|_| field(&mut body)).collect()
    }
}

/// What is left of a message's body.
pub struct Reader(pub Bytes);

impl Reader {
    pub fn take(&mut self, length: usize) -> SqlResult<Bytes> {
        if length > self.0.len() {
            return Err(garbled("end of a message"));
        }
        Ok(self.0.split_to(length))
    }

    pub fn u8(&mut self) -> SqlResult<u8> {
        self.0.try_get_u8().map_err(|_| garbled("end of a message"))
    }

    pub fn u16(&mut self) -> SqlResult<u16> {
        self.0.try_get_u16().map_err(|_| garbled("end of a message"))
    }

    pub fn u32(&mut self) -> SqlResult<u32> {
        self.0.try_get_u32().map_err(|_| garbled("end of a message"))
    }

    pub fn u64(&mut self) -> SqlResult<u64> {
        self.0.try_get_u64().map_err(|_| garbled("end of a message"))
    }

    pub fn string(&mut self) -> SqlResult<String> {
        let length = self.0.iter().position(|byte| *byte == 0).unwrap_or(self.0.len());
        Ok(String::from_utf8_lossy(&self.take(length + 1)?[..length]).into_owned())
    }
}
