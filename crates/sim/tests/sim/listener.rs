//! A client that speaks the protocol, and so can be sent notifications.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex};
use tokio::time::{Instant, timeout_at};
use tributary_sim::Fleet;

#[derive(Debug)]
pub struct Notification {
    pub channel: String,
    /// As JSON.
    pub key: String,
    pub token: String,
}

/// An error is its SQLSTATE, which is `08006` if the connection just ended.
pub type Outcome<T> = Result<T, String>;

pub struct Listener {
    stream: DuplexStream,
    input: Vec<u8>,
    heard: VecDeque<Notification>,
}

impl Listener {
    pub async fn open(fleet: &Fleet, node: usize) -> Outcome<Listener> {
        let (node, (mut stream, theirs)) = (fleet.node(node).ok_or("08006")?, duplex(4096));
        node.host.clone().spawn(async move { node.gateway.serve(theirs).await });
        _ = stream.write_all(b"\0\0\0\x18\0\x03\0\0user\0tributary\0\0").await;
        let mut listener = Listener { stream, input: Vec::new(), heard: VecDeque::new() };
        listener.reply().await.map(|_| listener)
    }

    /// Returns the rows, with spaces between them and commas between their values.
    pub async fn run(&mut self, sql: &str) -> Outcome<String> {
        let query = [b"Q", &(sql.len() as u32 + 5).to_be_bytes()[..], sql.as_bytes(), b"\0"];
        _ = self.stream.write_all(&query.concat()).await;
        self.reply().await
    }

    /// The next notification, if one comes in time.
    pub async fn next(&mut self, patience: Duration) -> Outcome<Option<Notification>> {
        let deadline = Instant::now() + patience;
        while self.heard.is_empty()
            && let Ok(message) = timeout_at(deadline, self.receive()).await
        {
            if let (b'E', body) = message? {
                return Err(state_of(&body));
            }
        }
        Ok(self.heard.pop_front())
    }

    async fn reply(&mut self) -> Outcome<String> {
        let (mut rows, mut error) = (Vec::new(), None);
        loop {
            match self.receive().await.map_err(|lost| error.clone().unwrap_or(lost))? {
                (b'D', body) => rows.push(values_of(&body[2..]).join(",")),
                (b'E', body) => error = Some(state_of(&body)),
                (b'Z', _) => return error.map_or(Ok(rows.join(" ")), Err),
                _ => {}
            }
        }
    }

    /// It may be dropped at any point.
    async fn receive(&mut self) -> Outcome<(u8, Vec<u8>)> {
        let size =
            |input: &[u8]| Some(1 + u32::from_be_bytes(*input.get(1..)?.first_chunk()?) as usize);
        while size(&self.input).is_none_or(|size| size > self.input.len()) {
            self.stream.read_buf(&mut self.input).await.ok().filter(|it| *it > 0).ok_or("08006")?;
        }
        let message = Vec::from_iter(self.input.drain(..size(&self.input).unwrap()));
        if message[0] == b'A' {
            let (channel, payload) =
                str::from_utf8(&message[9..]).unwrap().split_once('\0').unwrap();
            let fields = payload.strip_prefix("{\"key\": ").and_then(|it| it.strip_suffix("\"}\0"));
            let (key, token) = fields.unwrap().rsplit_once(", \"token\": \"").unwrap();
            let [channel, key, token] = [channel, key, token].map(String::from);
            self.heard.push_back(Notification { channel, key, token });
        }
        Ok((message[0], message[5..].to_vec()))
    }
}

fn state_of(error: &[u8]) -> String {
    let state = error.split(|byte| *byte == 0).find_map(|field| field.strip_prefix(b"C"));
    String::from_utf8_lossy(state.unwrap()).into()
}

fn values_of(mut row: &[u8]) -> Vec<String> {
    let mut values = Vec::new();
    while let Some((length, rest)) = row.split_first_chunk() {
        let value;
        (value, row) = rest.split_at(i32::from_be_bytes(*length).max(0) as usize);
        values.push(String::from_utf8_lossy(value).into());
    }
    values
}
