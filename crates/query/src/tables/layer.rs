//! The rows that a transaction has written to one table, in each order that it has read them in.
//!
//! Invariant: each order lists exactly the rows that have not been deleted.

use std::collections::BTreeMap;
use std::ops::Bound;

use parking_lot::Mutex;
use tributary_schema::Table;
use tributary_shard::KeyRange;
use tributary_value::{Direction, Row, Value, key};

use super::Page;

#[derive(Debug, Default)]
pub(super) struct Layer {
    /// Whether nothing below shows through.
    pub opaque: bool,
    /// Whether it cannot be read at all.
    pub is_spooled: bool,
    /// `None` if it was deleted.
    rows: BTreeMap<Vec<u8>, Option<Row>>,
    orders: Mutex<Vec<Order>>,
}

/// Each with its value in a row that was written before the column was added.
type Columns = Vec<(usize, Direction, Value)>;

#[derive(Debug)]
struct Order {
    /// Those of a range's key, and those of a place in it.
    columns: [Columns; 2],
    primary_keys: BTreeMap<[Vec<u8>; 2], Vec<u8>>,
}

impl Order {
    fn entry(&self, row: &[Value]) -> [Vec<u8>; 2] {
        self.columns.each_ref().map(|columns| {
            let mut bytes = Vec::new();
            for (at, way, missing) in columns {
                key::write(&mut bytes, row.get(*at).unwrap_or(missing), *way);
            }
            bytes
        })
    }

    fn add(&mut self, key: &[u8], row: &Option<Row>) {
        let entry = row.as_ref().map(|row| (self.entry(row), key.to_vec()));
        self.primary_keys.extend(entry);
    }
}

impl Clone for Layer {
    fn clone(&self) -> Self {
        Self { rows: self.rows.clone(), orders: Mutex::default(), ..*self }
    }
}

impl Layer {
    pub fn cleared() -> Self {
        Self { opaque: true, ..Self::default() }
    }

    pub fn spooled() -> Self {
        Self { is_spooled: true, ..Self::cleared() }
    }

    pub fn write(&mut self, key: Vec<u8>, row: Option<Row>) {
        for order in self.orders.get_mut() {
            if let Some(Some(old)) = self.rows.get(&key) {
                order.primary_keys.remove(&order.entry(old));
            }
            order.add(&key, &row);
        }
        self.rows.insert(key, row);
    }

    pub fn hides(&self, key: &[u8]) -> bool {
        self.opaque || self.rows.contains_key(key)
    }

    pub fn row(&self, key: &[u8]) -> Option<&Row> {
        self.rows.get(key)?.as_ref()
    }

    pub fn rows(&self) -> impl Iterator<Item = &Row> {
        self.rows.values().flatten()
    }

    /// The rows that belong on this `page` of `range`, each with its place. If they are more than the range's limit,
    /// the page gets an earlier boundary.
    pub fn rows_on<T>(
        &self,
        (table, key, order): (&Table, &[usize], &[(usize, Direction)]),
        range: &KeyRange,
        page: &mut Page<T>,
    ) -> Vec<(Vec<u8>, &Row)> {
        let column = |(at, way): (usize, _)| (at, way, table.columns[at].missing.clone());
        let key = key.iter().map(|at| column((*at, Direction::ASCENDING)));
        let columns: [Columns; 2] = [key.collect(), order.iter().copied().map(column).collect()];
        let mut orders = self.orders.lock();
        let at = orders.iter().position(|it| it.columns == columns).unwrap_or_else(|| {
            let mut order = Order { columns, primary_keys: BTreeMap::new() };
            self.rows.iter().for_each(|(key, row)| order.add(key, row));
            orders.push(order);
            orders.len() - 1
        });
        let start = match &range.after {
            Some(after) => Bound::Excluded([range.key.to_vec(), after.to_vec()]),
            None => Bound::Included([range.key.to_vec(), Vec::new()]),
        };
        let entries = orders[at].primary_keys.range((start, Bound::Unbounded));
        let mut covered = entries
            .take_while(|([key, place], _)| key[..] == range.key[..] && page.covers(range, place))
            .map(|([_, place], key)| (place.clone(), self.row(key).expect("it is listed")));
        let rows = Vec::from_iter(covered.by_ref().take(range.limit.max(1)));
        if covered.next().is_some() {
            page.boundary = rows.last().map(|(place, _)| place.clone().into());
        }
        rows
    }
}

impl<T> Page<T> {
    /// Whether this page of `range` is where a row with this `place` belongs.
    pub(super) fn covers(&self, range: &KeyRange, place: &[u8]) -> bool {
        let through = self.boundary.as_ref().or(range.through.as_ref());
        range.after.as_ref().is_none_or(|after| *place > after[..])
            && through.is_none_or(|through| *place <= through[..])
    }
}
