//! Lifts the literals out of a statement without parsing it, so that a client that writes its
//! values into the text shares one prepared statement among them all.
//!
//! Invariant: if the template binds, it means with its arguments what the text does. A number
//! becomes a parameter of the literal's own type, and a string one of unknown type, so both resolve
//! as before. Only literals that can be nothing but values are lifted, unlike the `1` of
//! `ORDER BY 1`, and text that is at all hard to scan has no template.

use std::borrow::Cow;
use std::fmt::Write;

use tributary_schema::Catalog;
use tributary_value::wire::Format;
use tributary_value::{Type, Value, panics, resolve};

/// Longer statements are mostly bulk writes, which rarely repeat.
const MAX_BYTES: usize = 4096;
const OPERATOR: &[u8] = b"+-*/<>=~!@#%^&|`?";

#[derive(Debug)]
pub struct Template<'a> {
    pub text: String,
    /// For [`bind`](crate::bind).
    pub declared: Vec<Option<Type>>,
    literals: Vec<Literal<'a>>,
}

#[derive(Debug)]
enum Literal<'a> {
    Number(Value),
    String(Cow<'a, str>),
}

impl<'a> Template<'a> {
    /// `None` unless `text` is one query or write with a literal to lift.
    pub fn of(text: &'a str) -> Option<Template<'a>> {
        panics::contain(|| Ok(Self::lifted(text))).ok()?
    }

    fn lifted(text: &'a str) -> Option<Template<'a>> {
        let text = text.trim_ascii();
        let text = text.strip_suffix(';').unwrap_or(text);
        let verb = text.get(..6).filter(|_| text.len() <= MAX_BYTES)?;
        let is = |word: &str| verb.eq_ignore_ascii_case(word);
        if !(is("select") || is("insert") || is("update") || is("delete")) {
            return None;
        }
        let mut template = Template {
            text: String::with_capacity(text.len() + 8),
            declared: Vec::new(),
            literals: Vec::new(),
        };
        let mut context = Context { writes: !is("select"), ..Context::default() };
        let mut rest = text;
        while !rest.is_empty() {
            let literal = literal_length(rest).filter(|_| context.expects_value);
            let (token, later) = rest.split_at(literal.or_else(|| token_length(rest))?);
            if literal.is_some() {
                template.lift(token)?
            } else {
                template.text += token
            }
            context.advance(token, later);
            rest = later;
        }
        (!template.literals.is_empty()).then_some(template)
    }

    fn lift(&mut self, token: &'a str) -> Option<()> {
        let (literal, ty) =
            match token.strip_prefix('\'').and_then(|token| token.strip_suffix('\'')) {
                Some(text) if text.contains('\'') => {
                    (Literal::String(text.replace("''", "'").into()), None)
                }
                Some(text) => (Literal::String(text.into()), None),
                None => resolve::number(token)
                    .map(|(value, ty)| (Literal::Number(value), Some(ty)))
                    .ok()?,
            };
        self.literals.push(literal);
        self.declared.push(ty);
        write!(self.text, "${}", self.literals.len()).ok()
    }

    /// The literals, given the types that binding found. `None` if one is not of its type; binding
    /// the original text then gives the error.
    pub fn arguments(self, params: &[Type], catalog: &Catalog) -> Option<Vec<Value>> {
        let values = self.literals.into_iter().zip(params).map(|(literal, ty)| match literal {
            Literal::Number(value) => Some(value),
            Literal::String(text) => {
                panics::contain(|| catalog.read_value(text.as_bytes(), *ty, Format::Text)).ok()
            }
        });
        values.collect()
    }
}

/// What the tokens so far say about the next.
#[derive(Default)]
struct Context {
    writes: bool,
    depth: isize,
    /// The depth of the `IN` or `VALUES` whose parentheses are being read.
    list: Option<isize>,
    /// `VALUES` goes on after its first parentheses.
    has_rows: bool,
    expects_value: bool,
}

impl Context {
    fn advance(&mut self, token: &str, later: &str) {
        if token.trim_ascii().is_empty() {
            return;
        }
        let is = |word: &str| token.eq_ignore_ascii_case(word);
        self.depth += isize::from(token == "(") - isize::from(token == ")");
        let is_between_rows = self.has_rows && matches!(token, ")" | ",");
        let is_inside =
            |depth: isize| self.depth > depth || (self.depth == depth && is_between_rows);
        // A subquery has lists of its own, in which a number may name a column.
        let starts_query = is("select") || is("order") || is("group");
        self.list = if is("in") || is("values") {
            self.has_rows = is("values");
            later.trim_ascii_start().starts_with('(').then_some(self.depth)
        } else {
            self.list.filter(|depth| is_inside(*depth) && !starts_query)
        };
        self.expects_value = match token {
            "=" | "<" | ">" | "<=" | ">=" | "<>" | "!=" => true,
            // In a query this is more likely part of a cache's shape than its argument.
            "+" => self.writes,
            "(" | "," => self.list == Some(self.depth - 1),
            _ => false,
        };
    }
}

fn run_length(text: &str, belongs: impl Fn(u8) -> bool) -> usize {
    text.bytes().take_while(|byte| belongs(*byte)).count()
}

/// The length of the literal that `text` starts with, if it is a whole operand.
fn literal_length(text: &str) -> Option<usize> {
    let length = if text.starts_with('\'') {
        token_length(text)?
    } else {
        let sign = usize::from(text.starts_with('-'));
        text[sign..].bytes().next().filter(u8::is_ascii_digit)?;
        sign + run_length(&text[sign..], |byte| byte.is_ascii_digit() || byte == b'.')
    };
    let next = text[length..].trim_ascii_start();
    let is_apart = length + next.len() < text.len();
    let ends = next
        .bytes()
        .next()
        .is_none_or(|byte| b",)".contains(&byte) || (is_apart && byte.is_ascii_alphabetic()));
    ends.then_some(length)
}

/// `None` at a comment, a parameter, an escape or a second statement.
fn token_length(text: &str) -> Option<usize> {
    let is_word = |byte: u8| byte.is_ascii_alphanumeric() || byte == b'_' || !byte.is_ascii();
    let first = text.bytes().next()?;
    match first {
        b'$' | b';' | b'\\' | 0 => None,
        b'\'' | b'"' => {
            let mut length = 0;
            while text.as_bytes().get(length) == Some(&first) {
                length += 2 + text[length + 1..].find(char::from(first))?;
            }
            (!text[..length].contains(['\\', '\0'])).then_some(length)
        }
        _ if is_word(first) => Some(run_length(text, is_word)),
        _ if OPERATOR.contains(&first) => {
            let operator = &text[..run_length(text, |byte| OPERATOR.contains(&byte))];
            (!operator.contains("--") && !operator.contains("/*")).then_some(operator.len())
        }
        _ => Some(1),
    }
}
