//! What the bank's tables and sources must look like at any epoch.

use std::collections::{BTreeMap, BTreeSet};

use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use tributary_epoch::Epoch;
use tributary_schema::Blob;
use tributary_schema::{Definition, Entry, Input, Source, Window};
use tributary_shard::testing::TestNode;
use tributary_shard::{KeyRange, ReadClass, ReadError};
use tributary_value::{Expr, Row, Scope, Value, key, row};

use crate::bank::*;

/// Both tables at one epoch.
pub struct Books {
    pub epoch: Epoch,
    accounts: Vec<Row>,
    marks: Vec<Row>,
}

impl Books {
    pub async fn read(node: &TestNode, epoch: Epoch) -> Result<Books, ReadError> {
        let accounts = scan(node, ACCOUNTS, epoch).await?;
        Ok(Books { epoch, accounts, marks: scan(node, MARKS, epoch).await? })
    }

    /// Checks that every write shows once and whole, and returns those that show.
    pub fn writes(&self, bank: &Bank) -> BTreeSet<i64> {
        let epoch = self.epoch;
        let mut balances = vec![OPENING_BALANCE; bank.accounts as usize];
        let mut writes = BTreeMap::new();
        for mark in &self.marks {
            let [account, write, amount, times] = [0, 1, 2, 3].map(|column| int(&mark[column]));
            assert_eq!(times, 1, "write {write} is counted more than once at {epoch:?}");
            balances[account as usize] += amount;
            *writes.entry(write).or_insert(0) += amount;
        }
        let found: Vec<_> = self.accounts.iter().map(|account| int(&account[2])).collect();
        assert_eq!(found, balances, "the balances are not those of the writes at {epoch:?}");
        let torn = writes.iter().find(|(_, sum)| **sum != 0);
        assert_eq!(torn, None, "half a write shows at {epoch:?}");
        writes.into_keys().collect()
    }

    /// A source, computed from nothing: entries by key.
    pub fn recompute(&self, definition: &Definition) -> BTreeMap<Blob, Vec<Entry>> {
        let is_marks = matches!(definition.base, Input::Table { table: MARKS, .. });
        let mut places = BTreeMap::<_, (Row, Vec<i64>)>::new();
        for base in if is_marks { &self.marks } else { &self.accounts } {
            let eval = |expr: &Expr| expr.eval(base, &Scope::default()).unwrap();
            let all = |exprs: &[Expr]| exprs.iter().map(eval).collect::<Row>();
            let mut place = Vec::new();
            for sort in &definition.order {
                key::write(&mut place, &eval(&sort.expr), sort.direction);
            }
            let at = (key::encode(&all(&definition.key)), place);
            let (_, totals) = places.entry(at).or_insert((all(&definition.columns), Vec::new()));
            if let Some(sums) = &definition.tally {
                totals.resize(1 + sums.len(), 0);
                let amounts = std::iter::once(1).chain(sums.iter().map(|sum| int(&eval(sum))));
                totals.iter_mut().zip(amounts).for_each(|(total, amount)| *total += amount);
            }
        }
        let mut keys = BTreeMap::<Blob, Vec<Entry>>::new();
        for ((key, place), (mut columns, totals)) in places {
            columns.extend(totals.into_iter().map(Value::Int));
            let entry = Entry { place: place.into(), row: row::encode(&columns).into() };
            keys.entry(key.into()).or_default().push(entry);
        }
        keys
    }

    /// Looks up whole keys and random pieces of them, and compares.
    pub async fn check_source(
        &self,
        node: &TestNode,
        source: &Source,
        rng: &mut StdRng,
    ) -> Result<(), ReadError> {
        let mut expected = self.recompute(&source.definition);
        if !source.definition.key.is_empty() {
            expected.insert(whole_key(&[-1]).key, Vec::new());
        }
        let mut ranges = Vec::new();
        for (key, entries) in expected.iter().take(8) {
            let mut bound =
                || entries.choose(rng).filter(|_| rng.random()).map(|e| e.place.clone());
            let (after, through, limit) = (bound(), bound(), rng.random_range(1..5));
            ranges.push(KeyRange { key: key.clone(), after, through, limit });
            ranges.push(KeyRange::all(key.clone()));
        }
        let windows = node.shards.lookup(source, self.epoch, &ranges, ReadClass::Fill).await?;
        assert_eq!(windows.len(), ranges.len());
        for (range, window) in ranges.iter().zip(windows) {
            let context = format!("{:?} at {:?}, {range:?}", source.id, self.epoch);
            check_window(&window, range, &expected[&range.key], &context);
        }
        Ok(())
    }
}

fn check_window(window: &Window, range: &KeyRange, entries: &[Entry], context: &str) {
    let inside = |entry: &&Entry| {
        range.after.as_ref().is_none_or(|after| entry.place > *after)
            && range.through.as_ref().is_none_or(|through| entry.place <= *through)
    };
    let inside: Vec<_> = entries.iter().filter(inside).cloned().collect();
    let (wanted, rest) = inside.split_at(range.limit.min(inside.len()));
    assert_eq!(&window.entries[..], wanted, "{context}");
    assert!(wanted.iter().all(|entry| window.covers(&entry.place)), "{context}: {window:?}");
    assert!(!rest.iter().any(|entry| window.covers(&entry.place)), "{context}: {window:?}");
}
