# up5: a backup of a large row never ended on a narrow link

**Who found it.** An outside test of the operator's tools.

**How it showed.** A row of 8 MiB takes 7 s at 10 Mbit/s. The backup asked for it again and again, and failed.

**Cause.** A page had 5 s to arrive, whatever its size. A restore's loads had 20 s in the same way.

**Fix.** Both time out only once their connection has carried nothing for that long (`Host::call_while_flowing`). `COPY … TO` keeps its 5 s for a page between nodes, because of [qd2](qd2-an-export-waited-for-a-hung-replica.md).

**Considered.** A timeout that doubles. The replies that were given up are still sent, so each attempt would wait behind all the earlier ones.

**Test.** `a_page_is_waited_for_as_long_as_it_keeps_arriving`, in `shard`, and `a_long_call_times_out_only_once_its_bytes_have_stopped_flowing`, in `host`.
On processes, a restore of one row of 30 MiB at 10 Mbit/s failed after 61 s before, and now takes 27 s.

**Cost.** A replica that sends other pages, but never this one, is given up only after those. Writes to a peer are made in parts of 256 KiB.
