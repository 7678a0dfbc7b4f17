# Open: a cached read was wrong while the sequencer was rebuilt

**Not fixed.** It breaks promise 2.

**How it showed.** `old_disks_under_the_sequencer_among_relays` failed once in four runs on a loaded machine, with the server of `28be3ace`:
`tributary-check --seconds 20 --fault old-disks --seed 1 --nodes 12 --shards 4`. Nodes 1 to 4, four of the five voters, came back on old disks.
A cached read of every balance on node 9, which had stayed up, gave 64 accounts that hold 63,055 after 3,549 moves. Only Prefix broke:
no acknowledged write was lost, and every node ended with the same answers.

**What is known.** The cause is not traced, and nobody has tried `bbb366f`, so it may be old or may have come with the lease or the cursors.
The logs below suggest a lead. Node 9 skipped from epoch 1129 to 1130 and started its views again. Only 190 ms later did the sequencer decide
a write across shards whose outcome was lost, and start its new range of epochs. A fill at epoch 1130 may have seen one half of that write.
The read's time has not been matched with these lines.

**Next.** Loop the command under load, on this release and the last. Then stage it in the simulator, beside `writes_across_shards_stay_whole_whenever_the_disks_go`, with a cached read that is filled during the rebuild.

## The verdict

```
BROKEN Prefix      a read is its query over whole writes
       - 64 accounts hold 63055 after 3549 moves
         9.359025 to 9.359934 s, node 9, session 5046: Read { query: Query { shape: Balances, key: None }, route: Cached }
         Rows([[0, 1719, 64], [1, 466, 21], [2, 501, 50], [3, 410, 54], [4, 820, 64], [5, 1191, 49], [6, 1085, 27], [7, 861, 57], [8, 825, 55], [9, 358, 57], [10, 766, 53], [11, 1606, 57], [12, 1113, 66], [13, 1306, 52], [14, 1023, 67], [15, 1843, 60], [16, 1460, 64], [17, 243, 56], [18, 1013, 33], [19, 1596, 65], [20, 922, 47], [21, 545, 46], [22, 872, 63], [23, 382, 58], [24, 1129, 56], [25, 1054, 65], [26, 1058, 30], [27, 1654, 58], [28, 973, 77], [29, 1169, 68], [30, 622, 66], [31, 1231, 60], [32, 1177, 49], [33, 1248, 55], [34, 567, 56], [35, 1395, 60], [36, 1287, 67], [37, 771, 38], [38, 1450, 23
```

## The logs around the first rebuild

