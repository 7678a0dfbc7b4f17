//! Turning notices into changes.
//!
//! Invariant: for one key and one shard, changes come either all from inline notices or all from
//! one pull, so none is counted twice.

use rustc_hash::FxHashSet;
use tributary_epoch::{Advance, Notice, Span};
use tributary_schema::{KeyHash, SourceId};

use super::{Fetcher, ReadClass, ReadError};
use crate::messages::{Answer, Question};
use crate::{KeyChanges, Selection, Sieve};

/// The size of a portion that needs no more time than any bulky read.
pub(super) const USUAL_ROOM: usize = 8 << 20;

/// What successive advances of one shard say about some keys.
pub(crate) struct Trail {
    /// Covers them all. The advances in between have no notice for the keys, so it does no harm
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

    /// Adds a later advance. `named` picks those of its notices that may name the keys. Changes at
    /// places after `last` may be left out.
    pub fn extend(
        &mut self,
        Advance { span, notices }: &Advance,
        named: impl Fn(&Notice) -> bool,
        last: Option<&[u8]>,
    ) {
        self.span.through = span.through;
        self.span.prepares.extend(&span.prepares);
        self.span.prepares.sort_unstable();
        self.inline = self.inline.take().and_then(|mut inline| {
            let riders = notices.riders_through(named, last)?.into_iter();
            inline.extend(riders.filter(|rider| !rider.changes.is_empty()));
            Some(inline)
        });
    }
}

impl Answer {
    pub(super) fn into_changes(self) -> Result<Vec<KeyChanges>, ReadError> {
        let Answer::Changes(changes) = self else { return Err(ReadError::Unavailable) };
        Ok(changes)
    }
}

/// See [`Shards::advance_changes`](super::Shards::advance_changes).
pub(super) async fn of_advance(
    fetcher: &Fetcher,
    advance: &Advance,
    wanted: &[(SourceId, KeyHash)],
) -> Result<Vec<KeyChanges>, ReadError> {
    let name = |notice: &Notice| (notice.source(), notice.hash());
    let bare = advance.notices.iter().filter(|notice| !notice.is_inline());
    let bare: FxHashSet<_> = bare.map(name).collect();
    let (mut hashes, mut inline): (Vec<_>, Vec<_>) = wanted.iter().partition(|(source, hash)| {
        bare.contains(&(*source, Some(*hash))) || bare.contains(&(*source, None))
    });
    inline.sort_unstable();
    let is_riding = |notice: &Notice| {
        notice.hash().is_some_and(|hash| inline.binary_search(&(notice.source(), hash)).is_ok())
    };
    let mut changes = advance.notices.riders(is_riding).unwrap_or_else(|| {
        hashes.extend(&inline);
        Vec::new()
    });
    if !hashes.is_empty() {
        let selection = Selection::Named { hashes, sources: Vec::new() };
        changes.extend(pull(fetcher, &advance.span, selection).await?);
    }
    Ok(changes)
}

/// Pulls what `span` changed of `selection`, without looking at notices.
pub(crate) async fn pull(
    fetcher: &Fetcher,
    span: &Span,
    selection: Selection,
) -> Result<Vec<KeyChanges>, ReadError> {
    let question = Question::Changes { span: span.clone(), selection };
    let mut answers = fetcher.fetch([(span.shard, question)], ReadClass::Maintenance).await?;
    answers.remove(0).into_changes()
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

/// Like [`pull`], but of only as much of `span` as makes one message. It also returns what is left.
pub(crate) async fn pull_portion(
    fetcher: &Fetcher,
    span: &Span,
    selection: Selection,
) -> Result<(Vec<KeyChanges>, Option<Span>), ReadError> {
    let mut room = USUAL_ROOM;
    loop {
        let question = Question::Portion { span: span.clone(), selection: selection.clone(), room };
        match fetcher.fetch([(span.shard, question)], ReadClass::Maintenance).await?.remove(0) {
            Answer::Portion(changes, rest) => return Ok((changes, rest)),
            Answer::Oversized(bytes) if bytes > room => room = bytes,
            _ => return Err(ReadError::Unavailable),
        }
    }
}
