//! Starts the tasks that work for a node which has just joined. They know the node, and it does not know them.
//!
//! Invariant: they are all running before any caller has the node.

use std::sync::Arc;

use crate::grid::Grid;
use crate::lease::{aside, canvass, distance, ground, renewal, rolls};
use crate::node::Node;
use crate::schedule::{clock, herald, words};
use crate::{confirm, slowness};

pub(crate) fn start(node: &Arc<Node>) {
    let host = &node.host;
    renewal::start(node);
    canvass::start(node);
    host.spawn(ground::keep_asking(node.clone()));
    host.spawn(aside::suspect_link(node.clone()));
    clock::serve(node);
    words::start(node);
    herald::start(node);
    slowness::start(node);
    distance::serve(node);
    host.spawn_control(rolls::call_rolls(node.clone()));
    host.spawn(confirm::confirm_epochs(node.clone()));
    node.sequencer.attach(node.clone());
    let (this, grid) = (Arc::downgrade(node), Grid::new(node.id, node.config.fully_connected));
    host.route_casual_calls(move |to| {
        grid.go_between(to, &this.upgrade()?.membership.current.load())
    });
}
