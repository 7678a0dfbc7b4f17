//! Dates as spreadsheets, mail and people write them: `3/5/2024`, `5-Mar-24` and `Tue, March 5, 2024`.
//!
//! Invariant: a text is taken only if PostgreSQL reads it as the same day when its `DateStyle` has the order `MDY`.

use super::{DAY_NAMES, MONTH_NAMES};

/// PostgreSQL has little room for a date's fields.
const LONGEST: usize = 80;

fn month(word: &str) -> Option<usize> {
    let word = if word == "sept" { "sep" } else { word };
    MONTH_NAMES.iter().position(|name| is_name(word, name)).map(|index| index + 1)
}

fn is_name(word: &str, name: &str) -> bool {
    word.eq_ignore_ascii_case(name) || word.eq_ignore_ascii_case(&name[..3])
}

/// Its first word, and what follows the commas and spaces after that.
fn word(text: &str) -> (&str, &str) {
    let is_gap = |c: char| c == ',' || c.is_ascii_whitespace();
    let (word, rest) = text.split_once(is_gap).unwrap_or((text, ""));
    (word, rest.trim_start_matches(is_gap))
}

/// A `text` in lower case, with the date that starts it written year first.
pub fn year_first(text: &str) -> Option<String> {
    let (first, rest) = word(Some(text).filter(|it| it.len() <= LONGEST)?);
    let has_weekday = DAY_NAMES.iter().any(|name| is_name(first, name));
    let (first, after_first) = if has_weekday { word(rest) } else { (first, rest) };
    let ((second, after_second), separator) = (word(after_first), first.find(['/', '-', '.']));
    let (parts, rest) = match separator.map(|at| &first[at..=at]) {
        Some(separator) if !has_weekday => {
            (<[&str; 3]>::try_from(Vec::from_iter(first.splitn(4, separator))).ok()?, after_first)
        }
        Some(_) => return None,
        None => {
            let (third, rest) = word(after_second);
            month(first).or(month(second))?;
            ([first, second, third], rest)
        }
    };
    let number = |text: &str, lengths: &[usize]| {
        let is_number = lengths.contains(&text.len()) && text.bytes().all(|it| it.is_ascii_digit());
        text.parse::<usize>().ok().filter(|_| is_number)
    };
    let small = |text| number(text, &[1, 2]);
    let (year, month, day) = match parts {
        [year, name, day] if year.len() == 4 && month(year).is_none() => {
            (year, month(name).or(small(name).filter(|_| first.contains('.')))?, day)
        }
        [day, name, year] if month(name).is_some() => (year, month(name)?, day),
        [name, day, year] => (year, month(name).or(small(name))?, day),
    };
    let year = match (number(year, &[2, 4])?, year.len()) {
        (short @ 0..70, 2) => 2000 + short,
        (short, 2) => 1900 + short,
        (year, _) => year,
    };
    // An era would change what a short year means, and only after an ISO date is `T` a separator.
    let is_time =
        rest.is_empty() || rest.starts_with(|c: char| c.is_ascii_digit()) && !rest.contains("bc");
    is_time.then(|| Some(format!("{year:04}-{month:02}-{:02} {rest}", small(day)?)))?
}
