# Rebuilding on a narrow line

At 10 Mbit/s a member on an empty disk gave up on 227 of 239 tallies, and came up without them. Some 2,000 fetches each took the full line for a
slow peer and asked another, and ten seconds without progress passed for proof that nobody had a blob.

**Giving up.** A blob counts as lost only when those who say that they lack it make a quorum with this member, and the rest do not give it.
Waiting for all would let one silent member stop a ledger that needs this vote. So a blob whose only holder is away is still left to the
background. Where blobs really are lost and a peer is silent, each 32 tallies cost about ten seconds a pass.

**Flooding.** Background fetches share a window of bytes, which grows while answers are prompt and shrinks when they queue. The hard part was when
to ask a second peer. These are multiples of the line's own time, in a simulation of 200 Mbit/s with three of eleven peers silent:

| ask another peer after | time |
| --- | --- |
| four times an answer's mean time | 1.55 |
| twice that time | 1.2 to 1.3; but 1.35 to 1.41 once answers queued on each connection, and cancelled ones still came, as in all rows below |
| the mean and four deviations | 1.53 to 1.56 |
| the same, with the window at most 16 MiB and not 64 | 1.27 to 1.47 |
| the same, and peers that were late are asked last | 1.17 to 1.94; dropped |
| the same, but not while that peer is answering other fetches | at most 1.31, with no byte twice; chosen |

On real processes, with 12 members, 3 Mbit/s and 7.6 MB of evidence:

| | taken in | outcome |
| --- | --- | --- |
| `f11e6342` | 23.6 MB | came up with 3.7 MB of it |
| the window | 15.7 to 16.2 MB | whole |
| and pages of blocks fetched in the same way | 9.7 MB | whole |
| and the last rule above | 8.9 MB | whole |

We first blamed the second row's excess on the timer, and tuned that in vain. Counting calls showed that one page of blocks had come from all eleven peers.
Fetches that a score waits for, and snapshots, use no window.
