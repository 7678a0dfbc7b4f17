//! What a collation decides: the case of letters, and sort keys, whose bytes are in the order in which people sort some texts.
//!
//! Invariant: sources store these, so what each gives may never change. A newer library needs a new variant.

use std::cell::RefCell;

use icu_casemap::CaseMapper;
use icu_collator::{Collator, CollatorBorrowed};
use icu_locale_core::Locale;
use serde::{Deserialize, Serialize};

use crate::{SqlError, SqlResult, Value, meter};

/// What a text has past so many bytes is left out of its key.
const MOST_BYTES: usize = 64 << 10;

/// Each takes a text, and a constant that says how to treat it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum CollateOp {
    /// By the Unicode Collation Algorithm for a locale, and then by bytes, as PostgreSQL's ICU collations sort.
    Icu,
    /// By an [alphabet](Self::weight), as far as the first character that is not in it. Of two texts whose keys
    /// differ, the one with the lesser key is the lesser, unless one key is [open](Self::OPEN) and starts the other.
    /// In the direction that it is made for, an open key comes before all that it starts.
    Letters {
        descending: bool,
    },
    /// The text in lower case, by Unicode's rules for a locale.
    Lower,
    Upper,
}

impl CollateOp {
    /// It ends an open key that is for descending order. One for ascending order just stops.
    pub const OPEN: char = '\x7f';
    const CLOSED: char = '\x01';
    const UNKNOWN: u8 = 1;
    const IGNORED: u8 = 2;

    /// Whether [`Self::Icu`] takes it.
    pub fn is_locale(name: &str) -> bool {
        collator(name).is_some()
    }

    /// An alphabet has a byte for each code point from the space on. The letters `e`, `E` and `é` may have the same.
    fn weight(alphabet: &str, character: char) -> u8 {
        let at = (character as usize).wrapping_sub(' ' as usize);
        alphabet.as_bytes().get(at).copied().unwrap_or(Self::UNKNOWN)
    }

    pub(super) fn call(self, whole: &str, how: &str) -> SqlResult<Value> {
        if matches!(self, Self::Lower | Self::Upper) {
            return self.recased(whole, how);
        }
        let text = &whole[..whole.floor_char_boundary(MOST_BYTES)];
        meter::spend(text.len() as u64 * if self == Self::Icu { 40 } else { 3 })?;
        let Self::Letters { descending } = self else { return icu_key(text, how) };
        let (mut key, mut is_open) = (String::new(), text.len() < whole.len());
        for weight in text.chars().map(|character| Self::weight(how, character)) {
            match weight {
                Self::IGNORED => {}
                Self::UNKNOWN => {
                    is_open = true;
                    break;
                }
                _ => key.push(weight.into()),
            }
        }
        key.extend(if is_open { descending.then_some(Self::OPEN) } else { Some(Self::CLOSED) });
        Ok(key.into())
    }

    fn recased(self, text: &str, locale: &str) -> SqlResult<Value> {
        meter::spend(50 + 12 * text.len() as u64)?;
        let language = Locale::try_from_str(locale).map_err(|_| unknown_locale())?.id;
        let recased = match self {
            Self::Lower => CaseMapper::new().lowercase_to_string(text, &language),
            _ => CaseMapper::new().uppercase_to_string(text, &language),
        };
        Ok(Value::text(&*recased))
    }
}

fn unknown_locale() -> SqlError {
    SqlError::internal("an unknown locale")
}

fn collator(name: &str) -> Option<CollatorBorrowed<'static>> {
    let locale = Locale::try_from_str(name).ok().filter(|it| it.extensions.is_empty())?;
    Collator::try_new(locale.into(), Default::default()).ok()
}

fn icu_key(text: &str, locale: &str) -> SqlResult<Value> {
    thread_local!(static LAST: RefCell<Option<(String, CollatorBorrowed<'static>)>> = const { RefCell::new(None) });
    LAST.with_borrow_mut(|last| {
        if last.as_ref().is_none_or(|(name, _)| name != locale) {
            *last = collator(locale).map(|it| (locale.into(), it));
        }
        let (_, collator) = last.as_ref().ok_or_else(unknown_locale)?;
        let mut key = Vec::with_capacity(3 * text.len() + 8);
        let Ok(()) = collator.write_sort_key_to(text, &mut key);
        // The library's own bytes are never zero.
        key.push(0);
        key.extend_from_slice(text.as_bytes());
        Ok(Value::Bytes(key.into()))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stored_sort_keys_have_not_changed() {
        let mut hasher = xxhash_rust::xxh3::Xxh3::new();
        for locale in ["und", "en-US", "de", "sv", "es", "cs", "da", "tr", "ru", "ja", "zh", "ko"] {
            let all = String::from_iter((' '..'\u{20000}').step_by(3));
            for text in
                all.split_inclusive(|it: char| (it as u32).is_multiple_of(5)).chain(["chaa Åß"])
            {
                hasher.update(&crate::key::encode([&CollateOp::Icu.call(text, locale).unwrap()]));
            }
        }
        assert_eq!(hasher.digest(), 432972357176007023);
    }

    #[test]
    fn stored_cases_have_not_changed() {
        let mut hasher = xxhash_rust::xxh3::Xxh3::new();
        let all = String::from_iter(' '..'\u{20000}') + " ΟΔΌΣ ά\u{345} I\u{307} Ì i\u{307} և";
        for locale in ["und", "tr", "lt", "el", "hy"] {
            for op in [CollateOp::Lower, CollateOp::Upper] {
                hasher.update(op.call(&all, locale).unwrap().as_str().unwrap().as_bytes());
            }
        }
        assert_eq!(hasher.digest(), 8592895296484410011);
    }
}
