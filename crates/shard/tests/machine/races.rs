//! Readers on other threads, while the replica applies, restarts and installs snapshots.

use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use tributary_epoch::Position;
use tributary_schema::SourceId;
use tributary_shard::*;
use tributary_value::row;

use crate::fixture::*;

const WRITES: u64 = 10_000;
const KEPT: i64 = 5;

/// Entry `n` adds the row `n` and deletes the row `n - KEPT`, so each moment has one right answer.
#[test]
fn every_answer_is_exact_at_its_moment() {
    let log = table(1, 2, 2);
    let catalog = catalog(std::slice::from_ref(&log), &[tally_of(&log, &[1])]);
    let (mut replica, mut leader) = (Replica::with(&catalog), Replica::with(&catalog));
    let (reader, done, answers) =
        (replica.reader.clone(), AtomicBool::new(false), AtomicU64::new(0));
    let rows = Target::Table(Arc::new(rows_of(&log, 1)));

    let check = |target: &Target, lag: u64| {
        let at = reader.status().applied.0.saturating_sub(lag).max(1);
        let window = match reader.lookup(target, &moment(Position(at)), &[whole_key(&[7])]) {
            Err(ReadFailure::Behind | ReadFailure::TooOld) => return,
            answer => answer.unwrap().remove(0),
        };
        let found: Vec<_> = window.entries.iter().map(|it| row::decode(&it.row).unwrap()).collect();
        let kept = (at as i64 - KEPT + 1).max(2)..at as i64 + 1;
        let expected: Vec<_> = match target {
            Target::Source(_) if !kept.is_empty() => {
                vec![ints(&[7, kept.end - kept.start, kept.sum()])]
            }
            _ => kept.map(|n| ints(&[7, n])).collect(),
        };
        assert_eq!(found, expected, "at {at}");
        if let Target::Source(id) = target {
            let (mut seen, moment) = (Vec::new(), moment(Position(at)));
            let visited =
                reader.visit(*id, &moment, &whole_key(&[7]).key, None, None, &mut |_, row| {
                    seen.push(row::decode(row).unwrap());
                    ControlFlow::Continue(())
                });
            assert!(visited.is_err() || seen == expected, "at {at}");
        }
        answers.fetch_add(1, Ordering::Relaxed);
    };
    std::thread::scope(|scope| {
        for target in [&rows, &rows, &Target::Source(SourceId(2))] {
            let running = |_: &u64| !done.load(Ordering::Relaxed);
            scope.spawn(move || (0..).take_while(running).for_each(|n| check(target, n % 4)));
        }
        for n in 2..WRITES as i64 {
            let delete = Op::new(&log, Verb::Delete { key: ints(&[7, n - KEPT]), filter: None });
            let ops = vec![insert(&log, &[7, n]), delete];
            leader.write(ops.clone()).unwrap();
            match n % 500 {
                0 => replica.install(&leader),
                _ => drop(replica.write(ops)),
            }
            match n % 100 {
                30 => replica.restart(),
                60 => reader.release_undo(replica.last()),
                _ => {}
            }
        }
        done.store(true, Ordering::Relaxed);
    });
    assert!(answers.into_inner() > 0);
}
