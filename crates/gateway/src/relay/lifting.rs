//! Lifting the literals out of a query, so that all its values share one study by PostgreSQL.
//!
//! Unlike a [`tributary_sql::Template`], the result is never run. So it may be of any query that
//! PostgreSQL reads, with comments and parameters, and has only to read the same rows.
//!
//! Invariant: a shape and its literals give the query's definition, byte for byte.

use bytes::BufMut;

use super::scan::{Token, Tokens};

/// PostgreSQL reads the clock for each of these, when it is given as a date or a time.
const MOMENTS: [&[u8]; 4] = [b"now", b"today", b"tomorrow", b"yesterday"];
const COMPARISONS: [&[u8]; 7] = [b"=", b"<", b">", b"<=", b">=", b"<>", b"!="];
/// Each stands for a literal in a shape, after a zero byte, and is the oid of its type.
const STRING: u8 = 0;
const INT8: u8 = 20;
const INT4: u8 = 23;
/// The same for the end of the text.
const END: u8 = 255;

pub struct Lifted<'d> {
    text: &'d [u8],
    /// The types that the client declared, four bytes for each.
    declared: &'d [u8],
    /// Each with where it starts, and its type.
    literals: Vec<(usize, &'d [u8], u8)>,
    /// How many parameters the client gives.
    pub parameters: usize,
}

/// Whether a value could be read as the time at which it is given.
pub fn names_a_moment(value: &[u8]) -> bool {
    MOMENTS.iter().any(|word| value.windows(word.len()).any(|it| it.eq_ignore_ascii_case(word)))
}

