//! Encodes what the server sends, into the buffer that is written to the client.

use bytes::{BufMut, BytesMut};
use tributary_schema::Field;
use tributary_value::wire::{self, Format};
use tributary_value::{Row, SqlError, SqlResult, SqlState, Type, panics};

use super::Style;
use super::frontend::Body;

/// The messages that have no body.
#[derive(Clone, Copy)]
#[repr(u8)]
pub enum Signal {
    ParseComplete = b'1',
    BindComplete = b'2',
    CloseComplete = b'3',
    NoData = b'n',
    PortalSuspended = b's',
    CopyDone = b'c',
}

/// What `CommandComplete` says. Without a name, it is the response to an empty query.
#[derive(Clone, Copy)]
pub struct Tag {
    pub name: &'static str,
    pub rows: Option<u64>,
}

impl Tag {
    pub fn plain(name: &'static str) -> Tag {
        Tag { name, rows: None }
    }

    pub fn counted(name: &'static str, rows: u64) -> Tag {
        Tag { name, rows: Some(rows) }
    }
}

/// The columns of a result, and the message that describes them, encoded once.
#[derive(Clone)]
pub struct RowDescription {
    fields: Vec<Field>,
    message: Vec<u8>,
    /// Where in the message each column's format goes.
    format_offsets: Vec<usize>,
}

impl RowDescription {
    pub fn new(fields: Vec<Field>) -> RowDescription {
        let (mut out, mut format_offsets) = (Output::default(), Vec::new());
        out.message(b'T', |body| {
            body.put_u16(fields.len() as u16);
            for field in &fields {
                put_string(body, &field.name);
                body.put_bytes(0, 6);
                body.put_u32(field.ty.oid());
                body.put_i16(field.ty.size());
                body.put_i32(field.modifier);
                body.put_u16(0);
                format_offsets.push(body.len() - 1);
            }
        });
        RowDescription { fields, message: out.0.to_vec(), format_offsets }
    }

    pub fn fields(&self) -> &[Field] {
        &self.fields
    }
}

/// Whole messages. Wherever formats are given, those left out are text.
#[derive(Default)]
pub struct Output(pub BytesMut);

/// A NUL inside would end the string early and leave the client out of step.
pub fn put_string(body: &mut BytesMut, text: &str) {
    body.extend(text.bytes().filter(|byte| *byte != 0));
    body.put_u8(0);
}

impl Output {
    pub fn message(&mut self, tag: u8, write_body: impl FnOnce(&mut BytesMut)) {
        let start = self.0.len() + 1;
        self.0.extend_from_slice(&[tag, 0, 0, 0, 0]);
        write_body(&mut self.0);
        let length = (self.0.len() - start) as u32;
        self.0[start..start + 4].copy_from_slice(&length.to_be_bytes());
    }

    /// Forgets all from `start` on, and frees its memory if that was much.
    pub fn take_back(&mut self, start: usize) {
        self.0.truncate(start);
        if self.0.capacity() > 2 * start + super::LARGE_MESSAGE_BYTES {
            self.0 = BytesMut::from(&self.0[..]);
        }
    }

    pub fn signal(&mut self, signal: Signal) {
        self.0.extend_from_slice(&[signal as u8, 0, 0, 0, 4]);
    }

    pub fn ready(&mut self, status: u8) {
        self.0.extend_from_slice(&[b'Z', 0, 0, 0, 5, status]);
    }

    pub fn complete(&mut self, tag: Tag) {
        if tag.name.is_empty() {
            return self.message(b'I', |_| {});
        }
        self.message(b'C', |body| {
            body.extend_from_slice(tag.name.as_bytes());
            if let Some(rows) = tag.rows {
                body.put_u8(b' ');
                body.extend_from_slice(itoa::Buffer::new().format(rows).as_bytes());
            }
            body.put_u8(0);
        });
    }

    pub fn describe(&mut self, description: Option<&RowDescription>, formats: &[Format]) {
        let Some(description) = description else { return self.signal(Signal::NoData) };
        let start = self.0.len();
        self.0.extend_from_slice(&description.message);
        for (offset, format) in description.format_offsets.iter().zip(formats) {
            self.0[start + offset] = u8::from(*format == Format::Binary);
        }
    }

    pub fn describe_params(&mut self, params: &[Type]) {
        self.message(b't', |body| {
            body.put_u16(params.len() as u16);
            params.iter().for_each(|ty| body.put_u32(ty.oid()));
        });
    }

    pub fn rows(&mut self, rows: &[Row], fields: &[Field], formats: &[Format]) -> SqlResult<()> {
        self.encode(|out| {
            for row in rows {
                let columns = row.iter().zip(fields).enumerate().map(|(i, (value, field))| {
                    (value, field.ty, formats.get(i).copied().unwrap_or_default())
                });
                wire::write_data_row(&mut out.0, columns);
            }
        })
    }

    /// Appends whole messages. It fails only for a [contained panic](panics), and then appends none.
    pub fn encode(&mut self, append: impl FnOnce(&mut Self)) -> SqlResult<()> {
        let start = self.0.len();
        let appended = panics::contain(|| {
            append(self);
            Ok(())
        });
        appended.inspect_err(|_| self.0.truncate(start))
    }

