# Hits wait up to 40 ms behind the first costly statement

**How it shows.** On a node whose threads each begin a long evaluation, after ten seconds without any, cached reads wait for 20 to 40 ms. [The limits](../../docs/limits.md) say so.

**Cause.** The overseer relieves a thread that it finds in the same task twice. Until it has relieved one, it looks only every 20 ms, or every 200 ms on an idle node.

**Tried, and taken out.** It looked every 3 ms whenever there were clients. That relieves threads for statements of 10 ms too, and too many relieved threads get statements refused.
Holding those back until a task had run for 40 ms made the worst wait 50 ms, which is longer than it was. Neither form was measured on quiet cores.
