//! The gauges that only the alerts in `deploy/` need. Each is worked out when it is scraped.

use std::path::Path;

use rustix::fs::{StatVfs, statvfs};
use tributary_host::Host;
use tributary_node::Node;
use tributary_security::NodeSecrets;

pub fn of_disk(host: &Host, data_dir: &Path) {
    let disk = |name, help, blocks: fn(&StatVfs) -> u64| {
        let path = data_dir.to_owned();
        let bytes =
            move || statvfs(&path).map_or(f64::NAN, |it| (blocks(&it) * it.f_frsize) as f64);
        host.metrics().gauge_fn(name, help, bytes);
    };
    disk("tributary_disk_free_bytes", "Room left for the data directory.", |it| it.f_bavail);
    disk("tributary_disk_size_bytes", "Size of the data directory's disk.", |it| it.f_blocks);
}

pub fn of_process(host: &Host, secrets: Option<&NodeSecrets>) {
    let this = host.clone();
    let help = "How many versions this node's release is ahead of the one that it goes by.";
    host.metrics().gauge_fn("tributary_versions_ahead", help, move || {
        let versions = this.versions();
        f64::from(versions.latest.0 - versions.current.0)
    });
    if let Some(secrets) = secrets {
        let help = "When this node's certificate ends, in seconds from 1970.";
        let expiry = host.metrics().gauge("tributary_certificate_expiry_seconds", help);
        expiry.set(secrets.expiry.as_secs_f64());
    }
}

pub fn of_cluster(node: &Node) {
    let cluster = node.cluster.clone();
    let count = move || {
        let members = cluster.membership();
        members.shards().filter(|shard| cluster.is_stopped(shard.id)).count() as f64
    };
    let help =
        "Shards with too few replicas that can vote to take writes, as this node last heard.";
    node.host.metrics().gauge_fn("tributary_shards_without_majority", help, count);
    let cluster = node.cluster.clone();
    let help = "1 while this node does not hear the sequencer, and so refuses all writes.";
    node.host
        .metrics()
        .gauge_fn("tributary_cut_off", help, move || f64::from(cluster.is_cut_off()));
}
