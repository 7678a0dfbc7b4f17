//! The JSON that the page draws: a reading of all nodes, set beside the catalog and the placement.
//!
//! Rates are per second and times in seconds. What cannot be known yet is `null`.

use serde_json::{Value, json};
use tributary_epoch::{Group, Membership, NodeState, Replication, Schema};
use tributary_gateway::report_queries;
use tributary_host::Histogram;
use tributary_schema::Cache;

use crate::Parts;
use crate::following::Following;
use crate::rates::{Reading, SETTLE_PATIENCE, Series, greatest_first, is_read, sum};

const KEYS_SHOWN: usize = 8;
const QUERIES_SHOWN: usize = 16;

pub fn describe(
    Parts { cluster, .. }: &Parts,
    reading: &Reading,
    following: Option<Following>,
) -> Value {
    let (membership, schema) = (cluster.membership(), cluster.schema());
    let nodes = membership.nodes().map(|node| {
        json!({
            "id": node.id,
            "address": node.address,
            "zone": node.zone,
            "role": node.role.to_string(),
            "state": node.state.to_string(),
            "draining": node.draining,
            "vitals": reading.nodes.get(&node.id),
        })
    });
    let stoppages = cluster.stoppages();
    let groups = membership.groups().map(|(group, replication)| {
        let name = match group {
            Group::Sequencer => "sequencer".into(),
            Group::Shard(shard) => format!("shard {}", shard.0),
        };
        let Replication { leader, replicas, .. } = replication;
        let advice = stoppages.iter().find(|it| it.group == group).map(ToString::to_string);
        let health = if advice.is_some() { "unavailable" } else { health(replication, &membership) };
        json!({"name": name, "leader": leader, "replicas": replicas, "health": health, "advice": advice})
    });
    let scratch = following.as_ref().and_then(|following| following.scratch.as_deref());
    let queries = report_queries(reading.queries.clone(), &schema.catalog, scratch);
    let (caches, shards) = (schema.catalog.caches.values(), membership.shards().len());
    json!({
        "cluster": format!("{:016x}", cluster.id()),
        "node": cluster.node_id(),
        "epoch": cluster.newest(),
        "cutOff": cluster.is_cut_off(),
        "totals": totals(reading),
        "nodes": nodes.collect::<Value>(),
        "groups": groups.collect::<Value>(),
        "caches": caches.map(|it| cache(it, &schema, shards, reading)).collect::<Value>(),
        "hotKeys": hot_keys(reading, &schema),
        "queries": Vec::from_iter(queries.take(QUERIES_SHOWN)),
        "following": following.as_ref().map(|following| &following.status),
    })
}

fn health(group: &Replication, membership: &Membership) -> &'static str {
    let states = group.replicas.iter().filter_map(|node| Some(membership.node(*node)?.state));
    let up = states.filter(|state| *state == NodeState::Up).count();
    match group.replicas.len() {
        all if up < all || group.leader.is_none() => "degraded",
        _ if group.is_moving() => "moving",
        _ => "healthy",
    }
}

fn totals(Reading { nodes, sums, .. }: &Reading) -> Value {
    let is_measured = nodes.values().any(|vitals| vitals.reads.is_some());
    let rate = |wanted: fn(Series) -> bool| is_measured.then(|| sum(sums, wanted));
    let p99 = |series: fn(usize) -> Series| {
        let weights = std::array::from_fn(|bucket| *sums.get(&series(bucket)).unwrap_or(&0.0));
        Histogram::quantile(&weights, 0.99).map(|time| time.as_secs_f64())
    };
    // A node that is cut off settles nothing, and so has no samples.
    let lag = nodes.values().map(|vitals| vitals.lag).reduce(f64::max);
    let stuck = lag.filter(|lag| *lag >= SETTLE_PATIENCE.as_secs_f64());
    json!({
        "reads": rate(is_read),
        "hits": rate(|series| matches!(series, Series::Hits(_))),
        "misses": rate(|series| matches!(series, Series::Misses(_))),
        "writes": rate(|series| series == Series::Writes),
        "refusals": rate(|series| series == Series::Refusals),
        "readP99": p99(Series::ReadTime),
        "writeP99": p99(Series::WriteTime),
        "lag": lag,
        "freshness": p99(Series::Freshness).into_iter().chain(stuck).reduce(f64::max),
        "memory": nodes.values().map(|vitals| vitals.memory).sum::<f64>(),
        "budget": nodes.values().map(|vitals| vitals.budget).sum::<f64>(),
    })
}

fn cache(cache: &Cache, schema: &Schema, shards: usize, reading: &Reading) -> Value {
    let (id, sum) = (cache.id, |series| reading.sums.get(&series).copied().unwrap_or(0.0));
    let steps = tributary_plan::outline(&schema.catalog, cache, shards).into_iter().map(|step| {
        let upqueries = step.source.map(|source| sum(Series::Upqueries(id, source)));
        json!({"depth": step.depth, "name": step.name, "detail": step.detail, "upqueries": upqueries})
    });
    json!({
        "name": cache.name,
        "sql": cache.sql,
        "ready": schema.published(&cache.sources).is_some(),
        "keys": sum(Series::Keys(id)),
        "bytes": sum(Series::Bytes(id)),
        "hits": sum(Series::Hits(id)),
        "misses": sum(Series::Misses(id)),
        "steps": steps.collect::<Value>(),
    })
}

fn hot_keys(reading: &Reading, schema: &Schema) -> Value {
    let hottest = greatest_first(&reading.hot_keys, |reads| **reads);
    let keys = hottest.filter(|(_, reads)| **reads >= 0.5).filter_map(|((cache, key), reads)| {
        Some(json!({"cache": schema.catalog.caches.get(cache)?.name, "key": key, "reads": reads}))
    });
    keys.take(KEYS_SHOWN).collect()
}
