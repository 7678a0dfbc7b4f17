//! Liveness. After the faults the cluster must become whole again by itself, serve everything, and
//! be fresh. It must also serve during a fault that touches only one node.

use std::time::Duration;

use futures::future::{try_join, try_join_all};
use tokio::time::{Instant, sleep, timeout};
use tributary_epoch::Epoch;
use tributary_value::Row;

use crate::Verdict;
use crate::client::{Client, Outcome};
use crate::dice::Dice;
use crate::queries::CACHEABLE;
use crate::run::World;

/// How long each part of recovery may take.
pub const PATIENCE: Duration = Duration::from_secs(60);
/// For one write and a few reads, once the cluster has had time to work around a node.
const OUTAGE_PATIENCE: Duration = Duration::from_secs(10);
const FRESHNESS: Duration = Duration::from_secs(1);
const POLL: Duration = Duration::from_millis(50);

pub async fn check(world: &World, dice: &mut Dice) -> Verdict {
    until(|| {
        world.fleet.restart_drained();
        world.fleet.ailment().or_else(|| written_off(world))
    })
    .await?;
    until(|| unpublished(world)).await?;
    let mut clients = Vec::new();
    for machine in world.fleet.members() {
        clients.push(Client::new(world, dice.fork(), machine)?);
    }
    for client in &mut clients {
        exercise(world, client, dice).await?;
    }
    let last = check_freshness(world, &mut clients, dice).await?;
    for scan in CACHEABLE..world.queries.len() {
        let client = dice.below(clients.len());
        read(&mut clients[client], scan, &Row::new(), last).await?;
    }
    let newest = world.fleet.nodes().iter().map(|node| node.cluster.newest()).max();
    let observed = || world.history.borrow().observed;
    until(|| (Some(observed()) < newest).then(|| format!("the changes after {:?}", observed())))
        .await
}

/// While one node of a healthy cluster is out, every other must go on serving reads and writes.
pub async fn check_without(world: &World, victim: usize, dice: &mut Dice) -> Verdict {
    let others = world.fleet.members().into_iter().filter(|machine| *machine != victim);
    let probe = |machine: usize| {
        let mut dice = dice.fork();
        async move {
            let mut client = Client::new(world, dice.fork(), machine)?;
            let served = timeout(OUTAGE_PATIENCE, exercise(world, &mut client, &mut dice)).await;
            let (node, victim) = (machine + 1, victim + 1);
            served
                .map_err(|_| format!("node{node} does not serve while only node{victim} is out"))?
        }
    };
    try_join_all(others.map(probe)).await.map(drop)
}

/// Ends once a write has been acknowledged, and each of the scenario's queries answered.
async fn exercise(world: &World, client: &mut Client<'_>, dice: &mut Dice) -> Verdict {
    write(client).await?;
    for &query in &world.scenario.queries {
        let args = world.queries[query].draw_args(world.scenario.scale, dice);
        read(client, query, &args, Epoch(0)).await?;
    }
    Ok(())
}

/// Waits until there is no complaint.
async fn until(complaint: impl Fn() -> Option<String>) -> Verdict {
    let deadline = Instant::now() + PATIENCE;
    while let Some(complaint) = complaint() {
        if Instant::now() > deadline {
            return Err(format!("still waiting, long after the faults: {complaint}"));
        }
        sleep(POLL).await;
    }
    Ok(())
}

/// A node that was briefly cut off can take itself for `up`, when the cluster has retired it.
fn written_off(world: &World) -> Option<String> {
    let membership = world.fleet.membership()?;
    let mut nodes = world.fleet.nodes().into_iter();
    let node = nodes.find(|node| !membership.is_live(node.cluster.node_id()))?;
    Some(format!("{} is down or retired", node.host.address()))
}

fn unpublished(world: &World) -> Option<String> {
    world.fleet.nodes().iter().find_map(|node| {
        let schema = node.cluster.schema();
        let mut caches = schema.catalog.caches.values();
        let cache = caches.find(|cache| schema.published(&cache.sources).is_none())?;
        Some(format!("cache {} is not built", cache.name))
    })
}

async fn write(client: &mut Client<'_>) -> Verdict<Epoch> {
    let trying = async {
        while client.write(|drafter| drafter.anything()).await? != Some(Outcome::Acknowledged) {
            sleep(POLL).await;
        }
        Ok(client.floor)
    };
    timeout(PATIENCE, trying).await.map_err(|_| "writes fail, long after the faults")?
}

/// Reads until the answer is at `epoch` or later.
async fn read(client: &mut Client<'_>, query: usize, args: &Row, epoch: Epoch) -> Verdict {
    let trying = async {
        while client.read(query, args.clone()).await? < Some(epoch) {
            sleep(POLL).await;
        }
        Ok(())
    };
    let late = |_| format!("query {query} with {args:?} fails, long after the faults");
    timeout(PATIENCE, trying).await.map_err(late)?
}

/// A write must soon show in a result that every node has read, to sessions without its token,
/// while another cache is being evicted.
async fn check_freshness(
    world: &World,
    clients: &mut [Client<'_>],
    dice: &mut Dice,
) -> Verdict<Epoch> {
    let query = dice.pick(&world.scenario.queries);
    let args = world.queries[query].draw_args(world.scenario.scale, dice);
    for client in clients.iter_mut() {
        read(client, query, &args, Epoch(0)).await?;
    }
    let mut evicter = Client::new(world, dice.fork(), world.fleet.members()[0])?;
    let measure = async {
        let epoch = write(&mut clients[0]).await?;
        let written = Instant::now();
        try_join_all(clients.iter_mut().map(|client| read(client, query, &args, epoch))).await?;
        match written.elapsed() {
            lag if lag > FRESHNESS => Err(format!("a write took {lag:?} to show in the calm")),
            _ => Ok(epoch),
        }
    };
    Ok(try_join(measure, evicter.attempt("EVICT CACHE all_users", &[])).await?.0)
}
