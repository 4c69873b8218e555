# Areas, programs and words

2027-01-04

## The problem

`internal/` had 57 folders side by side, so the tree showed nothing of the design. Everyone ran one program of 89.5 MB, so a hospital's
security review had to cover consensus, WebRTC and the lying nodes. And many names were our own (docket, errand, footing, sounding), so that
nothing could be looked up.

## Areas

The packages are now in eleven areas, each importing only earlier ones, and `internal/areas_test.go` holds that. The first was to be called `util`,
which says nothing about what may go in. `host` does: what a program needs of its machine. Fixtures, whose names end in `test`, may import any
area, and the same test sees that no program links one.

`jobreceipt`, `board`, `jobfile` and `protofield` could each have been merged into a neighbour. They stay apart, because the merges would have
needed prefixes on their names (`receipt.VerifyJob`) for no gain in what imports what.

## Programs

| option | why not |
| --- | --- |
| One program, with build tags for each party | Each combination is a build that must be tested, and all have one name. |
| Siblings with command lines of their own, as in `tallyboard-member run` | Every guide and error would have two spellings. |
| Run the sibling as a child | A service manager's signals and the benchmark's faults would reach the wrong process. |
| **The sibling takes the same command line, and replaces the process** | Chosen. Help and completion are forwarded in the same way. |

| program | MB | without the tables for debuggers |
| --- | --- | --- |
| `tallyboard` | 33.7 | 27.4 |
| `tallyboard-hospital` | 26.5 | 21.0 |
| `tallyboard-member` | 85.6 | 68.5 |
| `tallyboard-lab` | 88.9 | 71.1 |

Replacing the process had a trap, which a fault test found: after a player was killed, some of its nodes lived on and kept their folders locked.
Linux keeps the signal for a parent's death for each thread, and Go may call `exec` from any thread, so the signal was lost now and then. It is now set again
on the thread that makes the call. The test was not changed.

A team's program missed 30 MB until the build left out those tables. Stack traces and profiles do not use them. On macOS and Windows it has no
sandbox, so it cannot run a model in ONNX Runtime, and says so.

Starting a hospital's program takes 14 ms of CPU, where the one program took 57. A sandbox's child takes 11 to 17 ms, against 11 to 16 before (three alternating
runs on a very busy machine), since it is forked from a process that has started already. A hospital that has been idle for a minute holds 36 MiB.

## Words

The renaming was done by a script, and three of its changes were wrong. One changed the label `"body"` in a test's copy of a Fiat-Shamir transcript, so
that a bad deal was refused as malformed and a scenario failed far from the cause. One turned curl's `--fail-with-body` into `--fail-with-blob` in a guide,
which the test that runs the guides caught. And one made the threat model say that proofs hide their "state proofs", which no test could catch.

A lie on the ledger used to hold an English sentence, so rewording it would have been a hard fork. It now holds a kind and a number.
