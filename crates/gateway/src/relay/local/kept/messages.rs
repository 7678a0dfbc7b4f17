//! The messages of a batch that are about a query with no native cache.
//!
//! Invariant: such a statement's `Parse` is answered only if its batch goes on to use a kept result of it,
//! which shows that PostgreSQL accepts it.

use std::sync::Arc;

use bytes::Bytes;
use tributary_kept::Kept;
use tributary_scan::untraced;

use super::Question;
use crate::relay::conversation::{Keeping, Statement};
use crate::relay::local::{Attempt, Draft, require};
use crate::relay::routes::Route;
use crate::relay::{Client, RelayedSession};

/// The end of a `Bind` that has no parameters, and asks for text.
const UNBOUND: &[u8] = &[0; 6];

impl Draft {
    /// For the unnamed statement that this batch has parsed, if any.
    pub(super) fn prove(&mut self, shape: u64, kept: &Kept) {
        self.is_unproven = false;
        if let Some((_, statement)) = self.parsed.iter_mut().find(|it| it.0.is_empty()) {
            statement.keeping = Keeping::Agreed(shape);
            statement.told.get_or_insert_with(|| kept.description.clone());
        }
    }
}

impl<C: Client> RelayedSession<'_, C> {
    /// For a simple query.
    pub(in crate::relay::local) async fn kept_query(
        &mut self,
        route: Arc<Route>,
        text: &str,
        draft: &mut Draft,
    ) -> Attempt<Arc<Kept>> {
        let definition = Bytes::from([&*untraced(text.as_bytes()), &[0; 3]].concat());
        self.kept(
            &Question { route, definition, binding: Some(UNBOUND), limit: 0, prepared_as: None },
            draft,
        )
        .await
    }

    /// A statement's route and definition, if its results may be kept.
    pub(in crate::relay::local) fn keepable(
        &mut self,
        name: &[u8],
        draft: &Draft,
    ) -> Option<(Arc<Route>, Bytes)> {
        let of = |it: &Statement| {
            let route = it.route.as_ref().filter(|it| it.may_be_kept)?;
            Some((route.clone(), route.definition.clone()))
        };
        match draft.parsed.iter().find(|it| *it.0 == *name) {
            Some((_, statement)) => of(statement),
            None => self.route_statement(name).and_then(|_| of(self.talk.statement(name)?)),
        }
    }

    /// For a statement's `Bind`, or without a `binding` for its `Describe`. `None` if it is of another kind.
    pub(in crate::relay::local) async fn kept_statement(
        &mut self,
        name: &[u8],
        binding: Option<&[u8]>,
        limit: u32,
        draft: &mut Draft,
    ) -> Attempt<Option<Arc<Kept>>> {
        let Some((route, definition)) = self.keepable(name, draft) else { return Ok(None) };
        let prepared_as = draft.parsed.iter().all(|it| *it.0 != *name).then_some(name);
        let question = Question { route, definition, binding, limit, prepared_as };
        require(binding.is_none_or(|it| !it.is_empty()))?;
        Box::pin(self.kept(&question, draft)).await.map(Some)
    }
}
