//! Lifting the literals out of a query, so that all its values share one study by PostgreSQL, and none
//! is in the text, which PostgreSQL logs.
//!
//! Unlike a [`tributary_sql::Template`], the result is never run. So it may be of any query that
//! PostgreSQL reads, with comments and parameters, and has only to read the same rows.
//!
//! Invariant: a shape and its literals give the query's definition, byte for byte.

use bytes::BufMut;

use crate::literals::{self, Literal};
use crate::tokens::{Token, Tokens};

/// PostgreSQL reads the clock for each of these, when it is given as a date or a time.
const MOMENTS: [&[u8]; 4] = [b"now", b"today", b"tomorrow", b"yesterday"];
/// In a shape, a zero byte begins each literal, and with this after it ends the text.
const END: u8 = 255;

pub struct Lifted<'d> {
    text: &'d [u8],
    /// The types that the client declared, four bytes for each.
    declared: &'d [u8],
    literals: Vec<Literal<'d>>,
    /// How many parameters the client gives.
    pub parameters: usize,
}

/// Whether a value could be read as the time at which it is given.
pub fn names_a_moment(value: &[u8]) -> bool {
    MOMENTS.iter().any(|word| value.windows(word.len()).any(|it| it.eq_ignore_ascii_case(word)))
}

impl<'d> Lifted<'d> {
    /// `definition` is the body of a `Parse`, from after the name. See [`literals::find`].
    pub fn of(definition: &'d [u8], may_pin: bool) -> Option<Lifted<'d>> {
        let (text, rest) = definition.split_at(definition.iter().position(|byte| *byte == 0)?);
        let (count, declared) = rest[1..].split_first_chunk()?;
        let (count, (literals, used)) =
            (usize::from(u16::from_be_bytes(*count)), literals::find(text, may_pin)?);
        let parameters = count.max(used);
        (declared.len() == 4 * count && u16::try_from(parameters + literals.len()).is_ok())
            .then_some(Lifted { text, declared, literals, parameters })
    }

    fn put_text(&self, out: &mut Vec<u8>, mut put_literal: impl FnMut(&mut Vec<u8>, &Literal)) {
        let mut from = 0;
        for literal in &self.literals {
            out.put_slice(&self.text[from..literal.place.start]);
            put_literal(out, literal);
            from = literal.place.end;
        }
        out.put_slice(&self.text[from..]);
    }

    /// The same for all queries that differ only in these literals.
    pub fn put_shape(&self, out: &mut Vec<u8>) {
        out.reserve(self.text.len() + 6 * self.literals.len() + 2 + self.declared.len());
        self.put_text(out, |out, it| {
            out.put_slice(&[0, it.is_parameter.into(), it.goes_on.into()]);
            out.put_u16(it.ty);
            out.extend(it.type_name.iter().chain(b" "));
        });
        out.put_slice(&[0, END]);
        out.put_slice(self.declared);
    }

    pub fn put_literals(&self, out: &mut Vec<u8>) {
        self.literals
            .iter()
            .for_each(|it| out.extend(self.text[it.place.clone()].iter().chain(&[0])));
    }

    /// For a `Parse`, with stand-ins for the literals, and no comments.
    pub fn definition(&self) -> Vec<u8> {
        let (mut text, mut count) = (Vec::new(), self.parameters);
        self.put_text(&mut text, |out, it| {
            count += usize::from(it.is_parameter);
            out.extend(it.stand_in(count));
        });
        let mut out = without_comments(&text);
        out.put_u8(0);
        out.put_u16(count as u16);
        out.put_slice(self.declared);
        out.put_bytes(0, 4 * self.parameters - self.declared.len());
        self.added_parameters().for_each(|it| out.put_u32(it.ty.into()));
        out
    }

    pub fn has_literals(&self) -> bool {
        !self.literals.is_empty()
    }

    fn added_parameters(&self) -> impl Iterator<Item = &Literal<'d>> {
        self.literals.iter().filter(|it| it.is_parameter)
    }

    /// Those of the parameters that stand for literals, as text.
    pub fn values(&self) -> impl Iterator<Item = Vec<u8>> {
        self.added_parameters().map(|it| match it.spelled {
            [b'\'', quoted @ .., b'\''] => {
                String::from_utf8_lossy(quoted).replace("''", "'").into()
            }
            number => number.to_vec(),
        })
    }

