//! Turning notices into changes.
//!
//! Invariant: for one key and one shard, changes come either all from bodies or all from
//! one pull, so none is counted twice.

use smallvec::SmallVec;
use tributary_epoch::{Body, Column, Notice, Span, Sweep};
use tributary_schema::{KeyHash, SourceId};

use super::{Fetcher, ReadClass, ReadError};
use crate::messages::{Answer, Question};
use crate::{KeyChanges, Pulled, Selection, Sieve};

/// The size of a portion that needs no more time than any bulky read.
pub(super) const USUAL_ROOM: usize = 8 << 20;

/// A notice, or without a hash a sweep.
pub(crate) struct Mention<'a> {
    /// Its position among the frame's.
    pub span: usize,
    pub hash: Option<KeyHash>,
    pub body: Option<Body<'a>>,
}

/// Some notices and sweeps of one frame, by span. Those of one key are in the order in which they apply.
pub(crate) fn mentions<'a>(
    column: Column<'a>,
    sweeps: impl IntoIterator<Item = &'a Sweep>,
) -> SmallVec<[Mention<'a>; 2]> {
    let swept = sweeps.into_iter().map(|it| Mention { span: it.span, hash: None, body: None });
    let noticed = |Notice { span, hash, body, .. }| Mention { span, hash: Some(hash), body };
    let mut all = SmallVec::from_iter(swept.chain(column.iter().map(noticed)));
    all.sort_by_key(|it: &Mention| it.span);
    all
}

/// What successive spans of one shard say about some keys.
pub(crate) struct Trail {
    /// Covers them all. The spans in between have no notice for the keys, so it does no harm
    /// that it covers their plain writes too.
    pub span: Span,
    /// `None` once a notice has called for a pull.
    pub inline: Option<Vec<KeyChanges>>,
}

impl Trail {
    /// An empty trail that starts where `span` does.
    pub fn before(span: &Span) -> Self {
        let span = Span { through: span.after, prepares: Vec::new(), ..*span };
        Self { span, inline: Some(Vec::new()) }
    }

    /// Adds a [`Mention`] by the last span or a later one. Changes at places after `last` may be left out.
    pub fn extend(&mut self, span: &Span, body: Option<Body>, last: Option<&[u8]>) {
        self.span.through = span.through;
        // No two spans have the same prepare.
        if span.prepares.first().is_some_and(|it| self.span.prepares.binary_search(it).is_err()) {
            self.span.prepares.extend(&span.prepares);
            self.span.prepares.sort_unstable();
        }
        match self.inline.as_mut().zip(body) {
            Some((inline, body)) => inline.extend(body.open_through(last)),
            None => self.inline = None,
        }
    }
}

/// Pulls what `span` changed of `selection`, without looking at notices.
pub(crate) async fn pull(
    fetcher: &Fetcher,
    span: &Span,
    selection: Selection,
    may_abridge: bool,
) -> Result<Pulled, ReadError> {
    let question = Question::Changes { span: span.clone(), selection, may_abridge };
    match fetcher.fetch([(span.shard, question)], ReadClass::Maintenance).await?.remove(0) {
        Answer::Changes(pulled) => Ok(pulled),
        _ => Err(ReadError::Unavailable),
    }
}

/// See [`Shards::changed_keys`](super::Shards::changed_keys).
pub(super) async fn keys(
    fetcher: &Fetcher,
    span: &Span,
    source: SourceId,
    among: Sieve,
) -> Result<Vec<KeyHash>, ReadError> {
    let question = Question::Keys { span: span.clone(), source, among };
    match fetcher.fetch([(span.shard, question)], ReadClass::Maintenance).await?.remove(0) {
        Answer::Keys(hashes) => Ok(hashes),
        _ => Err(ReadError::Unavailable),
    }
}

/// Like [`pull`], but of only about the first `bytes` of the span's records. It also returns what is left.
pub(crate) async fn pull_portion(
    fetcher: &Fetcher,
    (span, bytes): (&Span, usize),
    selection: Selection,
) -> Result<(Vec<KeyChanges>, Option<Span>), ReadError> {
    let mut room = USUAL_ROOM;
    loop {
        let question =
            Question::Portion { span: span.clone(), selection: selection.clone(), bytes, room };
        match fetcher.fetch([(span.shard, question)], ReadClass::Maintenance).await?.remove(0) {
            Answer::Portion(changes, rest) => return Ok((changes, rest)),
            Answer::Oversized(needed) if needed > room => room = needed,
            _ => return Err(ReadError::Unavailable),
        }
    }
}
