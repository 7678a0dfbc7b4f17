# A name that was wrong for two seconds kept a node down

**How it showed.** While a node's name led to another node, its peers connected there, and went on using those connections after the name was put
right.

**Cause.** Nothing checked that the node that answered was the one that had been dialled.

**Fix.** A connection that is answered under another name carries only greetings, which `--join` needs. Anything else ends it, with a warning, and the
name is dialled again. The node that answered does not send on it either.

**Test.** `crates/host/tests/peers.rs`: `tcp_sends_a_node_nothing_that_was_meant_for_another_name`.
