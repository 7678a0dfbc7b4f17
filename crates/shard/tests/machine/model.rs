//! What a shard means, with no storage and nothing incremental: tables are maps, and a source is
//! recomputed from them whenever it is wanted.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use bytes::Bytes;
use tributary_schema::*;
use tributary_shard::*;
use tributary_value::{Expr, Row, Scope, Value, key, row};

/// By table and primary key. A row is as wide as its table was when it was written.
pub type Tables = BTreeMap<(TableId, Row), Row>;
/// By key and place.
pub type Entries = BTreeMap<Bytes, BTreeMap<Bytes, Bytes>>;

pub const TABLES: [TableId; 3] = [TableId(1), TableId(2), TableId(3)];

/// How a write fails, without the words.
#[derive(Debug, PartialEq)]
pub enum Failed {
    Error(usize),
    Conflict(usize),
}

fn eval(expr: &Expr, row: &[Value]) -> Value {
    expr.eval(row, &Scope::default()).unwrap()
}

fn holds(filter: &Option<Expr>, row: &[Value]) -> bool {
    filter.as_ref().is_none_or(|filter| eval(filter, row) == Value::Bool(true))
}

pub fn rows(tables: &Tables, table: &Table) -> Vec<Row> {
    let rows = tables.iter().filter(|((id, _), _)| *id == table.id).map(|(_, row)| row);
    let added = |row: &Row| table.columns[row.len()..].iter().map(|column| column.missing.clone());
    rows.map(|row| row.iter().cloned().chain(added(row)).collect()).collect()
}

pub fn write(
    tables: &Tables,
    catalog: &Catalog,
    ops: &[Op],
) -> Result<(Tables, Vec<Reply>), Failed> {
    let (mut tables, mut replies) = (tables.clone(), Vec::new());
    for (at, op) in ops.iter().enumerate() {
        let table = &catalog.tables[&op.table];
        let mut shown = Vec::new();
        for (old, new) in effects(&rows(&tables, table), table, &op.verb, at)? {
            let row = new.clone().or(old).unwrap();
            let key = (table.id, row[..table.key.len()].to_vec());
            match new {
                Some(_) if matches!(op.verb, Verb::Read { .. }) => {}
                Some(new) if !is_valid(table, &new) => return Err(Failed::Error(at)),
                Some(new) => drop(tables.insert(key, new)),
                None => drop(tables.remove(&key)),
            }
            shown.push(row);
        }
        let count = shown.len() as u64;
        match &op.expect {
            Some(Expect::Count(expected)) if *expected != count => {
                return Err(Failed::Conflict(at));
            }
            Some(Expect::Rows(expected)) if *expected != shown => return Err(Failed::Conflict(at)),
            _ => replies.push(Reply { count, rows: if op.returning { shown } else { Vec::new() } }),
        }
    }
    Ok((tables, replies))
}

fn is_valid(table: &Table, row: &Row) -> bool {
    table.checks.iter().all(|check| eval(&check.condition, row) != Value::Bool(false))
        && table.columns.iter().zip(row).all(|(column, value)| !column.not_null || !value.is_null())
}

type Effect = (Option<Row>, Option<Row>);

fn effects(rows: &[Row], table: &Table, verb: &Verb, at: usize) -> Result<Vec<Effect>, Failed> {
    let find = |key: &[Value], filter: &Option<Expr>| -> Vec<Row> {
        rows.iter().filter(|row| row.starts_with(key) && holds(filter, row)).cloned().collect()
    };
    let assign = |old: Row, set: &[(usize, Expr)], excluded: &[Value]| {
        let (input, mut new) = ([&old[..], excluded].concat(), old.clone());
        set.iter().for_each(|(column, expr)| new[*column] = eval(expr, &input));
        (Some(old), Some(new))
    };
    Ok(match verb {
        Verb::Insert { row, .. } if !is_valid(table, row) => return Err(Failed::Error(at)),
        Verb::Insert { row, on_duplicate } => {
            match (find(&row[..table.key.len()], &None).pop(), on_duplicate) {
                (None, _) => vec![(None, Some(row.clone()))],
                (Some(_), OnDuplicate::Fail) => return Err(Failed::Error(at)),
                (Some(old), OnDuplicate::Update(upsert))
                    if holds(&upsert.condition, &[&old[..], row].concat()) =>
                {
                    vec![assign(old, &upsert.set, row)]
                }
                (Some(_), _) => Vec::new(),
            }
        }
        Verb::Update { key, filter, set } => {
            find(key, filter).into_iter().map(|old| assign(old, set, &[])).collect()
        }
        Verb::Delete { key, filter } => {
            find(key, filter).into_iter().map(|old| (Some(old), None)).collect()
        }
        Verb::Read { key, filter } => {
            find(key, filter).into_iter().map(|old| (None, Some(old))).collect()
        }
        Verb::Put { .. } => unreachable!("the model takes no leases"),
        Verb::Vacate { .. } => unreachable!("to a replica it is a swap"),
        Verb::Swap { key, old, .. } if find(key, &None).pop() != *old => {
            return Err(Failed::Conflict(at));
        }
        Verb::Swap { old: None, new: None, .. } => Vec::new(),
        Verb::Swap { old, new, .. } => vec![(old.clone(), new.clone())],
    })
}

/// An input's width and the length of its key.
pub fn shape(input: Input, catalog: &Catalog) -> (usize, usize) {
    match input {
        Input::Table { table, width } => (width, catalog.tables[&table].key.len()),
        Input::Tally(id) => {
            let tally = &catalog.sources[&id].definition;
            (tally.columns.len() + 1 + tally.tally.as_ref().unwrap().len(), tally.columns.len())
        }
    }
}

