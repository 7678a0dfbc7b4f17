//! `COPY … TO STDOUT`: rows in the text, CSV or binary format.

use tokio::sync::mpsc;
use tributary_schema::{CopyFormat, CopyOptions, Field};
use tributary_value::wire::{self, Format};
use tributary_value::{Row, SqlError, SqlResult, Value};

use super::split::SIGNATURE;

/// Where a query's rows go as they are made. It waits there for a slow client.
pub struct Outlet(mpsc::Sender<Vec<Row>>);

impl Outlet {
    /// Also the other end, which holds one batch at most.
    pub fn new() -> (Self, mpsc::Receiver<Vec<Row>>) {
        let (sender, receiver) = mpsc::channel(1);
        (Self(sender), receiver)
    }

    pub(crate) async fn send(&self, rows: Vec<Row>) -> SqlResult<()> {
        self.0.send(rows).await.map_err(|_| SqlError::refused("nobody is reading the rows"))
    }
}

/// Makes the bodies of the `CopyData` messages of one `COPY … TO STDOUT`.
pub struct CopyOut<'a> {
    fields: &'a [Field],
    options: &'a CopyOptions,
    /// The start of the next message.
    out: Vec<u8>,
}

impl<'a> CopyOut<'a> {
    /// Sends the header, if the format has one.
    pub fn start(fields: &'a [Field], options: &'a CopyOptions, send: impl FnOnce(&[u8])) -> Self {
        let mut out = Vec::new();
        if options.format == CopyFormat::Binary {
            // Drivers expect the header to share a message with what follows it.
            out.extend_from_slice(SIGNATURE);
            out.extend_from_slice(&[0; 8]);
        } else if options.header {
            write_line(&mut out, fields.iter().map(|field| Some(field.name.clone())), options);
            send(&std::mem::take(&mut out));
        }
        Self { fields, options, out }
    }

    /// Sends one row, in one piece.
    pub fn row(&mut self, row: &[Value], send: impl FnOnce(&[u8])) {
        if self.options.format == CopyFormat::Binary {
            write_tuple(&mut self.out, row, self.fields);
        } else {
            let texts = row.iter().zip(self.fields).map(|(value, it)| wire::to_text(value, it.ty));
            write_line(&mut self.out, texts, self.options);
        }
        send(&self.out);
        self.out.clear();
    }

    /// Sends the trailer, if the format has one.
    pub fn finish(mut self, send: impl FnOnce(&[u8])) {
        if self.options.format == CopyFormat::Binary {
            self.out.extend_from_slice(&[0xff, 0xff]);
            send(&self.out);
        }
    }
}

fn write_tuple(out: &mut Vec<u8>, row: &[Value], fields: &[Field]) {
    out.extend_from_slice(&(fields.len() as u16).to_be_bytes());
    for (value, field) in row.iter().zip(fields) {
        wire::write_field(out, value, field.ty, Format::Binary);
    }
}

fn write_line(
    out: &mut Vec<u8>,
    texts: impl Iterator<Item = Option<String>>,
    options: &CopyOptions,
) {
    for (at, text) in texts.enumerate() {
        out.extend((at > 0).then_some(options.delimiter));
        match text {
            None => out.extend_from_slice(options.null.as_bytes()),
            Some(text) if options.format == CopyFormat::Csv => write_csv(out, &text, options),
            Some(text) => write_text(out, &text, options.delimiter),
        }
    }
    out.push(b'\n');
}

fn write_text(out: &mut Vec<u8>, text: &str, delimiter: u8) {
    for byte in text.bytes() {
        match byte {
            8..=13 => out.extend([b'\\', b"btnvfr"[usize::from(byte - 8)]]),
            _ if byte == b'\\' || byte == delimiter => out.extend([b'\\', byte]),
            _ => out.push(byte),
        }
    }
}

fn write_csv(out: &mut Vec<u8>, text: &str, options: &CopyOptions) {
    let &CopyOptions { delimiter, quote, escape, .. } = options;
    let special = |byte| [delimiter, quote, b'\n', b'\r'].contains(&byte);
    if text != options.null && text != "\\." && !text.bytes().any(special) {
        return out.extend_from_slice(text.as_bytes());
    }
    out.push(quote);
    for byte in text.bytes() {
        out.extend((byte == quote || byte == escape).then_some(escape));
        out.push(byte);
    }
    out.push(quote);
}
