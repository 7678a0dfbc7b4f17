//! The shard's state machine, driven directly: no Raft, no sequencer and no network.

mod bounds;
mod fixture;
mod generate;
mod model;
mod panics;
mod races;
mod stories;
mod world;

#[test]
fn random_histories_agree_with_the_model() {
    try_histories(|_| u64::MAX);
}

/// A row takes about 700 steps.
#[test]
fn random_histories_agree_with_the_model_when_changes_go_untold() {
    try_histories(|seed| [650, 750, 1000, 1500, 2500][seed as usize % 5]);
}

/// `SEED=n` replays one history, and `SEEDS=n` tries more of them.
fn try_histories(most_derived: fn(u64) -> u64) {
    let number = |name| std::env::var(name).ok().map(|n| n.parse::<u64>().expect("a number"));
    let seeds = number("SEED").map_or(0..number("SEEDS").unwrap_or(150), |seed| seed..seed + 1);
    for seed in seeds {
        let run = std::panic::catch_unwind(|| world::World::new(seed, most_derived(seed)).run(400));
        assert!(
            run.is_ok(),
            "replay with SEED={seed} cargo test -p tributary-shard --test machine"
        );
    }
}
