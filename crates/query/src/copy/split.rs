//! Splits a `COPY` stream into records and fields, wherever its chunks happen to end.
//!
//! Invariant: the records do not depend on how the stream is cut into chunks, and each byte is
//! searched for a record's end only once.

use std::ops::Range;

use tributary_schema::{CopyFormat, CopyOptions};
use tributary_value::{SqlError, SqlResult, SqlState, wire};

/// What a binary stream starts with, before its flags and the length of its header extension.
pub(super) const SIGNATURE: &[u8] = b"PGCOPY\n\xff\r\n\0";
/// As much as a row may take. Without a bound, one unclosed quote would gather all the rest of the
/// input.
const MAX_RECORD_BYTES: usize = 64 << 20;

pub(super) fn malformed(message: impl Into<String>) -> SqlError {
    SqlError::new(SqlState::BAD_COPY_FILE_FORMAT, message)
}

/// One record's fields, with quotes and escapes removed.
#[derive(Default)]
pub(super) struct Record {
    bytes: Vec<u8>,
    fields: Vec<Option<Range<usize>>>,
}

impl Record {
    pub fn fields(&self) -> impl ExactSizeIterator<Item = Option<&[u8]>> {
        self.fields.iter().map(|field| field.clone().map(|range| &self.bytes[range]))
    }

    fn end_field(&mut self, start: usize, null: bool) {
        self.fields.push((!null).then_some(start..self.bytes.len()));
    }
}

pub(super) struct Splitter {
    options: CopyOptions,
    buffer: Vec<u8>,
    /// Where the next record starts.
    start: usize,
    /// How far past `start` there is known to be no end of line.
    searched: usize,
    /// Whether that point is inside quotes.
    quoted: bool,
    /// Whether lines end in a bare carriage return, rather than in a line feed with or without one.
    /// The first line decides, as in PostgreSQL.
    ends_in_return: Option<bool>,
    header_pending: bool,
    /// Whether no more chunks will come.
    closed: bool,
    /// Whether the end-of-data marker has been read. What follows it is ignored, unless the stream is binary.
    ended: bool,
    lines: u64,
}

impl Splitter {
    pub fn new(options: CopyOptions) -> Self {
        Self {
            header_pending: options.header || options.format == CopyFormat::Binary,
            options,
            buffer: Vec::new(),
            start: 0,
            searched: 0,
            quoted: false,
            ends_in_return: None,
            closed: false,
            ended: false,
            lines: 0,
        }
    }

    pub fn push(&mut self, chunk: &[u8]) {
        self.buffer.drain(..self.start);
        self.start = 0;
        self.buffer.extend_from_slice(chunk);
    }

    /// The memory that it holds.
    pub fn bytes(&self) -> usize {
        self.buffer.capacity()
    }

    pub fn close(&mut self) {
        self.closed = true;
    }

    /// The line of the record that was last returned or rejected, from 1.
    pub fn line(&self) -> u64 {
        self.lines
    }

    /// Fills `record`, or returns false if that takes more input.
    pub fn next(&mut self, record: &mut Record) -> SqlResult<bool> {
        record.bytes.clear();
        record.fields.clear();
        if self.ended {
            return self.skip_rest();
        }
        let found = match self.options.format {
            CopyFormat::Binary => self.next_tuple(record),
            CopyFormat::Text | CopyFormat::Csv => self.next_line(record),
        };
        let found = match found {
            Ok(false) if self.buffer.len() - self.start > MAX_RECORD_BYTES => Err(SqlError::new(
                SqlState::PROGRAM_LIMIT_EXCEEDED,
                "a row of COPY data is over 64 MiB",
            )),
            found => found,
        };
        self.lines += u64::from(found != Ok(false));
        found
    }

    /// After the end-of-data marker. More of a binary stream is most likely a second file's rows.
    fn skip_rest(&mut self) -> SqlResult<bool> {
        if self.options.format == CopyFormat::Binary && self.start < self.buffer.len() {
            return Err(malformed("received copy data after EOF marker"));
        }
        self.start = self.buffer.len();
        Ok(false)
    }

