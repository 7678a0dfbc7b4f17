//! The shard's state machine, driven directly: no Raft, no sequencer and no network.

mod bounds;
mod fixture;
mod generate;
mod model;
mod panics;
mod pulls;
mod races;
mod stories;
mod world;

use tributary_epoch::Naming;

#[test]
fn random_histories_agree_with_the_model() {
    try_histories(|_| Naming::default());
}

/// A row takes about 700 steps.
#[test]
fn random_histories_agree_with_the_model_when_changes_go_untold() {
    try_histories(|seed| {
        let derived = [650, 750, 1000, 1500, 2500][seed as usize % 5];
        Naming { derived, ..Naming::default() }
    });
}

#[test]
fn random_histories_agree_with_the_model_when_tables_are_wiped() {
    try_histories(|seed| {
        let derived = [u64::MAX, 750, 1500][seed as usize % 3];
        Naming { derived, small_table: 0, ..Naming::default() }
    });
}

#[test]
fn random_histories_agree_with_the_model_when_rounds_lock_only_some_tables() {
    try_histories(|seed| {
        let derived = [u64::MAX, u64::MAX, 1500][seed as usize % 3];
        Naming { derived, round: 1, ..Naming::default() }
    });
}

#[test]
fn random_histories_agree_with_the_model_when_prepares_follow_each_other() {
    let followers = try_histories(|seed| {
        let derived = [u64::MAX, u64::MAX, u64::MAX, 1500][seed as usize % 4];
        Naming { derived, round: 2, ..Naming::default() }
    });
    assert!(followers > 500, "only {followers} have");
}

/// `SEED=n` replays one history, and `SEEDS=n` tries more of them. Says how many prepares have followed another.
fn try_histories(naming: fn(u64) -> Naming) -> usize {
    let number = |name| std::env::var(name).ok().map(|n| n.parse::<u64>().expect("a number"));
    let seeds = number("SEED").map_or(0..number("SEEDS").unwrap_or(150), |seed| seed..seed + 1);
    let mut followers = 0;
    for seed in seeds {
        let run = std::panic::catch_unwind(|| world::World::new(seed, naming(seed)).run(400));
        assert!(
            run.is_ok(),
            "replay with SEED={seed} cargo test -p tributary-shard --test machine"
        );
        followers += run.unwrap_or_default();
    }
    followers
}