fn input_rows(input: Input, tables: &Tables, catalog: &Catalog) -> Vec<Row> {
    match input {
        Input::Table { table, width } => {
            rows(tables, &catalog.tables[&table]).iter().map(|row| row[..width].to_vec()).collect()
        }
        Input::Tally(id) => {
            let tally = entries(&catalog.sources[&id].definition, tables, catalog);
            tally.values().flat_map(|it| it.values()).map(|it| row::decode(it).unwrap()).collect()
        }
    }
}

pub fn entries(definition: &Definition, tables: &Tables, catalog: &Catalog) -> Entries {
    let mut rows = input_rows(definition.base, tables, catalog);
    for Attachment { input, key_length, required } in &definition.attachments {
        let others = input_rows(*input, tables, catalog);
        rows.retain_mut(|row| {
            let other = others.iter().find(|other| other[..*key_length] == row[..*key_length]);
            row.extend(other.cloned().unwrap_or(vec![Value::Null; shape(*input, catalog).0]));
            other.is_some() || !required
        });
    }
    let mut groups = BTreeMap::<(Bytes, Bytes), Vec<Row>>::new();
    for row in rows.into_iter().filter(|row| holds(&definition.filter, row)) {
        let key: Row = definition.key.iter().map(|expr| eval(expr, &row)).collect();
        let mut place = Vec::new();
        for sort in &definition.order {
            key::write(&mut place, &eval(&sort.expr, &row), sort.direction);
        }
        if !key.iter().any(Value::is_null) {
            groups.entry((key::encode(&key).into(), place.into())).or_default().push(row);
        }
    }
    let mut entries = Entries::new();
    for ((key, place), rows) in groups {
        let mut out: Row = definition.columns.iter().map(|expr| eval(expr, &rows[0])).collect();
        if let Some(sums) = &definition.tally {
            let sum = |expr| rows.iter().filter_map(|row| eval(expr, row).as_int()).sum();
            out.push(Value::Int(rows.len() as i64));
            out.extend(sums.iter().map(sum).map(Value::Int));
        } else {
            assert_eq!(rows.len(), 1, "places tell rows apart");
        }
        entries.entry(key).or_default().insert(place, row::encode(&out).into());
    }
    entries
}

/// Checks a window against every entry that there is.
pub fn check_window(window: &Window, range: &KeyRange, entries: &Entries) {
    let places = entries.get(&*range.key).into_iter().flatten();
    let wanted: Vec<Entry> = places
        .filter(|(place, _)| range.after.as_ref().is_none_or(|after| place[..] > after[..]))
        .filter(|(place, _)| range.through.as_ref().is_none_or(|through| place[..] <= through[..]))
        .map(|(place, row)| Entry { place: place.into(), row: row.into() })
        .collect();
    assert_eq!(window.entries[..], wanted[..wanted.len().min(range.limit)], "{range:?}");
    match &window.boundary {
        None => assert!(wanted.len() <= range.limit, "there were more in {range:?}"),
        Some(boundary) => {
            assert_eq!(window.entries.len(), range.limit, "cut short: {range:?}");
            assert_eq!(Some(boundary), window.entries.last().map(|entry| &entry.place));
        }
    }
}

type Visitor<'a> = dyn FnMut(&[u8], &[u8]) -> ControlFlow<()> + 'a;

/// A visit of the range must show what the window has, which has been checked.
pub fn check_visit(
    window: &Window,
    range: &KeyRange,
    visit: impl FnOnce(&[u8], Option<&[u8]>, Option<&[u8]>, &mut Visitor),
) {
    let mut seen = Vec::new();
    visit(&range.key, range.after.as_deref(), range.through.as_deref(), &mut |place, row| {
        seen.push(Entry { place: place.to_vec().into(), row: row.to_vec().into() });
        if seen.len() < range.limit { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    });
    assert_eq!(seen[..], window.entries[..], "{range:?}");
}

/// Applies changes, checking that each replaces what it says it does.
pub fn roll(entries: &mut Entries, definition: &Definition, key: &Bytes, changes: &[Change]) {
    let places = entries.entry(key.clone()).or_default();
    for change in changes {
        let current = places.remove(&change.place);
        assert!(definition.tally.is_some() || current == change.old, "{change:?} met {current:?}");
        let row = definition.apply(current.as_deref(), change);
        assert_eq!(definition.apply(row.as_deref(), &change.inverse()), current);
        places.extend(row.map(|row| (change.place.clone(), row)));
    }
    entries.retain(|_, places| !places.is_empty());
}

/// Its pages, however small, have each row of `tables` once.
pub fn check_frozen(frozen: &Frozen, tables: &Tables) {
    for (table, bytes) in TABLES.into_iter().zip([1, 100, usize::MAX]) {
        if frozen.gone().contains(&table) {
            continue;
        }
        let (mut rows, mut from) = (Vec::new(), Some(Bytes::new()));
        while let Some(start) = from {
            let page = frozen.page((table, &[]), Some(&start), bytes).unwrap();
            rows.extend(page.rows.iter().map(|it| row::decode(it).unwrap()));
            from = page.next;
        }
        rows.sort();
        let expected = tables.iter().filter(|((of, _), _)| *of == table).map(|(_, row)| row);
        assert_eq!(Vec::from_iter(&rows), Vec::from_iter(expected));
    }
}
