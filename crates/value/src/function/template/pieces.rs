//! The pieces of a template for dates and times, such as `FMMonth DDth, YYYY`.
//!
//! Invariant: a template is split just where PostgreSQL splits it, or else it is refused.

use crate::Rules;

/// Every field of PostgreSQL's. Each comes before those that it starts with.
const FIELDS: &str = "A.D. A.M. AD AM B.C. BC CC DAY DDD DD DY D FF1 FF2 FF3 FF4 FF5 FF6 FF FX HH24 HH12 HH \
    IDDD ID IW IYYY IYY IY I J MI MM MONTH MON MS OF P.M. PM Q RM SP SSSSS SSSS SS TH TM TZH TZM TZ US WW W \
    Y,YYY YYYY YYY YY Y";
const NAMED: [&str; 4] = ["MONTH", "MON", "DAY", "DY"];

#[derive(Clone, Copy, PartialEq)]
pub enum Case {
    Upper,
    Lower,
    Title,
}

impl Case {
    fn of(spelling: &str) -> Option<Case> {
        let is_lower = |text: &str| !text.contains(|c: char| c.is_ascii_uppercase());
        match () {
            () if !spelling.contains(|c: char| c.is_ascii_lowercase()) => Some(Case::Upper),
            () if is_lower(spelling) => Some(Case::Lower),
            () => is_lower(&spelling[1..]).then_some(Case::Title),
        }
    }

    /// For a `name` that begins with a capital.
    pub fn apply(self, name: &str) -> String {
        match self {
            Case::Upper => name.to_ascii_uppercase(),
            Case::Lower => name.to_ascii_lowercase(),
            Case::Title => name.into(),
        }
    }
}

#[derive(Clone, Copy)]
pub struct Field {
    /// As in [`FIELDS`].
    pub name: &'static str,
    pub case: Case,
    /// Unless it follows `FM`.
    pub is_padded: bool,
    /// If `TH` follows it.
    pub ordinal: Option<Case>,
}

#[derive(Clone, Copy)]
pub enum Piece<'a> {
    Field(Field),
    Quoted(&'a str),
    Other(char),
}

impl Piece<'_> {
    pub fn is_field(self, name: &str) -> bool {
        matches!(self, Piece::Field(field) if field.name == name)
    }
}

/// Each piece, if it is understood, with the rest of the template from its start.
pub fn with_rests(mut template: &str) -> impl Iterator<Item = (&str, Option<Piece<'_>>)> {
    std::iter::from_fn(move || {
        let from = Some(template).filter(|it| !it.is_empty())?;
        let (piece, rest) = first(from).unzip();
        template = rest.unwrap_or_default();
        Some((from, piece))
    })
}

fn first(template: &str) -> Option<(Piece<'_>, &str)> {
    let unprefixed = template.strip_prefix("FM").or(template.strip_prefix("fm"));
    let rest = unprefixed.unwrap_or(template);
    let is_spelled =
        |name: &&str| rest.get(..name.len()).is_some_and(|it| it.eq_ignore_ascii_case(name));
    if let Some(name) = FIELDS.split(' ').find(is_spelled) {
        let (spelling, rest) = rest.split_at(name.len());
        let case = Case::of(spelling).filter(|it| *it != Case::Title || NAMED.contains(&name))?;
        let suffix = rest.get(..2).filter(|it| matches!(*it, "TH" | "th") && Rules::V10.hold());
        let (is_padded, ordinal) = (unprefixed.is_none(), suffix.and_then(Case::of));
        let field = Field { name, case, is_padded, ordinal };
        return Some((Piece::Field(field), &rest[suffix.map_or(0, str::len)..]));
    }
    match template.chars().next()? {
        '"' => {
            let (text, rest) = template[1..].split_once('"').unwrap_or((&template[1..], ""));
            (!text.contains('\\')).then_some((Piece::Quoted(text), rest))
        }
        next if unprefixed.is_some() || next == '\\' => None,
        next => Some((Piece::Other(next), &template[next.len_utf8()..])),
    }
}
