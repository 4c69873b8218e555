# The state tree

## The problem

A member may lie, so every answer about the ledger's state must carry proof against a signed header (rule 10). That
includes answers of the form "there is no such submission", and answers that read many keys, such as a leaderboard.
A member on an empty disk must also be able to take the state from a peer and check it against one hash. We expect about
10 blocks a second that each change about 100 keys, and several hundred proofs a second from each member.

## Options

**An append-only log** (RFC 6962, as in `transparency-dev/merkle`) is the simplest, and suits scores, which never change.
It proves that something happened. It cannot prove that something did not, nor that a value such as a quota or a status
is the latest one, so we would have needed a map as well. We did not build or measure it.

**IAVL with ICS23 proofs** is what most CometBFT applications use, and has had far more scrutiny than anything of ours.
We ran IAVL v1.2.6 beside our own trie: 100,000 keys with 100-byte values, filled in blocks of 50 new and 50 recently
written keys, on a shared 32-core machine. Block times are the mean of the last 500 blocks of one run.

| | IAVL | binary trie |
| --- | --- | --- |
| one block, store in memory | 16.7 ms | 4.3 ms |
| proof of one present key | 931 bytes | 708 bytes |
| proof of one absent key | 1,908 bytes | 598 bytes |
| same root for the same keys written in another order | no | yes |

The times are not like for like: IAVL kept every version, in its own B-tree store, and the trie kept one, in a hash map.
Either is fast enough, and the sizes alone would not justify our own code.

**A binary trie on the hash of the key**, with a lone key's subtree collapsed into its leaf. The shape is that of Diem's
sparse Merkle tree.

## The choice

The trie, for three reasons.

1. Its root depends only on what it holds. Restoring a member is "write these keys and values, compare the root". An IAVL
   root depends on the order of writes, so a snapshot has to carry the tree's shape and versions too.
2. It is a pure function from a store and some writes to more writes. They go into the same atomic batch as the block
   and the head, and an audit runs the same code on a map in memory. IAVL manages its own database and commits.
3. One proof covers any set of keys, present or absent, and the checked proof is itself a store. The client runs the
   server's query code on it, so there is no separate checker for each kind of answer. The offline receipt checker needs
   only SHA-256 for this, where importing IAVL brought in nine more modules (ICS23 alone would be fewer).

## What it costs

- About 500 lines of our own, which nobody outside has reviewed. They are checked against a naive twin, by changing every
  byte of a proof to every other value, and by fuzzing.
- Hashed keys have no order, so nothing proves "these are all the keys in a range". Lists must be kept as counted entries.
- Hashed keys also scatter writes. A block of 100 keys, about 13 KB of keys and values, made 1,209 writes of 95 KB in all.
- It keeps no old versions. A proof is for the latest height, or for a snapshot that is still held.

On Pebble, with the same load and a 64 MiB cache:

| | |
| --- | --- |
| update and commit of one block | 7.5 ms; 15 ms of CPU with compaction |
| prove 1, 5, 45 keys | 0.13, 0.50, 3.6 ms |
| size of those proofs | 708, 3,040, 22,286 bytes |
| verify them | 14, 44, 360 µs |
| disk after 100,000 keys | 38 MiB, of which 11 MiB is write-ahead logs, which do not grow |
| peak memory of the process | 62 MiB |

## A test that could not fail

Pebble reserves 110% of a memtable on disk for each write-ahead log, which we turn off. The test for that still passed
when we took the fix out: Pebble reserves at a log's second write, and the test made only one. It now makes two, and fails
without the fix.
