# A cut-off node went on writing to a former primary (fo22; partly open)

- **Found by:** the fix for [fo2](fo2-a-live-primary-was-left.md), which admitted it.
- **How it showed:** after `follow` had moved the other nodes, the old primary started again, and the cut-off node acknowledged writes there.
- **Cause:** a node learned of a move only from the catalog.
- **Fix:** a node that is cut off looks at the URL's other hosts twice a second (`look_for_a_move`). If the cluster's slot is being read on a later primary, it ends its sessions and reports itself unready, until it is back in touch.
  A promotion alone does not count, since that was fo2.
- **Test:** `a_node_that_is_cut_off_stops_relaying_once_it_sees_the_slot_on_a_later_primary`, and the script's control, which has a real cut.
- **Cost:** those logins, while a node is cut off.
- **Still open:** a node that reaches no other host, or whose URL names none, and the moment before it looks. It cannot tell a move from the death of its peers.
  Refusing writes in both cases would stop an app whose PostgreSQL is sound, which the guide promises not to do.
