//! Takes out of a view's text each `WITH` query that nothing reads.
//!
//! Such a query is not in the bound view, so nothing can show what its names meant. It never runs, either.
//!
//! Invariant: a query stays if its name comes again anywhere that a relation's could.

use std::ops::Range;

use tributary_sql::{Word, words};

pub(super) fn without_unused_queries(text: &str) -> String {
    let mut text = text.to_owned();
    while let Some(unused) = words(&text).ok().and_then(|words| first_unused(&words)) {
        text.replace_range(unused, "");
    }
    text
}

/// The bytes to take out.
fn first_unused(words: &[Word]) -> Option<Range<usize>> {
    let mut clauses = (0..words.len()).filter(|at| words[*at].is("with"));
    clauses.find_map(|with| {
        let mut name = with + 1;
        loop {
            let next = end_of_query(words, name)?;
            let has_more = words.get(next)?.is(",");
            let (from, to) = match has_more {
                _ if is_read(&words[name].text, &words[next - 1..]) => {
                    name = has_more.then_some(next + 1)?;
                    continue;
                }
                true => (words[name].range.start, words.get(next + 1)?.range.start),
                false if name == with + 1 => (words[with].range.start, words[next].range.start),
                false => (words[name - 1].range.start, words[next - 1].range.end),
            };
            return Some(from..to);
        }
    })
}

/// The word after `name [(columns)] AS [[NOT] MATERIALIZED] (query)`, if that is what starts there.
fn end_of_query(words: &[Word], name: usize) -> Option<usize> {
    let skip = |at: usize, word| at + usize::from(words.get(at).is_some_and(|it| it.is(word)));
    let keyword = after_parentheses(words, name + 1).unwrap_or(name + 1);
    words.get(keyword).filter(|it| it.is("as"))?;
    after_parentheses(words, skip(skip(keyword + 1, "not"), "materialized"))
}

fn after_parentheses(words: &[Word], start: usize) -> Option<usize> {
    words.get(start).filter(|it| it.is("("))?;
    let mut depth = 0;
    let length = words[start..].iter().position(|word| {
        depth += i32::from(word.is("(")) - i32::from(word.is(")"));
        depth == 0
    });
    Some(start + length? + 1)
}

fn is_read(name: &str, rest: &[Word]) -> bool {
    let leads =
        |word: &Word| ["from", "join", "table", "only", ",", "("].iter().any(|it| word.is(it));
    rest.windows(2).any(|pair| leads(&pair[0]) && pair[1].text == name)
}
