//! The hit rate that an eviction policy is held against: that of the best fixed choice of keys.
//!
//! Each key is held once in the whole cluster, costs what the average resident result of its query
//! does, and is chosen knowing its true popularity. The hot set is taken not to drift.

use anyhow::{Context, Result};
use tokio_postgres::SimpleQueryMessage;

use crate::client::connect;
use crate::data::Data;
use crate::job::Query;

/// One query's keys.
struct Demand {
    /// Its weight in the mix.
    weight: f64,
    keys: u64,
    bytes_each: f64,
}

/// `used` is all the view memory that the cluster at `address` holds.
pub async fn best_hit_rate(address: &str, data: &Data, zipf: f64, used: f64) -> Result<f64> {
    let (mut demands, mut bytes) = (Vec::new(), 0.0);
    for message in connect(address).await?.simple_query("SHOW CACHES").await? {
        let SimpleQueryMessage::Row(row) = message else { continue };
        let number = |name| Ok(row.try_get(name)?.context("it is null")?.parse::<f64>()?);
        let [held, size]: [Result<f64>; 2] = ["keys", "bytes"].map(number);
        let (held, size) = (held?, size?);
        let named = Query::MIX.iter().find(|(query, _)| Some(query.name()) == row.get("name"));
        let Some(&(query, weight)) = named.filter(|_| held > 0.0) else { continue };
        demands.push(Demand {
            weight: weight.into(),
            keys: query.keys(data),
            bytes_each: size / held,
        });
        bytes += size;
    }
    // What results share, such as cells and kept replies, is spread over them by size.
    demands.iter_mut().for_each(|demand| demand.bytes_each *= used / bytes);
    Ok(choose(&demands, zipf, used))
}

/// Takes keys in order of reads for each byte, until the room is gone.
fn choose(demands: &[Demand], zipf: f64, mut room: f64) -> f64 {
    let popularity = |rank: u64| (rank as f64).powf(-zipf);
    let total = |demand: &Demand| (1..=demand.keys).map(popularity).sum::<f64>();
    let scales: Vec<f64> = demands.iter().map(|demand| demand.weight / total(demand)).collect();
    let (mut taken, mut hits) = (vec![0; demands.len()], 0.0);
    loop {
        let reads = |at: usize| scales[at] * popularity(taken[at] + 1);
        let worth = |at: &usize| reads(*at) / demands[*at].bytes_each;
        let fits = |at: &usize| taken[*at] < demands[*at].keys && demands[*at].bytes_each <= room;
        let best = (0..demands.len()).filter(fits).max_by(|a, b| worth(a).total_cmp(&worth(b)));
        let Some(best) = best else { break };
        (hits, room) = (hits + reads(best), room - demands[best].bytes_each);
        taken[best] += 1;
    }
    hits / demands.iter().map(|demand| demand.weight).sum::<f64>()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn room_goes_to_the_keys_with_the_most_reads_for_each_byte() {
        let demand = |bytes_each| Demand { weight: 1.0, keys: 10, bytes_each };
        let rate = choose(&[demand(100.0), demand(1.0)], 0.0, 210.0);
        assert!((rate - 0.6).abs() < 1e-9, "{rate}");
    }
}
