# Small files that hid large objects

**Problem.** An outside review liked the layers and the short files, and then counted. `impl Session` was spread over
13 files, `Shards` over 11 and `Views` over 8, so any method could touch any field. The gateway's `session` and `wire`
imported each other. `epoch` both kept time and managed the nodes. And words had several meanings: ten types were
called `Step`.

## Splitting an object

**Options** (reasoned).

- *Pass the same object to free functions.* The count of `impl`s falls, and nothing else changes.
- *Parts that own their state and hold the parts below them.* Chosen for `Shards` and `Views`, which are shared between
  threads and live as long as the node. The parts are made once, so no hit or fill clones an `Arc` or takes a lock that it
  did not before. `Shards` is now a list of one-line methods.
- *Parts that borrow.* Chosen for `Session`. Its state is one client's and changes all the time, so owning parts would
  have needed locks. A `Reader` or a `Writer` is a handful of references, made for one statement. Its fields say what it can
  touch: a `Reader` cannot see the session's named statements, its cursors or its deferred writes.

Splitting showed dependencies that nobody had meant. A shard's leader held the whole client of the cluster in order to
count the local replicas and pull changes. A write needed the session's cursors, because rebinding a `FETCH` does.

**What it did not fix.** Every part of a session still gets the gateway's `Shared`, which is all of the node's services.
`Replica` spans 7 files and a shard's `Applier` 6. Each is one state machine whose files are its kinds of input, and
we saw no parts in them with state of their own.

## Time and the fleet

The membership has to travel in frames, so that every node sees it change at the same place among the writes. That is why
the two had grown together. Two folders in one crate would have been the smaller change, but nothing would have kept
them apart. So `fleet` is a crate above `epoch`, and what it needs is one file, `epoch/src/steering.rs`. The sequencer's
leader, which used to call the placement, now asks a `Placer` that it is given.

## Libraries

Sizes are parsed by `bytesize`, which takes `1g` as a thousand million bytes, so a lone letter is first made binary.
Gauges, histograms and the text format are `prometheus`'s. That fixed a small bug: labels had been escaped as Rust escapes
strings. The counter stays ours, since every hit adds to one and the library's is a single word for all threads. So does
the registry, since the library's refuses a name that is asked for twice.

## Counts

Over `schema`, `plan`, `host`, `store`, `replica`, `epoch`, `fleet`, `shard`, `query`, `view`, `follow` and `gateway`, without
their tests. The review had counted an earlier version.

| | before | after |
| --- | --- | --- |
| files with an `impl` of `Session`; `Shards` and its inner type; `Views` | 15; 12 and 11; 8 | 1; 1; 1 |
| types called `Step`, `Ledger`, `Lane`, `Horizon`, `Roll`, `Placement` | 10, 3, 2, 2, 2, 2 | 1, 1, 1, 1, 1, 0 |
| words of the glossary that name several types | 32 | 12 |
| names of any kind that several types have | 176 | 159 |
| numeric constants with no comment of their own | 235 of 615 | 0 of 686 |
| public types and functions with no comment | 236 | 0 |
| assertions | 16 | 35 |

Most names that are still shared are private and plain, such as `State` or `Config`, or stand for one thing at two layers,
as a `Prepare` does. The constants' reasons were written afterwards, from reading how each is used. They say what a number
has to be large or small enough for. Few of the numbers were measured, and none was replaced by a measurement here.
