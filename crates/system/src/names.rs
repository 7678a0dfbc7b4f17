//! Identifiers as they are written in SQL.

use pg_query::protobuf::KeywordKind;

/// In double quotes, if it needs them.
pub fn quoted(name: &str) -> String {
    let is_plain = name.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'_'))
        && name.starts_with(|first: char| !first.is_ascii_digit());
    let is_free = || {
        pg_query::scan_tokens(name).is_ok_and(|tokens| {
            tokens.iter().all(|token| {
                matches!(
                    token.keyword_kind(),
                    KeywordKind::NoKeyword | KeywordKind::UnreservedKeyword
                )
            })
        })
    };
    if is_plain && is_free() {
        name.to_owned()
    } else {
        format!("\"{}\"", name.replace('"', "\"\""))
    }
}