    fn next_line(&mut self, record: &mut Record) -> SqlResult<bool> {
        let rest = self.buffer.len() - self.start;
        let ending = match self.find_ending()? {
            Some(ending) => ending,
            None if self.closed && rest > 0 => rest..rest,
            None => return Ok(false),
        };
        let line = &self.buffer[self.start..self.start + ending.start];
        // Its fields would not show the bytes of a header, or a character that a quote has cut.
        wire::utf8(line).map_err(|error| error.with_hint("Save the file as UTF-8."))?;
        self.start += ending.end;
        self.searched = 0;
        if line == b"\\." && !(self.options.format == CopyFormat::Csv && ending.is_empty()) {
            self.ended = true;
            return Ok(false);
        }
        if std::mem::take(&mut self.header_pending) {
            self.lines += 1;
            return self.next_line(record);
        }
        match self.options.format {
            CopyFormat::Csv => split_csv(line, &self.options, record)?,
            _ => split_text(line, &self.options, record)?,
        }
        Ok(true)
    }

    /// Where the bytes that end the next line are, from its start, if they have arrived.
    fn find_ending(&mut self) -> SqlResult<Option<Range<usize>>> {
        let Some(at) = self.find_break() else { return Ok(None) };
        let (is_return, length) = match (&self.buffer[self.start + at..], self.ends_in_return) {
            ([b'\n', ..], _) => (false, 1),
            (_, Some(true)) => (true, 1),
            ([_, b'\n', ..], _) => (false, 2),
            ([_], _) => return Ok(self.closed.then_some(at..at + 1)),
            _ => (true, 1),
        };
        if *self.ends_in_return.get_or_insert(is_return) != is_return {
            return Err(stray(is_return, self.options.format));
        }
        Ok(Some(at..at + length))
    }

    /// The first carriage return or line feed that is neither quoted nor escaped.
    fn find_break(&mut self) -> Option<usize> {
        let CopyOptions { quote, escape, .. } = self.options;
        let csv = self.options.format == CopyFormat::Csv;
        let rest = &self.buffer[self.start..];
        while let Some(&byte) = rest.get(self.searched) {
            let escapes =
                if csv { self.quoted && byte == escape && escape != quote } else { byte == b'\\' };
            if escapes {
                rest.get(self.searched + 1)?;
                self.searched += 1;
            } else if csv && byte == quote {
                self.quoted = !self.quoted;
            } else if matches!(byte, b'\n' | b'\r') && !self.quoted {
                return Some(self.searched);
            }
            self.searched += 1;
        }
        None
    }

    fn next_tuple(&mut self, record: &mut Record) -> SqlResult<bool> {
        if self.header_pending {
            match header_length(&self.buffer[self.start..])? {
                Some(length) => self.start += length,
                None if self.closed => return Err(malformed("COPY file signature not recognized")),
                None => return Ok(false),
            }
            self.header_pending = false;
        }
        let rest = &self.buffer[self.start..];
        if rest.starts_with(&[0xff, 0xff]) {
            (self.ended, self.start) = (true, self.start + 2);
            return self.skip_rest();
        }
        match tuple_length(rest, &mut record.fields)? {
            Some(length) => {
                record.bytes.extend_from_slice(&rest[..length]);
                self.start += length;
                Ok(true)
            }
            None if self.closed && !rest.is_empty() => {
                Err(malformed("unexpected EOF in COPY data"))
            }
            None => Ok(false),
        }
    }
}

/// For a line break of the other kind than ends the lines.
fn stray(is_return: bool, format: CopyFormat) -> SqlError {
    let (what, escape) = if is_return { ("carriage return", "\\r") } else { ("newline", "\\n") };
    match format {
        CopyFormat::Csv => malformed(format!("unquoted {what} found in data"))
            .with_hint(format!("Use quoted CSV field to represent {what}.")),
        _ => malformed(format!("literal {what} found in data"))
            .with_hint(format!("Use \"{escape}\" to represent {what}.")),
    }
}

fn integer_at(bytes: &[u8], at: usize) -> Option<i32> {
    bytes.get(at..)?.first_chunk().map(|bytes| i32::from_be_bytes(*bytes))
}

fn header_length(bytes: &[u8]) -> SqlResult<Option<usize>> {
    let fixed = SIGNATURE.len() + 8;
    let (Some(flags), Some(extension)) =
        (integer_at(bytes, fixed - 8), integer_at(bytes, fixed - 4))
    else {
        return Ok(None);
    };
    if !bytes.starts_with(SIGNATURE) {
        return Err(malformed("COPY file signature not recognized"));
    }
    if flags >> 16 != 0 || extension < 0 {
        return Err(malformed("invalid COPY file header"));
    }
    Ok(Some(fixed + extension as usize).filter(|length| *length <= bytes.len()))
}

