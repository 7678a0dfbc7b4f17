//! The tokens of a text, as far as finding the ends of its names takes.

use std::ops::Range;

use pg_query::protobuf::Token;
use tributary_value::SqlResult;

use crate::ast::{self, N};
use crate::parse::{MAX_NAME, scan};
use crate::spelling::read_expression;

/// One token.
#[derive(Clone, Debug)]
pub struct Word {
    /// In bytes.
    pub range: Range<usize>,
    /// A name as it is meant, a keyword in lower case, and anything else as it is written.
    pub text: String,
    is_quoted: bool,
}

impl Word {
    /// Whether it is this keyword or symbol.
    pub fn is(&self, text: &str) -> bool {
        !self.is_quoted && self.text == text
    }
}

/// Without the comments. A `UESCAPE` clause is part of the word before it.
pub fn words(sql: &str) -> SqlResult<Vec<Word>> {
    let (mut tokens, mut words) = (scan(sql)?.into_iter().peekable(), Vec::new());
    while let Some(token) = tokens.next() {
        let escape = tokens.next_if(|it| it.token() == Token::Uescape).and_then(|_| tokens.next());
        let (start, end) = (token.start as usize, escape.unwrap_or(token).end as usize);
        let written = &sql[start..end];
        let is_quoted = token.token() == Token::Uident || written.starts_with('"');
        let text = match token.token() {
            Token::Ident | Token::Uident if is_quoted || written.len() > MAX_NAME => name(written)?,
            Token::Sconst | Token::Usconst => written.to_owned(),
            _ => written.to_ascii_lowercase(),
        };
        words.push(Word { range: start..end, text, is_quoted });
    }
    Ok(words)
}

fn name(written: &str) -> SqlResult<String> {
    let inner = written.strip_prefix('"').and_then(|it| it.strip_suffix('"'));
    if let Some(inner) = inner.filter(|it| it.len() <= MAX_NAME) {
        return Ok(inner.replace("\"\"", "\""));
    }
    // Only the parser knows of escapes, and where a long name is cut.
    Ok(match read_expression(written)?.node {
        Some(N::ColumnRef(column)) => ast::names(&column.fields).concat(),
        _ => written.to_owned(),
    })
}
