//! Portals: statements with their parameters, and the rows that a client has yet to fetch.
//!
//! A closed portal keeps its buffers for the next one, so binding usually allocates nothing.

use std::sync::Arc;

use tributary_sql::{Control, Statement};
use tributary_value::heap::{self, Claim};
use tributary_value::wire::Format;
use tributary_value::{SqlError, SqlResult, SqlState, Type, Value};

use super::ahead::Ahead;
use super::rows::Rows;
use crate::codec::{Body, violation};
use crate::prepared::Prepared;
use crate::session::{Call, Held, Name, reads_tables};

/// They are searched one by one, and clients seldom have more than one.
const MAX_PORTALS: usize = 256;
/// No more are opened while the open ones hold this much, apart from the rows that were read ahead.
/// None of those are kept beyond as much in rows.
pub const MAX_HELD_BYTES: usize = 128 << 20;
/// A closed one keeps room for no more than this many.
const KEPT_PARAMS: usize = 1024;

pub struct Portal {
    name: Name,
    pub statement: Arc<Held>,
    params: Vec<Value>,
    pub formats: Vec<Format>,
    pub stage: Stage,
    /// How many savepoints it was bound under, of those that remain.
    depth: usize,
}

pub enum Stage {
    Bound,
    /// Its cache was asked, and did not have the answer at hand.
    Missed,
    Overtaken(Box<Ahead>),
    Ran(Rows),
    /// Its `Execute` failed. It is still there after a `ROLLBACK TO` a later savepoint.
    Failed,
}

impl Portal {
    /// Whether it is a query of tables that has nothing to show for its `Bind` yet.
    fn is_unread(&self) -> bool {
        matches!(self.stage, Stage::Bound | Stage::Missed)
            && matches!(&self.statement.0.statement, Statement::Select { query, .. } if reads_tables(&query.rel))
    }

    pub fn locks(&self) -> bool {
        self.statement.0.locks()
    }

    pub fn call(&self) -> Call<'_> {
        Call { prepared: &self.statement.0, params: &self.params, formats: &self.formats }
    }

    fn clear(&mut self) {
        self.name.clear();
        self.name.shrink_to_fit();
        self.params.clear();
        self.params.shrink_to(KEPT_PARAMS);
        self.formats.clear();
        self.stage = Stage::Bound;
    }

    fn bytes_of_rows(&self) -> usize {
        match &self.stage {
            Stage::Ran(rows) => rows.bytes(),
            Stage::Overtaken(ahead) if let Some(Ok(rows)) = &ahead.outcome => rows.bytes(),
            _ => 0,
        }
    }

    /// What its client has asked it to hold.
    fn bytes(&self) -> usize {
        let rows = if let Stage::Ran(rows) = &self.stage { rows.bytes() } else { 0 };
        self.bound_bytes() + self.statement.0.weight() + rows
    }

    fn bound_bytes(&self) -> usize {
        let values: usize = self.params.iter().map(Value::heap_size).sum();
        self.name.len() + size_of_val(&self.params[..]) + values
    }
}

/// Reads the parameters, and the result's formats, from what follows the names in a `Bind` message.
pub fn read_bind(
    prepared: &Prepared,
    mut body: Body,
    params: &mut impl Extend<Value>,
    formats: &mut impl Extend<Format>,
) -> SqlResult<()> {
    let wanted = prepared.params.len();
    let codes = body.formats(wanted, "parameters")?;
    let supplied = body.count()?;
    if supplied != wanted {
        return Err(violation(format!(
            "bind message supplies {supplied} parameters, but prepared statement requires {wanted}"
        )));
    }
    for (i, ty) in prepared.params.iter().enumerate() {
        params.extend([match (&prepared.zone, codes.get(i)) {
            (Some(zone), Format::Text) if crate::codec::is_instant(*ty) => {
                let text = body.value(Type::Text, Format::Text)?;
                text.as_str().map_or(Ok(Value::Null), |text| zone.parse(text, *ty))?
            }
            (_, format) => body.value_in(&prepared.catalog, *ty, format)?,
        }]);
    }
    let columns = prepared.fields().len();
    let codes = body.formats(columns, "columns")?;
    formats.extend((0..columns).map(|i| codes.get(i)));
    body.end()
}

#[derive(Default)]
pub struct Portals {
    /// The open ones come first, in the order of their `Bind`s.
    slots: Vec<Portal>,
    open: usize,
    /// For their names and parameters. Statements and rows have room of their own.
    claim: Claim,
}

impl Portals {
    pub fn are_closed(&self) -> bool {
        self.open == 0
    }

    fn position(&self, name: &[u8]) -> Option<usize> {
        self.slots[..self.open].iter().position(|portal| portal.name.iter().eq(name))
    }