fn tuple_length(bytes: &[u8], fields: &mut Vec<Option<Range<usize>>>) -> SqlResult<Option<usize>> {
    let Some(count) = bytes.first_chunk().map(|count| u16::from_be_bytes(*count)) else {
        return Ok(None);
    };
    let mut at = 2;
    for _ in 0..count {
        let Some(length) = integer_at(bytes, at) else { return Ok(None) };
        at += 4;
        match length {
            -1 => fields.push(None),
            ..-1 => return Err(malformed("invalid field size")),
            _ => {
                fields.push(Some(at..at + length as usize));
                at += length as usize;
            }
        }
    }
    Ok((at <= bytes.len()).then_some(at))
}

fn split_text(line: &[u8], options: &CopyOptions, record: &mut Record) -> SqlResult<()> {
    let mut at = 0;
    loop {
        let (raw_start, start) = (at, record.bytes.len());
        loop {
            let rest = &line[at..];
            let special = rest.iter().position(|&b| b == options.delimiter || b == b'\\');
            let plain = special.unwrap_or(rest.len());
            record.bytes.extend_from_slice(&rest[..plain]);
            at += plain;
            if line.get(at) != Some(&b'\\') {
                break;
            }
            if line.get(at + 1) == Some(&b'.') {
                return Err(malformed("end-of-copy marker is not alone on its line"));
            }
            at += 1 + unescape(&line[at + 1..], &mut record.bytes);
        }
        record.end_field(start, &line[raw_start..at] == options.null.as_bytes());
        if at == line.len() {
            return Ok(());
        }
        at += 1;
    }
}

/// Decodes what follows a backslash, and returns how much of it that took.
fn unescape(rest: &[u8], out: &mut Vec<u8>) -> usize {
    let number = |digits: &[u8], radix: u32, most: usize| {
        let digits = digits.iter().take(most).map_while(|&b| char::from(b).to_digit(radix));
        digits.fold((0, 0), |(value, length), digit| (value * radix + digit, length + 1))
    };
    let (value, length) = match rest {
        [] => return 0,
        [b'0'..=b'7', ..] => number(rest, 8, 3),
        [b'x', digit, ..] if digit.is_ascii_hexdigit() => {
            let (value, length) = number(&rest[1..], 16, 2);
            (value, length + 1)
        }
        [b'b', ..] => (8, 1),
        [b't', ..] => (9, 1),
        [b'n', ..] => (10, 1),
        [b'v', ..] => (11, 1),
        [b'f', ..] => (12, 1),
        [b'r', ..] => (13, 1),
        [other, ..] => (u32::from(*other), 1),
    };
    out.push(value as u8);
    length
}

