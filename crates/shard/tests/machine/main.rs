//! The shard's state machine, driven directly: no Raft, no sequencer and no network.

mod bounds;
mod fixture;
mod generate;
mod model;
mod panics;
mod races;
mod stories;
mod world;

/// `SEED=n` replays one history, and `SEEDS=n` tries more of them.
#[test]
fn random_histories_agree_with_the_model() {
    let number = |name| std::env::var(name).ok().map(|n| n.parse::<u64>().expect("a number"));
    let seeds = number("SEED").map_or(0..number("SEEDS").unwrap_or(150), |seed| seed..seed + 1);
    for seed in seeds {
        let run = std::panic::catch_unwind(|| world::World::new(seed).run(400));
        assert!(
            run.is_ok(),
            "replay with SEED={seed} cargo test -p tributary-shard --test machine"
        );
    }
}