impl<'d> Lifted<'d> {
    /// With every literal left where it is. `definition` is the body of a `Parse`, from after the name.
    pub fn as_it_is(definition: &'d [u8]) -> Option<Lifted<'d>> {
        let (text, rest) = definition.split_at(definition.iter().position(|byte| *byte == 0)?);
        let (count, declared) = rest[1..].split_first_chunk()?;
        let parameters = usize::from(u16::from_be_bytes(*count));
        (declared.len() == 4 * parameters).then(|| Lifted {
            text,
            declared,
            literals: Vec::new(),
            parameters,
        })
    }

    /// Lifts those that are compared, listed after `IN`, or limit the rows.
    pub fn of(definition: &'d [u8]) -> Option<Lifted<'d>> {
        let mut lifted = Lifted::as_it_is(definition)?;
        let (text, mut tokens) = (lifted.text, Tokens::new(lifted.text, false));
        let (mut before, mut is_in_list, mut start) = (Token::Value, false, 0);
        while let Some(token) = tokens.next() {
            let (spelled, rest) = (text[start..tokens.at].trim_ascii_start(), &text[tokens.at..]);
            let expects_value = || match before {
                Token::Mark(b'(' | b',') => is_in_list,
                Token::Mark(_) => COMPARISONS.contains(&last_operator(&text[..start])),
                word => {
                    ["limit", "offset", "like", "ilike", "between"].iter().any(|it| word.is(it))
                }
            };
            if token == Token::Param {
                let digits = text[tokens.at - 1..].split(|byte| !byte.is_ascii_digit()).next()?;
                let number: u16 = str::from_utf8(digits).ok()?.parse().ok()?;
                lifted.parameters = lifted.parameters.max(number.into());
            } else if let Some(ty) = type_of(token, spelled, rest).filter(|_| expects_value()) {
                lifted.literals.push((tokens.at - spelled.len(), spelled, ty));
            }
            is_in_list = match token {
                Token::Mark(b'(') => before.is("in"),
                Token::Word(_) => is_in_list && before == Token::Mark(b':'),
                Token::Mark(b',' | b':') | Token::Value | Token::Number | Token::Param => {
                    is_in_list
                }
                _ => false,
            };
            (before, start) = (token, tokens.at);
        }
        u16::try_from(lifted.parameters + lifted.literals.len()).is_ok().then_some(lifted)
    }

    fn put_text(&self, out: &mut Vec<u8>, put_literal: impl Fn(&mut Vec<u8>, usize, u8)) {
        let mut from = 0;
        for (at, (start, literal, ty)) in self.literals.iter().enumerate() {
            out.put_slice(&self.text[from..*start]);
            put_literal(out, at, *ty);
            from = start + literal.len();
        }
        out.put_slice(&self.text[from..]);
    }

    /// The same for all queries that differ only in these literals.
    pub fn put_shape(&self, out: &mut Vec<u8>) {
        out.reserve(self.text.len() + self.literals.len() + 2 + self.declared.len());
        self.put_text(out, |out, _, ty| out.put_slice(&[0, ty]));
        out.put_slice(&[0, END]);
        out.put_slice(self.declared);
    }

    pub fn put_literals(&self, out: &mut Vec<u8>) {
        self.literals.iter().for_each(|it| out.extend(it.1.iter().chain(&[0])));
    }

    /// For a `Parse`, with parameters in place of the literals.
    pub fn definition(&self) -> Vec<u8> {
        let mut out = Vec::new();
        self.put_text(&mut out, |out, at, _| {
            out.extend(format!(" ${} ", self.parameters + at + 1).bytes())
        });
        out.put_u8(0);
        out.put_u16((self.parameters + self.literals.len()) as u16);
        out.put_slice(self.declared);
        out.put_bytes(0, 4 * self.parameters - self.declared.len());
        self.literals.iter().for_each(|it| out.put_u32(it.2.into()));
        out
    }

    /// Those of the parameters that stand for them, as text.
    pub fn values(&self) -> impl ExactSizeIterator<Item = Vec<u8>> {
        self.literals.iter().map(|(_, literal, _)| match literal {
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

fn last_operator(text: &[u8]) -> &[u8] {
    text.rsplit(|byte| !b"+-*/<>=~!@#%^&|`?".contains(byte)).next().unwrap_or_default()
}

/// Of a token that is all of a plain literal, and that `rest` follows.
fn type_of(token: Token, spelled: &[u8], rest: &[u8]) -> Option<u8> {
    let goes_on = |byte: &u8| byte.is_ascii_alphanumeric() || matches!(byte, b'.' | b'_');
    match (token, spelled) {
        (Token::Value, [b'\'', .., b'\'']) => Some(STRING),
        (Token::Number, _) if !rest.first().is_some_and(goes_on) => {
            let number: i64 = str::from_utf8(spelled).ok()?.parse().ok()?;
            Some(if i32::try_from(number).is_ok() { INT4 } else { INT8 })
        }
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn definition(text: &str) -> Vec<u8> {
        [text.as_bytes(), &[0; 3]].concat()
    }

    #[test]
    fn only_literals_that_are_values_are_lifted() {
        let query = definition(
            "select j->>'k', f('s') from t where a=$12 and b in (1,'it''s'::text, 5000000000) \
             and c >= 1.5 and d <> '' /* = 3 */ order by 1 limit 20",
        );
        let lifted = Lifted::of(&query).unwrap();
        let text = "select j->>'k', f('s') from t where a=$12 and b in ( $13 , $14 ::text,  $15 ) \
             and c >= 1.5 and d <>  $16  /* = 3 */ order by 1 limit  $17 \0";
        assert!(lifted.definition().starts_with(text.as_bytes()));
        assert_eq!(Vec::from_iter(lifted.values()).join(&b'|'), b"1|it's|5000000000||20");
    }

    #[test]
    fn no_spelling_of_the_present_passes_for_a_constant() {
        let names = |value: &str| Lifted::of(&definition(value)).unwrap().may_name_a_moment();
        let spellings =
            ["'Now'", "'no'\n'w'", "'no' -- x\n'w'", "E'n\\157w'", "U&'n!006fw'", "$$today$$"];
        assert!(spellings.into_iter().all(names));
        assert!(!names("select known from t where at = '2020-01-01'"));
    }
}
