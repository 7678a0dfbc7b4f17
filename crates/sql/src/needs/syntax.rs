//! What only the text of a query shows. Our parser is the latest release's, and its tree does not say
//! how a thing was written.

use pg_query::protobuf::{KeywordKind, ScanToken, Token};
use tributary_value::SqlResult;

use super::{Feature, Notes};
use crate::parse::{MAX_NAME, scan};

impl Notes {
    /// `text` is the statement that has been bound.
    pub fn text(&mut self, text: &str) -> SqlResult<()> {
        let tokens = scan(text)?;
        self.add_if(text.contains('\x0b'), Feature::VerticalTab);
        for (at, token) in tokens.iter().enumerate() {
            let written = &text[token.start as usize..token.end as usize];
            let next = |ahead: usize| tokens.get(at + ahead).map(ScanToken::token);
            let previous = tokens[..at].last().map(ScanToken::token);
            match token.token() {
                Token::Ident | Token::Uident => self.add_if(is_long(written), Feature::LongName),
                Token::Iconst | Token::Fconst => {
                    let is_decimal = written.bytes().all(|it| b"0123456789.eE+-".contains(&it));
                    self.add_if(!is_decimal, Feature::NumberSpelling);
                }
                Token::Similar => self.add(Feature::SubstringSimilar),
                Token::Search | Token::Cycle => {
                    self.add_if(previous == Some(Token::Ascii41), Feature::SearchClause);
                }
                Token::GroupP => self.add_if(
                    matches!(next(2), Some(Token::All | Token::Distinct)),
                    Feature::GroupQuantifier,
                ),
                _ => {}
            }
        }
        for start in std::mem::take(&mut self.labelled) {
            let entry = &tokens[tokens.partition_point(|token| token.start < start)..];
            self.add_if(is_bare_keyword(text, entry), Feature::KeywordLabel);
        }
        Ok(())
    }
}

fn is_long(name: &str) -> bool {
    let quoted = name.strip_prefix('"').and_then(|name| name.strip_suffix('"'));
    quoted.map_or(name.len(), |name| name.replace("\"\"", "\"").len()) > MAX_NAME
}

/// Whether the label that ends the entry of a select list at the start of `tokens` is a keyword with no `AS`.
fn is_bare_keyword(text: &str, tokens: &[ScanToken]) -> bool {
    use Token::{
        As, Ascii40, Ascii41, Ascii44, Ascii46, Ascii91, Ascii93, Except, Fetch, For, From,
    };
    use Token::{GroupP, Having, Intersect, Into, Limit, Offset, Order, Union, Where, Window};
    let (mut depth, mut last, mut earlier) = (0, None::<&ScanToken>, None);
    for token in tokens {
        depth += i32::from(matches!(token.token(), Ascii40 | Ascii91));
        depth -= i32::from(matches!(token.token(), Ascii41 | Ascii93));
        match (token.token(), last.map(ScanToken::token)) {
            _ if depth < 0 => break,
            _ if depth > 0 => {}
            // A column may have a keyword's name.
            (_, Some(Ascii46)) => {}
            (From, Some(Token::Distinct)) if matches!(earlier, Some(Token::Is | Token::Not)) => {}
            (As, _) => return false,
            (Ascii44 | From | Where | GroupP | Having | Window | Order | Limit | Offset, _) => {
                break;
            }
            (Fetch | For | Into | Union | Intersect | Except, _) => break,
            _ => {}
        }
        earlier = last.replace(token).map(ScanToken::token);
    }
    // That one is a keyword only in earlier releases.
    last.is_some_and(|label| {
        label.keyword_kind() != KeywordKind::NoKeyword
            || text[label.start as usize..label.end as usize].eq_ignore_ascii_case("recheck")
    })
}
