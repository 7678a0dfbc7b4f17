# A cut-off node went on writing to a former primary (fo22)

- **Found by:** the fix for [fo2](fo2-a-live-primary-was-left.md), which admitted it.
- **How it showed:** after `follow` had moved the other nodes, the old primary started again, and the cut-off node acknowledged writes there.
- **Cause:** a node learned of a move only from the catalog.
- **Fix:** a node that is cut off looks at the URL's other hosts twice a second (`look_for_a_move`). If the cluster's slot is being read on a later primary, it ends its sessions and reports itself unready, until it is back in touch.
  A promotion alone does not count, since that was fo2.
- **Test:** `a_node_that_is_cut_off_stops_relaying_once_it_sees_the_slot_on_a_later_primary`, and the script's control, which has a real cut.
- **Cost:** those logins, while a node is cut off.
- **That left** a node that reaches no other host, or whose URL names none. It cannot tell a move from the death of its peers.
- **Second fix:** a node that has not heard from the sequencer for two seconds sends nothing that looks like a write, or like the commit of one, and ends that session (`relay/holding.rs`).
  Its reads get a witness. One that turns out to have written is not acknowledged, and neither is a write that was under way: the client gets `40003`. `--allow minority-writes` undoes this.
  An error that kept the session would have had to take its place among pipelined replies, and a pool that reconnects may reach a sound node.
  `default_transaction_read_only` would not do, since a client can override it.
- **Its test:** `follow/minorities.rs`. Two tests of a node without a majority write there, and now pass the flag.
- **Its cost:** losing most nodes stops an app's writes although PostgreSQL is sound. On such a node, several reads in one simple query count as a write, since no witness can follow them.
- **That left** the two seconds before a node knows that it is cut off. The others can settle a move as soon as its lease has ended, after 250 ms.
- **Third fix:** no clock decides. After PostgreSQL's reply to a commit, the node needs a *bound*: its lease, or else the voters' word. With one, its catalog has every change that has settled, and it looks at the address there.
  So each acknowledged write was committed before the move settled, and so before `follow` returned. Without a bound the reply waits, and becomes `40003` once the node counts as cut off (`confirm_commits`).
  A node without a lease calls witnesses, so that its reads do not pass for writes. With a lease it costs one reading of the clock.
- **Its test:** `it_acknowledges_no_write_once_its_lease_has_ended`, which got an acknowledgement before the fix.
- **What cannot be closed:** a write that is made on the old primary between a standby's promotion and `follow`. Tributary does not know of the promotion then, and `follow` refuses unless the operator has given those writes up.
