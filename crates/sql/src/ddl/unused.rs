//! What a view needs only for a `WITH` query that nothing reads.
//!
//! Such a query is not in the bound view. But it is in the text, which has to load when it is dumped.

use tributary_schema::{Catalog, Table, View};
use tributary_value::SqlResult;

use super::Editor;
use super::lineage::reads_column;
use super::view_text::{has_stand_in, meaning};
use crate::bind::Wording;

/// `None` without a `WITH`, or if the text is stale and its names now lead to other tables.
pub(super) fn wording_with(view: &View, catalog: &Catalog) -> Option<Wording> {
    let has_with = view.sql.to_ascii_lowercase().contains("with");
    let (query, wording) = has_with.then(|| meaning(&view.sql, catalog))??;
    (query.rel.tables() == view.query.rel.tables()).then_some(wording)
}

impl Editor {
    /// After a drop. Refuses it if such a query names what has gone, or else drops its view.
    pub(super) fn drop_unused_readers(&mut self, cascade: bool) -> SqlResult<()> {
        for view in self.catalog.views.clone().values() {
            if let Some(subject) = self.lost_by(view) {
                self.cascade(&subject, vec![format!("view {}", view.name)], cascade)?;
                self.catalog.views.remove(&view.name);
            }
        }
        let before = self.original.views.clone();
        let gone = before.keys().filter(|it| !self.catalog.views.contains_key(*it));
        self.drop_views(&Vec::from_iter(gone.map(String::as_str)), cascade)
    }

    fn lost_by(&self, view: &View) -> Option<String> {
        let (before, now) = (&self.original, &self.catalog);
        let Wording { mentions, unused, .. } = wording_with(view, before)?;
        for mention in mentions {
            let old = before.tables.get(&mention.table)?;
            let Some(new) = now.tables.get(&old.id) else {
                return Some(format!("table {}", old.name));
            };
            let is_lost = |at: usize| {
                new.columns[at].hidden && unused.iter().any(|rel| reads_column(rel, old.id, at))
            };
            if let Some((_, column)) = old.visible_columns().find(|(at, _)| is_lost(*at))
                && self.misses_column(view, old)
            {
                return Some(format!("column {} of table {}", column.name, old.name));
            }
        }
        let mut gone = before.sequences.values().filter(|it| !now.sequences.contains_key(&it.id));
        let sequence = gone.find(|it| unused.iter().any(|rel| it.is_used_by(rel)))?;
        Some(format!("sequence {}", sequence.name))
    }

    /// A `*` may have grown, and a stand-in lists every column. Neither shows that the view needs one.
    fn misses_column(&self, view: &View, table: &Table) -> bool {
        !has_stand_in(&view.sql, table) && meaning(&view.sql, &self.catalog).is_none()
    }
}
