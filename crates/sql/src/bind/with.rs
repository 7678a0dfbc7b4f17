//! The queries of `WITH`, each of which is written out wherever it is named.
//!
//! Invariant: a name means what it does in PostgreSQL. Under `RECURSIVE`, every query of the list sees
//! every name of it, so one that names a later query is bound again after that.

use pg_query::protobuf::CteMaterialize;
use tributary_schema::Rel;
use tributary_value::SqlResult;

use super::from::Named;
use super::{Binder, check_list, rel_size};
use crate::ast::{self, each, pg, required};
use crate::error::{At, bail, refuse, unsupported};
use crate::reference::shift;

/// What it counts as to start a query again, in copied nodes. Nested lists could do so without end.
const RESTART: usize = 500;

pub(super) struct Cte {
    pub name: String,
    pub state: State,
    /// How many levels there were where it was bound.
    pub levels: usize,
    materialize: CteMaterialize,
    pub uses: usize,
}

pub(super) enum State {
    Unbound,
    /// It names one that is being bound.
    Waiting,
    /// It is being bound, and has not come to a step.
    Started,
    /// Its step is being bound, in which its name means [`Rel::Working`].
    Recursing(Named),
    Bound(Named),
}

/// What binding a query counts, which must not be counted twice if that is bound again.
pub(super) struct Counts {
    uses: Vec<usize>,
    locking: usize,
}

impl Binder<'_> {
    pub(super) fn with<T>(
        &mut self,
        with: Option<&pg::WithClause>,
        bind: impl FnOnce(&mut Self) -> SqlResult<T>,
    ) -> SqlResult<T> {
        let Some(with) = with else { return bind(self) };
        let outer = self.ctes.len();
        let bound = self.add_queries(with).and_then(|()| bind(self));
        self.ctes.truncate(outer);
        bound
    }

    fn add_queries(&mut self, with: &pg::WithClause) -> SqlResult<()> {
        check_list(with.ctes.len())?;
        let (first, levels) = (self.ctes.len(), self.levels.len());
        let written = Vec::from_iter(each!(CommonTableExpr, with.ctes).map(|it| &**it));
        for cte in &written {
            let (name, materialize) = (cte.ctename.clone(), cte.ctematerialized());
            if self.ctes[first..].iter().any(|known| known.name == name) {
                bail!(DUPLICATE_ALIAS, "WITH query name \"{name}\" specified more than once");
            }
            let state = if with.recursive { State::Unbound } else { self.cte(cte, None)? };
            self.ctes.push(Cte { name, state, levels, materialize, uses: 0 });
        }
        let mut due = Vec::from_iter((first..self.ctes.len()).rev());
        while let Some(&at) = due.last() {
            if let State::Bound(_) = self.ctes[at].state {
                due.pop();
                continue;
            }
            let (counts, params) = (self.counts(), self.params.clone());
            self.ctes[at].state = State::Started;
            let mut state = self.cte(written[at - first], Some(at));
            if let Some(awaited) = self.awaited.take_if(|awaited| *awaited >= first) {
                self.charge(RESTART)?;
                self.restore(counts);
                (self.params, state) = (params, Ok(State::Waiting));
                due.push(awaited);
            }
            let cte = &mut self.ctes[at];
            (cte.state, cte.levels, cte.uses) = (state?, levels, 0);
        }
        Ok(())
    }

    /// Under `RECURSIVE`, it already has an `entry`.
    fn cte(&mut self, cte: &pg::CommonTableExpr, entry: Option<usize>) -> SqlResult<State> {
        let query = ast::select(required(&cte.ctequery)?)?;
        let alias =
            pg::Alias { aliasname: cte.ctename.clone(), colnames: cte.aliascolnames.clone() };
        let Named { rel, scope } = if let Some(at) = entry {
            refuse(&[
                (cte.search_clause.is_some(), "SEARCH"),
                (cte.cycle_clause.is_some(), "CYCLE"),
            ])?;
            self.recursion(at, &alias, query)?
        } else {
            self.subquery_rows(query)?
        };
        let rel = if rel.is_volatile() || rel.locks_rows() { Rel::once(rel) } else { rel };
        Ok(State::Bound(Named { rel, scope: scope.aliased(Some(&alias)).at(cte.location)? }))
    }

    pub(super) fn counts(&self) -> Counts {
        Counts { uses: self.ctes.iter().map(|cte| cte.uses).collect(), locking: self.locking }
    }

    pub(super) fn restore(&mut self, Counts { uses, locking }: Counts) {
        self.ctes.iter_mut().zip(uses).for_each(|(cte, uses)| cte.uses = uses);
        self.locking = locking;
    }

    pub(super) fn cte_named(&self, name: &pg::RangeVar) -> Option<usize> {
        let cte = self.ctes.iter().rposition(|cte| cte.name == name.relname);
        cte.filter(|_| name.schemaname.is_empty())
    }

    pub(super) fn inline_cte(&mut self, index: usize) -> SqlResult<Named> {
        let Cte { name, state, levels, materialize, uses } = &mut self.ctes[index];
        let named = match state {
            State::Recursing(named) | State::Bound(named) => named,
            State::Unbound => {
                self.awaited = Some(index);
                return unsupported("naming a later query of WITH here");
            }
            State::Waiting => return unsupported("mutual recursion between queries of WITH"),
            State::Started => bail!(
                INVALID_RECURSION,
                "recursive query \"{name}\" does not have the form non-recursive-term UNION [ALL] recursive-term"
            ),
        };
        if *uses > 0 && named.rel.is_once() && named.rel.is_volatile() {
            return unsupported("a volatile function in a WITH query that is read more than once");
        }
        *uses += 1;
        let (mut rel, scope) = (named.rel.clone(), named.scope.clone());
        shift(&mut rel, (self.levels.len() - *levels) as isize);
        let is_materialized = match materialize {
            CteMaterialize::Always => true,
            CteMaterialize::Never => false,
            _ => *uses > 1,
        };
        self.charge(rel_size(&rel))?;
        // Neither a recursion nor a query that is volatile or locks lets a condition in anyway.
        let needs_fence = is_materialized && matches!(rel, Rel::Project { .. });
        Ok(Named { rel: if needs_fence { Rel::fence(rel) } else { rel }, scope })
    }
}
