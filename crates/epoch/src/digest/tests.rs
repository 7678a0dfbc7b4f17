//! Digests against the lists that they were made of.

use proptest::collection::vec;
use proptest::prelude::*;
use tributary_schema::{Change, KeyChanges};
use tributary_value::{Value, key, row};

use super::*;

/// A report's riders, its bare keys, and its swept sources with the keys that are listed.
type Told = (Vec<KeyChanges>, Vec<(u32, u8)>, Vec<(u32, Option<Vec<u8>>)>);

fn name((source, key): (u32, u8)) -> (SourceId, KeyHash) {
    (SourceId(source), KeyHash::of(SourceId(source), &[key]))
}

/// Of pieces that often recur.
fn bytes() -> impl Strategy<Value = Bytes> + Clone {
    let piece = (0..2_u8, prop_oneof![Just(1), Just(20), 0..200_usize]);
    vec(piece, 0..4).prop_map(|it| it.into_iter().flat_map(|(byte, n)| vec![byte; n]).collect())
}

fn told() -> impl Strategy<Value = Told> {
    let row = || prop::option::of(bytes());
    let change = (bytes(), row(), row()).prop_map(|(place, old, new)| Change { place, old, new });
    let picks = vec((0..2_u32, 0..4_u8, vec(0..6_usize, 1..4)), 0..6);
    let riders = (vec(change, 6), picks).prop_map(|(pool, keys)| {
        let rider = |(source, key, picks): (u32, u8, Vec<usize>)| {
            let changes = picks.into_iter().map(|pick| pool[pick].clone()).collect();
            KeyChanges { source: SourceId(source), key: vec![key].into(), changes }
        };
        keys.into_iter().map(rider).collect()
    });
    let sweep = (0..4_u32, prop::option::of(vec(0..8_u8, 0..3)));
    (riders, vec((0..2_u32, 0..8_u8), 0..2), vec(sweep, 0..2))
}

fn digest((riders, bare, swept): &Told) -> Digest {
    let sweep = |(source, keys): &(u32, Option<Vec<u8>>)| {
        let hashes = |keys: &Vec<u8>| keys.iter().map(|key| name((*source, *key)).1).collect();
        (SourceId(*source), keys.as_ref().map(hashes).map(Roster::new))
    };
    Digest::new(&riders[..].into(), bare.iter().copied().map(name), swept.iter().map(sweep))
}

/// What some reports of one span have for a key, unless it must be pulled.
fn expected(reports: &[Told], (source, key): (u32, u8)) -> Option<Vec<KeyChanges>> {
    let mut found = Vec::new();
    for (riders, bare, swept) in reports {
        let lists = |keys: &Option<Vec<u8>>| keys.as_ref().is_none_or(|it| it.contains(&key));
        if bare.contains(&(source, key)) || swept.iter().any(|it| it.0 == source && lists(&it.1)) {
            return None;
        }
        found.extend(riders.iter().filter(|it| it.source.0 == source && *it.key == [key]).cloned());
    }
    found.iter_mut().for_each(|it| it.changes.sort_by(|a, b| a.place.cmp(&b.place)));
    Some(found)
}

proptest! {
    #[test]
    fn a_merged_digest_gives_back_a_keys_changes_in_order_or_calls_for_a_pull(
        mut spans in vec(vec(told(), 0..3), 0..4),
        wanted in (0..2_u32, 0..4_u8),
        last in bytes(),
        drops_rosters: bool,
    ) {
        let parts = spans.iter().enumerate().flat_map(|(at, it)| it.iter().map(move |it| (at, digest(it))));
        let parts = Vec::from_iter(parts);
        let mut merged = Digest::merge(parts.iter().map(|(span, digest)| (*span, digest)));
        if drops_rosters {
            merged = merged.without_rosters();
            spans.iter_mut().flatten().flat_map(|it| &mut it.2).for_each(|it| it.1 = None);
        }
        let sent: Digest = postcard::from_bytes(&postcard::to_stdvec(&merged).unwrap()).unwrap();
        let (source, hash) = name(wanted);
        let column = sent.column(source).within(&(hash.shard_hash()..=hash.shard_hash())).of(hash);
        prop_assert!(column.iter().is_sorted_by_key(|it| it.span));
        for (span, reports) in spans.iter().enumerate() {
            let bodies = column.iter().filter(|it| it.span == span).map(|it| it.body);
            let is_swept = sent.sweeps_of(source).iter().any(|it| it.span == span && it.may_name(hash));
            let Some(expected) = expected(reports, wanted) else {
                prop_assert!(is_swept || bodies.clone().count() > 0);
                prop_assert_eq!(bodies.flatten().count(), 0);
                continue;
            };
            prop_assert!(!is_swept && bodies.clone().count() == expected.len());
            for (body, mut rider) in bodies.map(Option::unwrap).zip(expected) {
                prop_assert_eq!(&body.open(), &rider);
                if let Some(borrowed) = body.borrow() {
                    prop_assert_eq!((borrowed, 1), ((&*rider.key, (&rider.changes[0]).into()), rider.changes.len()));
                }
                rider.changes.retain(|change| change.place <= last);
                prop_assert_eq!(body.open_through(Some(&last)), Some(rider).filter(|it| !it.changes.is_empty()));
            }
        }
        let is_named = spans.iter().any(|it| expected(it, wanted) != Some(Vec::new()));
        prop_assert_eq!(sent.may_name(source, hash), is_named);
    }
}

#[test]
fn a_row_that_moves_in_two_rankings_is_there_once() {
    let (id, title) = (Value::Int(1_234_567), Value::from(&*"t".repeat(60)));
    let entry = |votes| {
        let mut place = key::encode([&Value::Int(votes)]);
        key::complement(&mut place);
        key::write_all(&mut place, [&id]);
        (Bytes::from(place), Bytes::from(row::encode([&id, &title, &Value::Int(votes)])))
    };
    let ((to, new), (from, old)) = (entry(501), entry(500));
    let changes = vec![
        Change { place: to, old: None, new: Some(new) },
        Change { place: from, old: Some(old), new: None },
    ];
    let ranking = |source| KeyChanges { source, key: Bytes::new(), changes: changes.clone() };
    let digest = Digest::new(&[SourceId(1), SourceId(2)].map(ranking)[..].into(), [], []);
    assert!(digest.bodies.len() < 100);
}
