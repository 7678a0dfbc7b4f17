//! Connections to a cluster in memory that speak the protocol, pipelines included.

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tributary_node::Node;

pub use crate::common::start;

/// Rows, each with its fields between bars, or else an SQLSTATE and a message.
pub type Answer = Result<Vec<String>, String>;

trait Stream: AsyncRead + AsyncWrite + Unpin {}
impl<T: AsyncRead + AsyncWrite + Unpin> Stream for T {}

/// With the key that cancels its statements, and the last tag.
pub struct Connection(Box<dyn Stream>, Vec<u8>, String);

impl Connection {
    pub async fn to(node: &Node) -> Self {
        Self::with_session(node).await.0
    }

    /// Also returns the task that serves it.
    pub async fn with_session(node: &Node) -> (Self, tributary_host::AbortHandle) {
        let (client, server) = tokio::io::duplex(1 << 16);
        let gateway = node.gateway.clone();
        let session = node.host.spawn(async move { gateway.serve(server).await });
        (Self::log_in(Box::new(client), "tributary").await, session)
    }

    pub async fn to_postgres(port: u16) -> Self {
        let stream = tokio::net::TcpStream::connect(("127.0.0.1", port)).await.unwrap();
        stream.set_nodelay(true).unwrap();
        Self::log_in(Box::new(stream), "postgres").await
    }

    async fn log_in(mut stream: Box<dyn Stream>, user: &str) -> Self {
        let body = format!("\0\x03\0\0user\0{user}\0\0");
        let length = (body.len() as u32 + 4).to_be_bytes();
        stream.write_all(&[&length, body.as_bytes()].concat()).await.unwrap();
        let mut connection = Self(stream, Vec::new(), String::new());
        connection.receive(b"Z").await.unwrap();
        connection
    }

    /// A simple query, which may have several statements.
    pub async fn query(&mut self, sql: &str) -> Answer {
        self.send(b'Q', &format!("{sql}\0")).await;
        self.receive(b"Z").await
    }

    pub async fn ok(&mut self, sql: &str) -> Vec<String> {
        self.query(sql).await.unwrap_or_else(|error| panic!("{sql}: {error}"))
    }

    /// The tag of a simple query.
    pub async fn tag(&mut self, sql: &str) -> Result<String, String> {
        self.query(sql).await.map(|_| std::mem::take(&mut self.2))
    }

    /// A `COPY … FROM STDIN`, with its data.
    pub async fn copy(&mut self, sql: &str, data: &str) -> Answer {
        self.send(b'Q', &format!("{sql}\0")).await;
        self.receive(b"GZ").await?;
        self.send(b'd', data).await;
        self.send(b'c', "").await;
        self.receive(b"Z").await
    }

    /// One statement of a pipeline, which goes on until [`Connection::sync`].
    pub async fn pipe(&mut self, sql: &str) -> Answer {
        self.send(b'P', &format!("\0{sql}\0\0\0")).await;
        for (kind, zeros) in [(b'B', 8), (b'E', 5), (b'H', 0)] {
            self.send(kind, &"\0".repeat(zeros)).await;
        }
        self.receive(b"CE").await
    }

    /// One statement and its `Sync`, sent together.
    pub async fn run_unnamed(&mut self, sql: &str) -> Answer {
        self.queue_unnamed(sql).await;
        self.sync().await
    }

    /// One statement of a pipeline, whose answer is not asked for before [`Connection::sync`].
    pub async fn queue_unnamed(&mut self, sql: &str) {
        self.send(b'P', &format!("\0{sql}\0\0\0")).await;
        self.queue_named("").await;
    }

    /// The same for one that has been prepared.
    pub async fn queue_named(&mut self, name: &str) {
        self.send(b'B', &format!("\0{name}{}", "\0".repeat(7))).await;
        self.send(b'E', &"\0".repeat(5)).await;
    }

    pub async fn sync(&mut self) -> Answer {
        self.send(b'S', "").await;
        self.receive(b"Z").await
    }

    /// Cancels whatever it is running on `node` by the time that this is awaited.
    pub fn cancellation(&self, node: &Node) -> impl Future<Output = ()> + use<> {
        let length = (self.1.len() as u32 + 8).to_be_bytes();
        let request = [&length[..], &80_877_102_u32.to_be_bytes(), &self.1].concat();
        let (gateway, host) = (node.gateway.clone(), node.host.clone());
        async move {
            let (mut client, server) = tokio::io::duplex(1 << 10);
            client.write_all(&request).await.unwrap();
            host.run(async move { gateway.serve(server).await }).await;
        }
    }

    /// The error with which the server ends the connection.
    pub async fn farewell(&mut self) -> String {
        self.receive(b"E").await.unwrap_err()
    }

    pub async fn send(&mut self, kind: u8, body: &str) {
        let length = (body.len() as u32 + 4).to_be_bytes();
        self.send_bytes(&[&[kind][..], &length, body.as_bytes()].concat()).await;
    }

    pub async fn send_bytes(&mut self, bytes: &[u8]) {
        self.0.write_all(bytes).await.unwrap();
    }

    pub async fn receive(&mut self, until: &[u8]) -> Answer {
        let (mut rows, mut error) = (Vec::new(), None);
        loop {
            let kind = self.0.read_u8().await.unwrap();
            let mut body = vec![0; self.0.read_u32().await.unwrap() as usize - 4];
            self.0.read_exact(&mut body).await.unwrap();
            match kind {
                b'D' => rows.push(fields(&body[2..]).join("|")),
                b'C' => self.2 = String::from_utf8_lossy(&body[..body.len() - 1]).into_owned(),
                b'K' => self.1 = body,
                b'E' => {
                    let text = String::from_utf8_lossy(&body).into_owned();
                    let part = |tag| text.split('\0').find_map(|it| it.strip_prefix(tag)).unwrap();
                    error = Some(format!("{} {}", part('C'), part('M')));
                }
                _ => {}
            }
            if until.contains(&kind) {
                return error.map_or(Ok(rows), Err);
            }
        }
    }
}

fn fields(mut body: &[u8]) -> Vec<String> {
    let mut fields = Vec::new();
    while let Some((length, rest)) = body.split_first_chunk() {
        let (field, rest) = rest.split_at(i32::from_be_bytes(*length).max(0) as usize);
        fields.push(String::from_utf8_lossy(field).into_owned());
        body = rest;
    }
    fields
}