fn split_csv(line: &[u8], options: &CopyOptions, record: &mut Record) -> SqlResult<()> {
    let &CopyOptions { delimiter, quote, escape, .. } = options;
    let mut bytes = line.iter().copied().peekable();
    let (mut start, mut quoted, mut had_quotes) = (0, false, false);
    loop {
        match bytes.next() {
            None if quoted => return Err(malformed("unterminated CSV quoted field")),
            Some(byte) if quoted => {
                match bytes.next_if(|&next| byte == escape && (next == quote || next == escape)) {
                    Some(escaped) => record.bytes.push(escaped),
                    None if byte == quote => quoted = false,
                    None => record.bytes.push(byte),
                }
            }
            Some(byte) if byte == quote => (quoted, had_quotes) = (true, true),
            Some(byte) if byte != delimiter => record.bytes.push(byte),
            end => {
                let null = !had_quotes && &record.bytes[start..] == options.null.as_bytes();
                record.end_field(start, null);
                if end.is_none() {
                    return Ok(());
                }
                (start, had_quotes) = (record.bytes.len(), false);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    type Records = Vec<Vec<Option<Vec<u8>>>>;

    fn options(format: CopyFormat, escape: u8) -> CopyOptions {
        let (delimiter, null) = if format == CopyFormat::Csv { (b',', "") } else { (b'\t', "\\N") };
        CopyOptions { format, delimiter, null: null.into(), header: false, quote: b'"', escape }
    }

    fn split(options: CopyOptions, input: &[u8], chunk: usize) -> SqlResult<Records> {
        let (mut splitter, mut record) = (Splitter::new(options), Record::default());
        let mut records = Vec::new();
        for chunk in input.chunks(chunk).map(Some).chain([None]) {
            match chunk {
                Some(chunk) => splitter.push(chunk),
                None => splitter.close(),
            }
            while splitter.next(&mut record)? {
                records.push(record.fields().map(|field| field.map(<[u8]>::to_vec)).collect());
            }
        }
        Ok(records)
    }

    fn text(field: &str) -> Option<Vec<u8>> {
        Some(field.into())
    }

    #[test]
    fn text_escapes() {
        let input = b"a\\tb\t\\N\t\\\\N\r\n\\101\\x42\\xZ\\\n\t\n\\.\nignored";
        let expected = vec![vec![text("a\tb"), None, text("\\N")], vec![text("ABxZ\n"), text("")]];
        assert_eq!(split(options(CopyFormat::Text, b'"'), input, 1), Ok(expected));
    }

    #[test]
    fn csv_quotes() {
        let input = b"\"a,\n\"\"b\",,\"\"\nx\"y\"z";
        let expected = vec![vec![text("a,\n\"b"), None, text("")], vec![text("xyz")]];
        assert_eq!(split(options(CopyFormat::Csv, b'"'), input, 1), Ok(expected));
        assert!(split(options(CopyFormat::Csv, b'"'), b"\"open\n", 1).is_err());
    }

    #[test]
    fn lines_may_end_in_a_carriage_return() {
        let rows = Ok(vec![vec![text("1"), text("a\r\n")], vec![text("2"), text("b")]]);
        let csv = CopyOptions { header: true, ..options(CopyFormat::Csv, b'"') };
        for chunk in [1, 100] {
            assert_eq!(split(csv.clone(), b"id,name\r1,\"a\r\n\"\r2,b\r", chunk), rows);
            let input = b"1\ta\\\r\\\n\r2\tb\r\\.\rignored";
            assert_eq!(split(options(CopyFormat::Text, b'"'), input, chunk), rows);
        }
    }

    #[test]
    fn a_line_end_of_the_other_kind_is_an_error() {
        for format in [CopyFormat::Text, CopyFormat::Csv] {
            for input in ["a\nb\rc\n", "a\r\nb\rc\r\n", "a\rb\nc\r", "a\rb\r\n"] {
                let error = split(options(format, b'"'), input.as_bytes(), 1).unwrap_err();
                assert_eq!(error.state, SqlState::BAD_COPY_FILE_FORMAT, "{input:?}");
            }
        }
    }

    #[test]
    fn an_end_marker_drops_no_row_and_is_never_stored() {
        let file = [SIGNATURE, &[0; 8], b"\0\x01\0\0\0\x01a\xff\xff"].concat();
        for chunk in [1, file.len(), 100] {
            let split = |format, input: &[u8]| {
                split(options(format, b'"'), input, chunk).map_err(|error| error.state)
            };
            assert_eq!(split(CopyFormat::Binary, &file), Ok(vec![vec![text("a")]]));
            let malformed = Err(SqlState::BAD_COPY_FILE_FORMAT);
            assert_eq!(split(CopyFormat::Binary, &file.repeat(2)), malformed);
            assert_eq!(split(CopyFormat::Text, b"a\\.b\n"), malformed);
            assert_eq!(split(CopyFormat::Text, b"a\\\\.b\n"), Ok(vec![vec![text("a\\.b")]]));
            assert_eq!(split(CopyFormat::Csv, b"\\."), Ok(vec![vec![text("\\.")]]));
        }
    }

    #[test]
    fn bytes_that_reach_no_field_must_be_utf8_too() {
        let inputs: [&[u8]; 5] = [
            b"\xff\xfei",
            b"i\0d\0\n",
            b"pr\xe9nom\nAnn\n",
            b"name\n\xc3\"\xa9\"\n",
            b"\xff\xfei\0d\0\r\0\n\x001\0",
        ];
        for format in [CopyFormat::Text, CopyFormat::Csv] {
            let options = CopyOptions { header: true, ..options(format, b'"') };
            for input in inputs {
                let state = split(options.clone(), input, 1).map_err(|error| error.state);
                assert_eq!(state, Err(SqlState::CHARACTER_NOT_IN_REPERTOIRE), "{input:?}");
            }
            let input = "\u{feff}prénom\nZoë\n".as_bytes();
            assert_eq!(split(options, input, 1), Ok(vec![vec![text("Zoë")]]));
        }
    }

    proptest! {
        #[test]
        fn chunk_boundaries_do_not_matter(
            body in prop::collection::vec(prop::sample::select(b"a1x\0\x01\xff\\\",.N\t\r\n".to_vec()), 0..60),
            format in prop::sample::select(vec![CopyFormat::Text, CopyFormat::Csv, CopyFormat::Binary]),
            escape in prop::sample::select(vec![b'"', b'\\']),
            chunk in 1..8usize,
        ) {
            let input = match format {
                CopyFormat::Binary => [SIGNATURE, &[0; 8], &body].concat(),
                _ => body,
            };
            let whole = split(options(format, escape), &input, usize::MAX);
            prop_assert_eq!(split(options(format, escape), &input, chunk), whole);
        }
    }
}
