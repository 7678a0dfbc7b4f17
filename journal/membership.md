# Joining and healing

## The problem

The same command must restart a node whatever its disk holds, even if `--join` names only itself,
and `init` must never make a second cluster out of a node that lost its disk.

## Choices (reasoned)

- **Every start is a logged request to join**, and the node begins from a state at least that new.
  A heartbeat could come from a deposed leader; a commit cannot. It also marks the node as
  recovering, however quickly it came back.
- **The disk keeps only the cluster's id and the sequencer's addresses.** The sequencer's leader
  keeps calling on nodes that are down, which is how one that knows nobody is found.
- **`init` runs on the lowest address that it can find**, so two at once make one cluster. It waits
  for every `--join` peer, and on a node that is all alone for 1.5 s, in case a cluster calls.
- **The planner only says what is wanted.** A replica is deleted once its group has
  [released](recovery.md#erasing-a-replica) it. One replica at a time moves to a node, and at most a quarter of the nodes receive at once.

## What the tests found

Each stopped a group for good when every node restarted after a move, because a restarted replica
waits to hear from all members.

- A voter leaves by way of a learner's seat. We reported it gone at the demotion and stopped
  steering, so it stayed a member with no replica. It now counts until it has no seat.
- The commit of a group's last membership entry was saved only with a later write of its state. An
  idle group came back with the drained node still in it. That commit is now saved at once.
- With slow disks, the replica that left could delete itself before anyone had saved that commit.
  A deleted replica now still answers. This one was predicted, and the test's first versions missed
  it: a single quick disk in the group hides it. A drained node that is switched off in that moment,
  just as all the others lose power, must still be started once more.

[Recovery](recovery.md) says how a cluster of one grows, and how a group restarts while a member is missing.
