//! `to_char` of a number, in the `C` locale.
//!
//! A template has one run of digits, such as `9,990.00`, with at most one sign beside it and any text around them.
//! PostgreSQL also takes these in other orders, with results that nobody wants. Those are refused.

use bigdecimal::RoundingMode;

use super::ordinal;
use crate::{Numeric, SqlError, SqlResult, Value};

/// Every field of PostgreSQL's. Each comes before those that it starts with.
const FIELDS: &str = "EEEE FM MI PL PR RN SG SP TH S 9 0 . , D G L B C V";
const MOST_DIGITS: usize = 1000;

#[derive(Default)]
struct Template {
    before: String,
    /// The nines, zeros and commas before the point, and the nines and zeros after it.
    whole: String,
    fraction: Option<String>,
    /// Its field, and whether that comes before the digits.
    sign: Option<(&'static str, bool)>,
    /// `TH` or `th`.
    is_ordinal_in_upper: Option<bool>,
    after: String,
    is_trimmed: bool,
}

impl Template {
    fn parse(mut rest: &str) -> Option<Template> {
        let mut it = Template::default();
        while let Some(next) = rest.chars().next() {
            let is_spelled = |name: &&str| {
                rest.starts_with(*name) || rest.starts_with(&name.to_ascii_lowercase())
            };
            let field = FIELDS.split(' ').find(is_spelled);
            let has_digits = !it.whole.is_empty() || it.fraction.is_some();
            let is_closed = it.sign.is_some_and(|(_, leads)| !leads) || !it.after.is_empty();
            let is_open = !is_closed && it.is_ordinal_in_upper.is_none();
            rest = &rest[field.map_or(next.len_utf8(), str::len)..];
            let text = match field {
                None if next == '"' => {
                    let (text, after) = rest.split_once('"').unwrap_or((rest, ""));
                    rest = after;
                    text.into()
                }
                None => next.to_string(),
                Some("L") => " ".into(),
                Some(field) => {
                    match field {
                        "FM" => it.is_trimmed = true,
                        "9" | "0" if is_open => {
                            it.fraction.as_mut().unwrap_or(&mut it.whole).push(next)
                        }
                        "," | "G" if is_open && has_digits && it.fraction.is_none() => {
                            it.whole.push(',')
                        }
                        "." | "D" if is_open && it.fraction.is_none() => {
                            it.fraction = Some(String::new())
                        }
                        "S" | "MI" | "SG" if is_open && it.sign.is_none() => {
                            it.sign = Some((field, !has_digits))
                        }
                        "PR" if is_open && it.sign.is_none() && has_digits => {
                            it.sign = Some((field, false))
                        }
                        "TH" if is_open && has_digits => it.is_ordinal_in_upper = Some(next == 'T'),
                        _ => return None,
                    }
                    continue;
                }
            };
            if text.contains('\\') || !has_digits && it.sign.is_some() {
                return None;
            }
            if has_digits { &mut it.after } else { &mut it.before }.push_str(&text);
        }
        let is_whole = it.whole.ends_with(['9', '0']) && it.fraction.as_deref() != Some("");
        (is_whole && it.whole.len() + it.places() <= MOST_DIGITS).then_some(it)
    }

    fn places(&self) -> usize {
        self.fraction.as_ref().map_or(0, String::len)
    }
}

/// If `value` is a float, only so many `digits` of it count.
pub fn write(value: &Value, digits: Option<u8>, text: &str) -> SqlResult<Value> {
    if text.is_empty() {
        return Ok("".into());
    }
    let refused =
        || SqlError::unsupported(format_args!("to_char of this number with \"{text:.40}\""));
    let template = Template::parse(text).ok_or_else(refused)?;
    let places = template.places();
    let round = |number: &Numeric| number.round(places as i64, RoundingMode::HalfUp);
    let printed = match value {
        Value::Int(number) => round(&Numeric::from(*number))?.to_string(),
        Value::Numeric(number) if !number.is_nan() => round(number)?.to_string(),
        Value::Float(number) => {
            let width = format!("{:.0}", number.0.abs()).len() + places;
            let fits = number.0.is_finite() && digits.is_some_and(|most| width <= most.into());
            fits.then(|| format!("{:.places$}", number.0)).ok_or_else(refused)?
        }
        _ => return Err(refused()),
    };
    lay_out(&printed, &template).map(Value::from).ok_or_else(refused)
}

fn lay_out(printed: &str, template: &Template) -> Option<String> {
    let (is_negative, printed) = (printed.starts_with('-'), printed.trim_start_matches('-'));
    let (whole, fraction) = printed.split_once('.').unwrap_or((printed, ""));
    let blank = if template.is_trimmed { "" } else { " " };
    let (minus, either) = if is_negative { ("-", "-") } else { (blank, "+") };
    // What comes before the padding, between that and the digits, and after those.
    let (first, anchored, last) = match template.sign {
        None => ("", minus, ""),
        Some(("S", true)) => ("", either, ""),
        Some(("SG", true)) => (either, "", ""),
        Some(("MI", true)) => (minus, "", ""),
        Some(("MI", false)) => ("", "", minus),
        Some(("PR", _)) if is_negative => ("", "<", ">"),
        Some(("PR", _)) => ("", blank, blank),
        Some(_) => ("", "", either),
    };
    let digits = fill(whole, fraction, template);
    let padding = digits.len() - digits.trim_start().len();
    let suffix = match template.is_ordinal_in_upper {
        Some(_) if template.sign.is_some() => return None,
        Some(_) if is_negative || template.fraction.is_some() || digits.contains('#') => {
            String::new()
        }
        Some(true) => ordinal(whole).into(),
        Some(false) => ordinal(whole).to_ascii_lowercase(),
        None => String::new(),
    };
    let (Template { before, after, .. }, blanks) = (template, blank.repeat(padding));
    Some(format!("{before}{first}{blanks}{anchored}{}{last}{suffix}{after}", &digits[padding..]))
}

/// The digits in their places, with spaces for those that are not needed.
fn fill(whole: &str, fraction: &str, template: &Template) -> String {
    let places = template.whole.replace(',', "");
    let (whole, fraction) = match whole.len() > places.len() {
        true => ("#".repeat(places.len()), "#".repeat(fraction.len())),
        false => (whole.to_string(), fraction.to_string()),
    };
    let forced = template.fraction.as_ref().and_then(|it| it.rfind('0')).map_or(0, |at| at + 1);
    let kept = if template.is_trimmed {
        fraction.trim_end_matches('0').len().max(forced)
    } else {
        fraction.len()
    };
    // Before a fraction, a lone zero is left out.
    let whole = if whole == "0" && kept > 0 { "" } else { &whole };
    let zeros = places.find('0').map_or(0, |at| places.len() - at);
    let digits = format!("{:>width$}", format!("{whole:0>zeros$}"), width = places.len());
    let (mut digits, mut out) = (digits.chars(), String::new());
    for place in template.whole.chars() {
        out.extend(match place {
            ',' => Some(if out.ends_with(' ') { ' ' } else { ',' }),
            _ => digits.next(),
        });
    }
    if template.fraction.is_some() {
        out = format!("{out}.{}", &fraction[..kept]);
    }
    out
}
