//! Hand-made turns under one lock.

use crate::history::{Event, Exclusion, Reply, SECOND, Span, Turn};
use crate::report::Promise;
use crate::verify::verify;

/// Each turn is when it got its lock, which it keeps for two seconds, the count that it read, and its end.
fn is_broken(turns: &[(u64, i64, Reply)], is_healthy: bool) -> bool {
    let turn = |(at, count, reply): &(u64, i64, Reply)| {
        let span = Span { start: at * SECOND, end: (at + 2) * SECOND };
        let (by, held, reply) = (Exclusion::Row, Some((0, *count, span)), reply.clone());
        Event::Turn(Turn { by, node: 1, span, held, reply })
    };
    let health = is_healthy.then_some(Event::Healthy(Span { start: 0, end: 100 * SECOND }));
    let events: Vec<_> = turns.iter().map(turn).chain(health).collect();
    verify(&events, 1.0).broken().contains(&Promise::Locks)
}

#[test]
fn holders_take_turns_unless_one_has_lost_its_lock_in_a_fault() {
    use Reply::{Done, Refused, Unknown};
    assert!(!is_broken(&[(0, 0, Done), (3, 1, Done)], true));
    assert!(!is_broken(&[(0, 0, Refused), (1, 0, Done), (4, 1, Unknown), (7, 2, Done)], false));
    assert!(is_broken(&[(0, 0, Done), (1, 1, Done)], false), "they overlap");
    assert!(is_broken(&[(0, 0, Done), (3, 0, Done)], false), "a job was done twice");
    assert!(is_broken(&[(0, 0, Refused), (3, 1, Done)], false), "a refused commit stands");
    assert!(is_broken(&[(0, 0, Done), (3, 1, Refused)], true), "contention was an error");
}
