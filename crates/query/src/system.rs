//! The system relations that describe the cluster.

use tributary_epoch::{Member, Membership, NodeId, ShardInfo};
use tributary_value::{Row, Value};

/// `None` if `name` is not one of them.
pub(crate) fn relation(name: &str, membership: &Membership) -> Option<Vec<Row>> {
    match name {
        "tributary.nodes" => Some(membership.nodes().map(node).collect()),
        "tributary.shards" => Some(membership.shards().map(shard).collect()),
        _ => None,
    }
}

fn id(node: NodeId) -> Value {
    Value::Int(node.0.into())
}

fn node(member: &Member) -> Row {
    let (peer, state) = (member.address.to_string(), member.state.to_string());
    vec![
        id(member.id),
        peer.into(),
        state.into(),
        Value::text(&member.zone),
        member.role.to_string().into(),
    ]
}

fn shard(info: &ShardInfo) -> Row {
    let replicas = Value::array(info.replication.replicas.iter().copied().map(id));
    vec![Value::Int(info.id.0.into()), info.replication.leader.map(id).into(), replicas]
}
