//! Cuts a text in three to suit three regular expressions, in one pass.
//!
//! The first piece is to be the shortest that can be, and then the second the longest. Each character
//! of the patterns is *marked* while a match can end with it. A mark holds the cuts that its match has
//! made so far. Where two meet the better is kept, since what follows is the same for both.

use std::cmp::Reverse;
use std::ops::Range;
use std::rc::Rc;

use super::regex::{Regex, first_token};
use crate::{SqlError, SqlResult};

/// The start and the end of the second piece, once they are known. The greater is the better.
type Mark = Option<(Reverse<usize>, usize)>;

/// The second piece. Each pattern must be one that [`Regex`] accepts, which bounds its size and depth.
pub(super) fn middle(text: &str, patterns: [&str; 3]) -> SqlResult<Option<Range<usize>>> {
    let [first, second, third] = patterns.map(|mut pattern| alternatives(&mut pattern));
    let (mut first, mut second, mut third) = (first?, second?, third?);
    let mut at = 0;
    loop {
        let begun = (at == 0).then_some((Reverse(0), 0));
        let started = first.leaving(begun).map(|_| (Reverse(at), 0));
        let ended = second.leaving(started).map(|(start, _)| (start, at));
        let Some(character) = text[at..].chars().next() else {
            return Ok(third.leaving(ended).map(|(Reverse(start), end)| start..end));
        };
        let character = &text[at..at + character.len_utf8()];
        first.advance(begun, character)?;
        second.advance(started, character)?;
        third.advance(ended, character)?;
        at += character.len();
    }
}

#[derive(Clone)]
struct Node {
    kind: Kind,
    may_be_empty: bool,
    /// Of the best match that ends with the last character.
    mark: Mark,
}

#[derive(Clone)]
enum Kind {
    Any,
    Plain(char),
    Class(Rc<Regex>),
    Sequence(Vec<Node>),
    Either(Vec<Node>),
    /// Once or more.
    Repeated(Box<Node>),
}

impl Node {
    fn new(kind: Kind) -> Node {
        let may_be_empty = match &kind {
            Kind::Any | Kind::Plain(_) | Kind::Class(_) => false,
            Kind::Sequence(nodes) => nodes.iter().all(|it| it.may_be_empty),
            Kind::Either(nodes) => nodes.iter().any(|it| it.may_be_empty),
            Kind::Repeated(node) => node.may_be_empty,
        };
        Node { kind, may_be_empty, mark: None }
    }

    /// The mark that what follows is entered with, if this is entered with `entering`.
    fn leaving(&self, entering: Mark) -> Mark {
        self.mark.max(entering.filter(|_| self.may_be_empty))
    }

    fn advance(&mut self, mut entering: Mark, character: &str) -> SqlResult<()> {
        let mut mark = None;
        match &mut self.kind {
            Kind::Any => mark = entering,
            Kind::Plain(plain) => mark = entering.filter(|_| character.starts_with(*plain)),
            Kind::Class(class) => {
                if entering.is_some() && class.over(character)?.is_match(character) {
                    mark = entering;
                }
            }
            Kind::Sequence(nodes) => {
                for node in nodes {
                    let next = node.leaving(entering);
                    node.advance(entering, character)?;
                    (entering, mark) = (next, node.leaving(mark));
                }
            }
            Kind::Either(nodes) => {
                for node in nodes {
                    node.advance(entering, character)?;
                    mark = mark.max(node.mark);
                }
            }
            Kind::Repeated(node) => {
                node.advance(entering.max(node.mark), character)?;
                mark = node.mark;
            }
        }
        self.mark = mark;
        Ok(())
    }
}

/// Returns whether `rest` began with `prefix`.
fn skip(rest: &mut &str, prefix: &str) -> bool {
    rest.strip_prefix(prefix).map(|after| *rest = after).is_some()
}

/// Up to the end of a group, or of the pattern.
fn alternatives(rest: &mut &str) -> SqlResult<Node> {
    let (mut arms, mut nodes) = (Vec::new(), Vec::new());
    while !rest.is_empty() && !skip(rest, ")") {
        if skip(rest, "|") {
            arms.push(Node::new(Kind::Sequence(std::mem::take(&mut nodes))));
        } else {
            let node = element(rest)?;
            repeat(node, bounds(rest), &mut nodes);
        }
    }
    arms.push(Node::new(Kind::Sequence(nodes)));
    Ok(Node::new(Kind::Either(arms)))
}

fn element(rest: &mut &str) -> SqlResult<Node> {
    if skip(rest, "(?:") || skip(rest, "(") {
        return alternatives(rest);
    }
    let length = match first_token(rest).unwrap_or_default() {
        r"\A" | "^" | "$" => return Err(SqlError::unsupported("an anchor in this pattern")),
        r"\x" => 4,
        r"\u" => 6,
        r"\U" => 10,
        token => token.len(),
    };
    let token;
    (token, *rest) = rest.split_at_checked(length).unwrap_or((rest, ""));
    Ok(Node::new(match token.parse() {
        Ok('.') => Kind::Any,
        Ok(plain) => Kind::Plain(plain),
        Err(_) => Kind::Class(Regex::get(token, false)?),
    }))
}

/// The least and the most times that the quantifier at the start of `rest` allows, if there is one.
fn bounds(rest: &mut &str) -> (usize, Option<usize>) {
    let bounds = if skip(rest, "*") {
        (0, None)
    } else if skip(rest, "+") {
        (1, None)
    } else if skip(rest, "?") {
        (0, Some(1))
    } else if let Some((bounds, after)) = rest.strip_prefix('{').and_then(|it| it.split_once('}')) {
        *rest = after;
        let (least, most) = bounds.split_once(',').unwrap_or((bounds, bounds));
        (least.parse().unwrap_or(0), most.parse().ok())
    } else {
        return (1, Some(1));
    };
    // A lazy one allows the same.
    skip(rest, "?");
    bounds
}

/// Appends the copies of `node` that its bounds ask for.
fn repeat(node: Node, (least, most): (usize, Option<usize>), nodes: &mut Vec<Node>) {
    let count = most.unwrap_or(least.max(1));
    for (at, mut copy) in std::iter::repeat_n(node, count).enumerate() {
        if most.is_none() && at + 1 == count {
            copy = Node::new(Kind::Repeated(Box::new(copy)));
        }
        copy.may_be_empty |= at >= least;
        nodes.push(copy);
    }
}