    /// Rewrites the text of times in a session's `style`, in the rows from `start` on.
    #[inline]
    pub fn localize(
        &mut self,
        start: usize,
        fields: &[Field],
        formats: &[Format],
        style: &Style,
    ) -> SqlResult<()> {
        if style.is_default() {
            return Ok(());
        }
        let is_local =
            |i: usize| style.changes(fields[i].ty) && formats.get(i) != Some(&Format::Binary);
        if !(0..fields.len()).any(is_local) {
            return Ok(());
        }
        let rows = self.0[start..].to_vec();
        self.0.truncate(start);
        self.encode(|out| {
            messages(&rows)
                .for_each(|row| out.local_row(Body(&row[7..]), fields, &is_local, style));
        })
    }

    #[inline(never)]
    fn local_row(
        &mut self,
        mut row: Body,
        fields: &[Field],
        is_local: &dyn Fn(usize) -> bool,
        style: &Style,
    ) {
        self.message(b'D', |out| {
            out.put_u16(fields.len() as u16);
            for (i, field) in fields.iter().enumerate() {
                let length = 4 + Body(row.0).int().expect("we wrote this row").max(0) as usize;
                let written = row.0.split_off(..length).expect("we wrote this row");
                // An older version could store a time that is past the last, and so cannot be read.
                // It is left in UTC, which its text says.
                match is_local(i).then(|| Body(written).value(field.ty, Format::Text)) {
                    Some(Ok(value)) => {
                        wire::write_field(out, &style.print(&value), field.ty, Format::Text);
                    }
                    Some(Err(_)) | None => out.put_slice(written),
                }
            }
        });
    }

    /// `CopyInResponse` or `CopyOutResponse`.
    pub fn start_copy(&mut self, tag: u8, columns: usize, binary: bool) {
        self.message(tag, |body| {
            body.put_u8(binary.into());
            body.put_u16(columns as u16);
            (0..columns).for_each(|_| body.put_u16(binary.into()));
        });
    }

    pub fn parameter_status(&mut self, name: &str, value: &str) {
        self.message(b'S', |body| [name, value].iter().for_each(|text| put_string(body, text)));
    }

    pub fn error(&mut self, error: &SqlError) {
        self.diagnostic(b'E', "ERROR", error);
    }

    pub fn fatal(&mut self, error: &SqlError) {
        self.diagnostic(b'E', "FATAL", error);
    }

    pub fn warning(&mut self, state: SqlState, message: &str) {
        self.diagnostic(b'N', "WARNING", &SqlError::new(state, message));
    }

    pub fn notice(&mut self, message: &str) {
        self.diagnostic(b'N', "NOTICE", &SqlError::new(SqlState(*b"00000"), message));
    }

    fn diagnostic(&mut self, tag: u8, severity: &str, error: &SqlError) {
        let subject = error.subject.as_deref();
        let position = error.position.map(|position| position.to_string());
        let fields = [
            (b'S', Some(severity)),
            (b'V', Some(severity)),
            (b'C', Some(error.state.as_str())),
            (b'M', Some(&error.message)),
            (b'D', error.detail.as_deref()),
            (b'H', error.hint.as_deref()),
            (b'P', position.as_deref()),
            (b's', subject.and(Some("public"))),
            (b't', subject.map(|it| &*it.table)),
            (b'c', subject.and_then(|it| it.column.as_deref())),
            (b'n', subject.and_then(|it| it.constraint.as_deref())),
        ];
        self.message(tag, |body| {
            for (code, text) in fields.into_iter().filter_map(|(code, text)| Some((code, text?))) {
                body.put_u8(code);
                put_string(body, text);
            }
            body.put_u8(0);
        });
    }
}

/// Splits what an [`Output`] holds into its messages, headers included.
pub fn messages(mut bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let [_, length @ ..] = bytes.first_chunk::<5>()?;
        bytes.split_off(..1 + u32::from_be_bytes(*length) as usize)
    })
}

#[cfg(test)]
mod tests {
    use tributary_value::Value;

    use super::*;

    #[test]
    fn a_stored_time_that_is_past_the_last_is_sent_in_utc() {
        let past_the_last = Value::Timestamp(9_223_371_331_200_000_000);
        let fields = [Field { name: "at".into(), ty: Type::Timestamptz, modifier: 0 }];
        let mut out = Output::default();
        out.rows(&[vec![past_the_last], vec![Value::Timestamp(0)]], &fields, &[]).unwrap();
        out.localize(
            0,
            &fields,
            &[],
            &Style {
                zone: Some(tributary_value::Zone::named("Europe/Berlin").unwrap()),
                ..Style::default()
            },
        )
        .unwrap();
        let texts: Vec<_> =
            messages(&out.0).map(|row| String::from_utf8_lossy(&row[11..])).collect();
        assert_eq!(texts, ["294277-01-01 00:00:00+00", "2000-01-01 01:00:00+01"]);
    }
}
