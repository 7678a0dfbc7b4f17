//! Binds again the views that an earlier release has misread.
//!
//! A view is stored bound. Up to `6b053e90` the binder dropped the [fences](Rel::fence) of `WITH` and `LIMIT ALL`, and
//! took a later name of a `WITH RECURSIVE` for a table's. The catalog does not say which release bound a view, so
//! each that has such words is compared with its text.
//!
//! Invariant: a view that means what its text does is left as it is, so doing this twice changes nothing more.

use std::collections::BTreeSet;
use std::sync::Arc;

use tributary_schema::{Catalog, Piece, Rel, View};
use tributary_value::{SqlError, SqlResult};

use crate::definition::{Viewpoint, record_view, words};

pub struct Rebound {
    pub catalog: Catalog,
    /// The views that have changed.
    pub mended: BTreeSet<String>,
    /// Those whose text cannot be bound, and which stay as they were.
    pub doubtful: Vec<(String, SqlError)>,
}

pub fn rebind_views(catalog: &Catalog) -> Rebound {
    let (mut catalog, mut mended, mut doubtful) = (catalog.clone(), BTreeSet::new(), Vec::new());
    // A view holds a copy of those that it reads, and so comes after them.
    for name in catalog.views_in_order() {
        let stored = catalog.views[&name].clone();
        let reads_mended = !stored.views.is_disjoint(&mended);
        if !reads_mended && !may_be_misread(&stored) {
            continue;
        }
        match bound_again(&stored, &catalog) {
            Ok(fresh) if !reads_mended && outline(&stored) == outline(&fresh) => {}
            Ok(fresh) => {
                catalog.views.insert(name.clone(), Arc::new(fresh));
                mended.insert(name);
            }
            Err(error) => doubtful.push((name, error)),
        }
    }
    Rebound { catalog, mended, doubtful }
}

fn may_be_misread(view: &View) -> bool {
    view.sql.0.iter().any(|piece| {
        let Piece::Text(text) = piece else { return false };
        words(text).map_or(true, |words| words.iter().any(|it| it.is("with") || it.is("all")))
    })
}

fn bound_again(view: &View, catalog: &Catalog) -> SqlResult<View> {
    record_view(&view.name, &Viewpoint::of(catalog).view(view)?, catalog)
}

/// Counts what was misread: the fences, and the names that were taken for relations. The bound queries cannot be
/// compared whole, since a table may have gained columns.
fn outline(view: &View) -> (usize, usize) {
    fn fences(rel: &Rel) -> usize {
        let beneath: usize = rel.inputs().into_iter().map(|(input, _)| fences(input)).sum();
        beneath + usize::from(rel.fenced().is_some())
    }
    let is_relation = |piece: &&Piece| matches!(piece, Piece::Table(_) | Piece::Relation { .. });
    (fences(&view.query.rel), view.sql.0.iter().filter(is_relation).count())
}