    /// Whether any of its strings could be read as the time. One may be spelled in pieces, or with escapes.
    pub fn may_name_a_moment(&self) -> bool {
        let (mut tokens, mut strings, mut start) = (Tokens::new(self.text, false), Vec::new(), 0);
        while let Some(token) = tokens.next() {
            if token == Token::Value {
                let spelled = self.text[start..tokens.at].trim_ascii_start();
                if !matches!(spelled, [b'\'' | b'$', ..]) || self.text[..start].ends_with(b"&") {
                    return true;
                }
                strings.extend(spelled.iter().filter(|byte| **byte != b'\''));
            }
            start = tokens.at;
        }
        names_a_moment(&strings)
    }
}

/// No string may follow one.
fn without_comments(text: &[u8]) -> Vec<u8> {
    let (mut tokens, mut out, mut start) = (Tokens::new(text, false), Vec::new(), 0);
    while let Some(token) = tokens.next() {
        let piece = &text[start..tokens.at];
        let length = match token {
            Token::Word(word) => word.len(),
            Token::Quoted(name) => (name.len() + 2).min(piece.len()),
            Token::Mark(_) => 1,
            Token::Param => 2,
            Token::Number => piece.iter().rev().take_while(|it| it.is_ascii_digit()).count(),
            Token::Value => piece.len(),
        };
        out.extend((length < piece.len()).then_some(b' '));
        out.put_slice(&piece[piece.len() - length..]);
        start = tokens.at;
    }
    out
}

#[cfg(test)]
mod tests {
    use super::*;

    fn definition(text: &str) -> Vec<u8> {
        [text.as_bytes(), &[0; 3]].concat()
    }

    #[test]
    fn only_names_and_syntax_are_left_in_the_text() {
        for (query, text, values) in [
            ("f('s', $$t$$) /* 3 */ = $12 -- x", "f( NULL , NULL ) = $12", ""),
            (
                "a in (1,2, 3) or 'it''s' = b",
                "a in ( $1 , $2 , $3 , $4 ) or $5 = b",
                "1|2|3|3|it's",
            ),
            ("a = date '1-1-1' and b > date '2'", "a = $1::date and b > NULL::date", "1-1-1"),
            ("a > now() - '1 h'::interval", "a > now() - $1 ::interval", "1 h"),
            ("a is distinct from 'b'", "a is distinct from $1", "b"),
            ("f(.5e-3)::numeric(9,2)", "f( (NULL::pg_catalog.numeric) )::numeric(9,2)", ""),
            ("order by 1, f(2), 3 desc", "order by 1, f( (NULL::pg_catalog.int4) ), 3 desc", ""),
            ("current_setting('a.b')", "current_setting('a.b')", ""),
        ] {
            let query = definition(query);
            let lifted = Lifted::of(&query, true).unwrap();
            assert_eq!(
                String::from_utf8_lossy(&lifted.definition()).split('\0').next(),
                Some(text)
            );
            assert_eq!(Vec::from_iter(lifted.values()).join(&b'|'), values.as_bytes());
        }
        for odd in
            ["x'ff'", "U&'a'", "'a'\n'b'", "f(/**/'a')", "char(1) 'a'", "0xff", "1_0", "1.5.2"]
        {
            assert!(Lifted::of(&definition(odd), true).is_none(), "{odd}");
        }
    }

    #[test]
    fn an_integer_within_a_term_is_not_taken_for_a_position() {
        for term in ["(77) - a", "77 in (a, b)", "(a, 77) < (b, c)", "((77)) is distinct from a"] {
            let query =
                definition(&format!("group by rollup ((1, 2), 3) order by {term}, (4) limit all"));
            let text = Lifted::of(&query, true).unwrap().definition();
            let text = String::from_utf8_lossy(&text);
            assert!(
                !text.contains("77") && text.contains("((1, 2), 3)") && text.contains("(4)"),
                "{text}"
            );
        }
    }

    #[test]
    fn no_spelling_of_the_present_passes_for_a_constant() {
        let names = |value: &str| {
            Lifted::of(&definition(value), true).is_none_or(|it| it.may_name_a_moment())
        };
        let spellings =
            ["'Now'", "'no'\n'w'", "'no' -- x\n'w'", "E'n\\157w'", "U&'n!006fw'", "$$today$$"];
        assert!(spellings.into_iter().all(names));
        assert!(!names("select known from t where at = '2020-01-01'"));
    }
}