    /// The name of the cursor that `statement` is about, if that is one of these.
    pub fn named_by<'a>(&self, statement: &'a Statement) -> Option<&'a [u8]> {
        let (Statement::Fetch { name, .. } | Statement::Close(Some(name))) = statement else {
            return None;
        };
        self.position(name.as_bytes()).map(|_| name.as_bytes())
    }

    /// After `control` has left `depth` savepoints. Portals end with the transaction or the savepoint that
    /// they were bound in, except the one that ran it, which may still be described.
    pub fn follow(&mut self, control: &Control, depth: usize, running: Option<&[u8]>) {
        let ended = match control {
            Control::Commit | Control::Rollback => 0,
            Control::RollbackTo(_) => depth,
            Control::Release(_) => usize::MAX,
            _ => return,
        };
        for at in (0..self.open).rev() {
            let portal = &mut self.slots[at];
            let (bound_at, name) = (portal.depth, portal.name.clone());
            portal.depth = bound_at.min(depth);
            if let Stage::Ran(rows) = &mut portal.stage {
                rows.follow(ended, depth);
            }
            if bound_at >= ended && running != Some(&name[..]) {
                self.close(&name);
            }
        }
    }

    /// Whether any query but that of `except` would be overtaken by what comes next.
    pub fn has_unread(&self, except: Option<&[u8]>) -> bool {
        self.slots[..self.open].iter().any(|it| except != Some(&it.name[..]) && it.is_unread())
    }

    pub fn first_unread(&mut self) -> Option<&mut Portal> {
        self.slots[..self.open].iter_mut().find(|it| it.is_unread())
    }

    pub fn get(&mut self, name: &[u8]) -> SqlResult<&mut Portal> {
        let position = self.position(name).ok_or_else(|| {
            let message = format!("portal \"{}\" does not exist", name.escape_ascii());
            SqlError::new(SqlState::INVALID_CURSOR_NAME, message)
        })?;
        Ok(&mut self.slots[position])
    }

    /// Opens a portal from the rest of a `Bind` message.
    pub fn bind(
        &mut self,
        name: &[u8],
        statement: &Arc<Held>,
        depth: usize,
        body: Body,
    ) -> SqlResult<()> {
        let portal = self.vacancy(name, statement)?;
        portal.depth = depth;
        read_bind(&statement.0, body, &mut portal.params, &mut portal.formats)?;
        let bytes = self.slots[..=self.open].iter().map(Portal::bound_bytes).sum();
        self.claim.resize(bytes).inspect_err(|_| self.slots.truncate(self.open))?;
        self.open += 1;
        Ok(())
    }

    /// The first closed slot, emptied.
    fn vacancy(&mut self, name: &[u8], statement: &Arc<Held>) -> SqlResult<&mut Portal> {
        if name.is_empty() {
            self.close(name);
        } else if self.position(name).is_some() {
            let message = format!("portal \"{}\" already exists", name.escape_ascii());
            return Err(SqlError::new(SqlState::DUPLICATE_CURSOR, message));
        } else {
            // Each may keep a statement alive that was too small to be refused by itself.
            let others = self.slots[..self.open].iter().map(|portal| &portal.statement);
            let others = others.filter(|other| !Arc::ptr_eq(other, statement));
            heap::check_reserve(others.map(|other| other.0.bytes()).sum())?;
        }
        if self.open == MAX_PORTALS || self.bytes() + name.len() > MAX_HELD_BYTES {
            let message = "too many portals are open, or they hold too much";
            return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
        }
        if let Some(portal) = self.slots.get_mut(self.open) {
            if !Arc::ptr_eq(&portal.statement, statement) {
                portal.statement = statement.clone();
            }
        } else {
            let ((name, params, formats), statement) = (Default::default(), statement.clone());
            self.slots.push(Portal {
                name,
                statement,
                params,
                formats,
                stage: Stage::Bound,
                depth: 0,
            });
        }
        let portal = &mut self.slots[self.open];
        portal.clear();
        portal.name.extend_from_slice(name);
        Ok(portal)
    }

    pub fn bytes_of_rows(&self) -> usize {
        self.slots[..self.open].iter().map(Portal::bytes_of_rows).sum()
    }

    fn bytes(&self) -> usize {
        self.slots[..self.open].iter().map(Portal::bytes).sum()
    }

    pub fn close(&mut self, name: &[u8]) {
        if let Some(position) = self.position(name) {
            self.slots[position].clear();
            self.open -= 1;
            self.slots[position..=self.open].rotate_left(1);
            self.slots.truncate(self.open + 1);
        }
    }

    pub fn close_all(&mut self) {
        self.slots.truncate(1);
        self.slots.iter_mut().for_each(Portal::clear);
        (self.open, self.claim) = (0, Claim::default());
    }
}