```
node1 15:15:29.382881Z  INFO tributary_epoch::sequencer::leader: node state node=5 address=127.0.8.5:22001 state=recovering
node2 15:15:31.418985Z  INFO tributary::node: waiting to join a cluster peer=127.0.8.2:22001 version="0.1.0"
node4 15:15:31.419096Z  INFO tributary::node: waiting to join a cluster peer=127.0.8.4:22001 version="0.1.0"
node1 15:15:31.419189Z  INFO tributary::node: waiting to join a cluster peer=127.0.8.1:22001 version="0.1.0"
node3 15:15:31.419625Z  INFO tributary::node: waiting to join a cluster peer=127.0.8.3:22001 version="0.1.0"
node5 15:15:31.574831Z  INFO tributary_epoch::sequencer::service: leading the sequencer term=2
node4 15:15:31.585044Z  INFO tributary_epoch::entrance: starting the shards, from which the sequencer is being rebuilt node=4 epoch=1130
node2 15:15:31.585602Z  INFO tributary_epoch::entrance: starting the shards, from which the sequencer is being rebuilt node=2 epoch=1130
node3 15:15:31.586772Z  INFO tributary_epoch::entrance: starting the shards, from which the sequencer is being rebuilt node=3 epoch=1130
node1 15:15:31.586806Z  INFO tributary_epoch::entrance: starting the shards, from which the sequencer is being rebuilt node=1 epoch=1130
node7 15:15:31.597299Z  WARN tributary_epoch::node: skipping epochs from=1129 to=1130
node12 15:15:31.598141Z  WARN tributary_epoch::node: skipping epochs from=1129 to=1130
node9 15:15:31.598449Z  WARN tributary_epoch::node: skipping epochs from=1129 to=1130
node7 15:15:31.600888Z  WARN tributary_view::maintain: fell behind the retained epochs, so every view starts again
node12 15:15:31.601246Z  WARN tributary_view::maintain: fell behind the retained epochs, so every view starts again
node9 15:15:31.602134Z  WARN tributary_view::maintain: fell behind the retained epochs, so every view starts again
node5 15:15:31.609151Z  WARN tributary_epoch::node: skipping epochs from=1129 to=1130
node5 15:15:31.611655Z  WARN tributary_view::maintain: fell behind the retained epochs, so every view starts again
node5 15:15:31.785460Z  WARN tributary_epoch::sequencer::service: the outcome of a write across shards was lost, and it is committed on all of them transaction=9aa73f22fb7052b4f393129600000009 node=9 shards=[1, 2]
node5 15:15:31.789612Z  WARN tributary_epoch::sequencer::service: the sequencer had lost the end of its log, and has been rebuilt from the other nodes and the shards; indexes are now built again
node5 15:15:31.790121Z  WARN tributary_epoch::node: skipping epochs from=1130 to=1099511627776
node5 15:15:31.790329Z  WARN tributary_view::maintain: fell behind the retained epochs, so every view starts again
node5 15:15:31.791175Z  INFO tributary_epoch::node: ending a lease, so that writes go on without the node node=1
node5 15:15:31.791187Z  INFO tributary_epoch::node: ending a lease, so that writes go on without the node node=2
node5 15:15:31.791189Z  INFO tributary_epoch::node: ending a lease, so that writes go on without the node node=3
node5 15:15:31.791191Z  INFO tributary_epoch::node: ending a lease, so that writes go on without the node node=4
node5 15:15:31.791194Z  INFO tributary_epoch::node: ending a lease, so that writes go on without the node node=6
node5 15:15:31.791196Z  INFO tributary_epoch::node: ending a lease, so that writes go on without the node node=7
node5 15:15:31.791198Z  INFO tributary_epoch::node: ending a lease, so that writes go on without the node node=8
node5 15:15:31.791201Z  INFO tributary_epoch::node: ending a lease, so that writes go on without the node node=9
node5 15:15:31.791205Z  INFO tributary_epoch::node: ending a lease, so that writes go on without the node node=10
node5 15:15:31.791209Z  INFO tributary_epoch::node: ending a lease, so that writes go on without the node node=11
node5 15:15:31.791229Z  INFO tributary_epoch::node: ending a lease, so that writes go on without the node node=12
node10 15:15:31.792734Z  WARN tributary_epoch::node: skipping epochs from=1130 to=1099511627776
node1 15:15:31.792820Z  WARN tributary_epoch::node: skipping epochs from=1130 to=1099511627776
node12 15:15:31.793002Z  WARN tributary_epoch::node: skipping epochs from=1130 to=1099511627776
node11 15:15:31.793315Z  WARN tributary_epoch::node: skipping epochs from=1130 to=1099511627776
node9 15:15:31.793356Z  WARN tributary_epoch::node: skipping epochs from=1130 to=1099511627776
node12 15:15:31.793490Z  WARN tributary_view::maintain: fell behind the retained epochs, so every view starts again
node9 15:15:31.793868Z  WARN tributary_view::maintain: fell behind the retained epochs, so every view starts again
node6 15:15:31.793906Z  WARN tributary_epoch::node: skipping epochs from=1130 to=1099511627776
node7 15:15:31.793909Z  WARN tributary_epoch::node: skipping epochs from=1130 to=1099511627776
node8 15:15:31.794170Z  WARN tributary_epoch::node: skipping epochs from=1130 to=1099511627776
node7 15:15:31.794638Z  WARN tributary_view::maintain: fell behind the retained epochs, so every view starts again
node5 15:15:31.795034Z  INFO tributary_epoch::node: ending a lease, so that writes go on without the node node=1
node5 15:15:31.795053Z  INFO tributary_epoch::node: ending a lease, so that writes go on without the node node=2
node5 15:15:31.795056Z  INFO tributary_epoch::node: ending a lease, so that writes go on without the node node=3
node5 15:15:31.795058Z  INFO tributary_epoch::node: ending a lease, so that writes go on without the node node=4
node5 15:15:31.795060Z  INFO tributary_epoch::node: ending a lease, so that writes go on without the node node=6
node5 15:15:31.795062Z  INFO tributary_epoch::node: ending a lease, so that writes go on without the node node=7
node5 15:15:31.795064Z  INFO tributary_epoch::node: ending a lease, so that writes go on without the node node=8
node5 15:15:31.795066Z  INFO tributary_epoch::node: ending a lease, so that writes go on without the node node=9
node5 15:15:31.795068Z  INFO tributary_epoch::node: ending a lease, so that writes go on without the node node=10
node5 15:15:31.795070Z  INFO tributary_epoch::node: ending a lease, so that writes go on without the node node=11
node5 15:15:31.795073Z  INFO tributary_epoch::node: ending a lease, so that writes go on without the node node=12
node10 15:15:31.795893Z  WARN tributary_view::maintain: fell behind the retained epochs, so every view starts again
node5 15:15:31.795917Z  INFO tributary_epoch::node: ending a lease, so that writes go on without the node node=1
node5 15:15:31.795933Z  INFO tributary_epoch::node: ending a lease, so that writes go on without the node node=2
node5 15:15:31.795952Z  INFO tributary_epoch::node: ending a lease, so that writes go on without the node node=3
node5 15:15:31.795955Z  INFO tributary_epoch::node: ending a lease, so that writes go on without the node node=4
node5 15:15:31.795958Z  INFO tributary_epoch::node: ending a lease, so that writes go on without the node node=6
node5 15:15:31.795959Z  INFO tributary_epoch::node: ending a lease, so that writes go on without the node node=7
node5 15:15:31.795961Z  INFO tributary_epoch::node: ending a lease, so that writes go on without the node node=8
node5 15:15:31.795963Z  INFO tributary_epoch::node: ending a lease, so that writes go on without the node node=9
node5 15:15:31.795965Z  INFO tributary_epoch::node: ending a lease, so that writes go on without the node node=10
node5 15:15:31.795967Z  INFO tributary_epoch::node: ending a lease, so that writes go on without the node node=11
node5 15:15:31.795969Z  INFO tributary_epoch::node: ending a lease, so that writes go on without the node node=12
node3 15:15:31.796279Z  WARN tributary_epoch::node: skipping epochs from=1130 to=1099511627777
node5 15:15:31.796614Z  INFO tributary_epoch::node: ending a lease, so that writes go on without the node node=1
node5 15:15:31.796630Z  INFO tributary_epoch::node: ending a lease, so that writes go on without the node node=2
node5 15:15:31.796632Z  INFO tributary_epoch::node: ending a lease, so that writes go on without the node node=3
node5 15:15:31.796635Z  INFO tributary_epoch::node: ending a lease, so that writes go on without the node node=4
node5 15:15:31.796637Z  INFO tributary_epoch::node: ending a lease, so that writes go on without the node node=6
node5 15:15:31.796640Z  INFO tributary_epoch::node: ending a lease, so that writes go on without the node node=7
node5 15:15:31.796642Z  INFO tributary_epoch::node: ending a lease, so that writes go on without the node node=8
node5 15:15:31.796644Z  INFO tributary_epoch::node: ending a lease, so that writes go on without the node node=9
node5 15:15:31.796645Z  INFO tributary_epoch::node: ending a lease, so that writes go on without the node node=10
node5 15:15:31.796647Z  INFO tributary_epoch::node: ending a lease, so that writes go on without the node node=11
node5 15:15:31.796649Z  INFO tributary_epoch::node: ending a lease, so that writes go on without the node node=12
node11 15:15:31.796721Z  WARN tributary_view::maintain: fell behind the retained epochs, so every view starts again
node6 15:15:31.796764Z  WARN tributary_view::maintain: fell behind the retained epochs, so every view starts again
node8 15:15:31.797259Z  WARN tributary_view::maintain: fell behind the retained epochs, so every view starts again
node5 15:15:31.797662Z  INFO tributary_epoch::node: ending a lease, so that writes go on without the node node=1
node5 15:15:31.797707Z  INFO tributary_epoch::node: ending a lease, so that writes go on without the node node=2
node5 15:15:31.797709Z  INFO tributary_epoch::node: ending a lease, so that writes go on without the node node=3
node5 15:15:31.797711Z  INFO tributary_epoch::node: ending a lease, so that writes go on without the node node=4
node5 15:15:31.797713Z  INFO tributary_epoch::node: ending a lease, so that writes go on without the node node=6
node5 15:15:31.797715Z  INFO tributary_epoch::node: ending a lease, so that writes go on without the node node=7
node5 15:15:31.797717Z  INFO tributary_epoch::node: ending a lease, so that writes go on without the node node=8
node5 15:15:31.797718Z  INFO tributary_epoch::node: ending a lease, so that writes go on without the node node=9
```
