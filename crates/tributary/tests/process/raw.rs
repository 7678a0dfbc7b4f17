//! A client that sends exactly the bytes that it is told to.

use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::time::Duration;

pub struct Raw {
    pub stream: TcpStream,
}

pub fn message(tag: u8, body: &[u8]) -> Vec<u8> {
    [&[tag][..], &(body.len() as u32 + 4).to_be_bytes(), body].concat()
}

/// One message from a line of a conversation: a name, then arguments that are separated by `|`.
pub fn encode(line: &str) -> Vec<u8> {
    let (name, rest) = line.split_once(' ').unwrap_or((line, ""));
    let args: Vec<_> = rest.split('|').map(str::trim).collect();
    let string = |i: usize| [args.get(i).unwrap_or(&"").as_bytes(), &[0]].concat();
    let list = |i: usize, item: fn(&str) -> Vec<u8>| {
        let items: Vec<_> = args.get(i).unwrap_or(&"").split_whitespace().map(item).collect();
        [(items.len() as u16).to_be_bytes().to_vec(), items.concat()].concat()
    };
    let int = |text: &str| text.parse::<u32>().unwrap().to_be_bytes().to_vec();
    let short = |text: &str| text.parse::<u16>().unwrap().to_be_bytes().to_vec();
    let param = |text: &str| match text {
        "NULL" => vec![0xff; 4],
        _ => [&(text.len() as u32).to_be_bytes(), text.as_bytes()].concat(),
    };
    match name {
        "Query" => message(b'Q', &[rest.as_bytes(), &[0]].concat()),
        "Parse" => message(b'P', &[string(0), string(1), list(2, int)].concat()),
        "Bind" => message(
            b'B',
            &[string(0), string(1), vec![0, 0], list(2, param), list(3, short)].concat(),
        ),
        "Describe" => message(b'D', &[args[0].as_bytes(), &string(1)].concat()),
        "Close" => message(b'C', &[args[0].as_bytes(), &string(1)].concat()),
        "Execute" => message(b'E', &[string(0), int(args.get(1).unwrap_or(&"0"))].concat()),
        "Run" => [format!("Parse | {rest}"), "Bind".into(), "Execute".into()]
            .map(|line| encode(&line))
            .concat(),
        "Sync" => message(b'S', &[]),
        "Flush" => message(b'H', &[]),
        "CopyData" => message(b'd', rest.replace("\\t", "\t").replace("\\n", "\n").as_bytes()),
        "CopyDone" => message(b'c', &[]),
        "CopyFail" => message(b'f', &string(0)),
        _ => panic!("no such message: {line}"),
    }
}

/// Leaves out what servers may differ in: the wording of errors, what a notice says, and the ids of tables.
fn summarise(tag: u8, body: &[u8]) -> String {
    let mut body = body.to_vec();
    match tag {
        b'N' if body.starts_with(b"SNOTICE") => body.clear(),
        b'E' | b'N' => {
            let kept =
                body.split(|byte| *byte == 0).filter(|field| matches!(field, [b'V' | b'C', ..]));
            body = kept.map(|field| &field[1..]).collect::<Vec<_>>().join(&b' ');
        }
        b'T' => {
            let mut at = 2;
            while let Some(name) = body[at..].iter().position(|byte| *byte == 0) {
                body[at + name..][..7].fill(0);
                at += name + 19;
            }
        }
        _ => {}
    }
    format!("{} {}", tag as char, body.escape_ascii()).replace("\\x00", ".")
}

impl Raw {
    /// Connects, and sends nothing.
    pub fn open(port: u16) -> Raw {
        let stream = TcpStream::connect(("127.0.0.1", port)).unwrap();
        stream.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
        stream.set_nodelay(true).unwrap();
        Raw { stream }
    }

    pub fn start(port: u16, user: &str) -> Raw {
        let mut raw = Raw::open(port);
        raw.send(&message(0, format!("\0\x03\0\0user\0{user}\0\0").as_bytes())[1..]);
        assert_eq!(raw.read_through("Z").last().unwrap(), "Z I");
        raw
    }

    /// The server may have hung up, which the next read shows.
    pub fn send(&mut self, bytes: &[u8]) {
        _ = self.stream.write_all(bytes);
    }

    fn read(&mut self) -> io::Result<String> {
        self.read_whole().map(|(tag, body)| summarise(tag, &body))
    }

    /// A message's tag and its body, as they were sent.
    pub fn read_whole(&mut self) -> io::Result<(u8, Vec<u8>)> {
        let mut header = [0; 5];
        self.stream.read_exact(&mut header)?;
        let [tag, length @ ..] = header;
        let mut body = vec![0; u32::from_be_bytes(length) as usize - 4];
        self.stream.read_exact(&mut body)?;
        Ok((tag, body))
    }

    /// Reads up to a message with this tag, or to the end of the connection.
    pub fn read_through(&mut self, tag: &str) -> Vec<String> {
        let mut replies = Vec::new();
        loop {
            match self.read() {
                Ok(reply) => replies.push(reply),
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    panic!("stuck after {replies:?}")
                }
                Err(_) => return replies,
            }
            if replies[replies.len() - 1].starts_with(tag) {
                return replies;
            }
        }
    }

    pub fn query(&mut self, sql: &str) -> Vec<String> {
        self.send(&encode(&format!("Query {sql}")));
        self.read_through("Z")
    }
}
