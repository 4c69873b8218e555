# Rollbacks: a witness, reminders, and a halt at a proved fork

## The problem

Members on restored snapshots of their disks passed for intact, and decided new blocks in the place of shown scores ([P80](bugs/P80-snapshots.md)).
On real ext4 images that happened in every run with all four members restored, or with the fourth cut off. With the fourth 100 to 300 ms away, it happened in 4 runs of 15.
The earlier argument that no fix is possible assumed that every memory of the lost blocks is gone. Three kinds were not: other disks, surviving members, and hospitals.

## Options

| option | stops a fork | why it was or was not taken |
| --- | --- | --- |
| wait at each start for every member | before it begins | one dead member would stop the ledger after any loss of power |
| take each stop of a quorum for a restore | before it begins | operators would have to sign after any loss of power |
| a counter in a TPM | before it begins | not built. Most members are virtual machines, whose TPM can go back with the snapshot |
| a witness that is raised with the stamp, each minute | only if the snapshot is over a minute old | the script that showed the bug loses its scores within seconds |
| **a witness of each vote** | before it begins, if it is on another disk | taken. It costs one write for each vote, and one sync for each precommit |
| take the height in a caller's header | at once | it has no proof, so any stranger could stop the ledger |
| **take a certificate from anyone** | as soon as one arrives | taken |

The witness is on by default, beside the key, since an operator who forgets to delete `original` would not have set an option either. It is not in the archive, because a vote must not wait for storage that can hang.

## Why no liar can use a reminder

A member acts only on a quorum's signatures from its own generation or one that follows it. If that roster has handed over, more than f of the signers must still be in office.
So an honest member ran that block, and to lack it or hold another is a real loss. A recovery starts a new generation, in which the same certificate counts for nothing.
Version 1 restored without a new generation, so a ledger that records such a restore takes no certificate of version 1's rules.

A certificate beyond a member's head only silences it up to that height. But any quorum that could fork shares an honest member with the one that signed, and that member finds its own signature on a block that it lacks.
It then counts as a lost disk, so the ledger stops in the way that operators know, and `member recover` is allowed.

## Wrong guesses

- **A certificate can be treated like a decided block that a peer shows.** A member then wants a snapshot near that height. After a real loss nobody has one, so empty members would have refused the backup's state. The two heights are kept apart. This was seen by reading.
- **A survivor is safe once it has shown its proof.** One that is over 128 blocks behind a fork restores a snapshot of the other history first. It now shows each source its certificate before it takes a snapshot. This too was seen by reading.
- **The plan needs no change.** With hospitals' certificates it knew that blocks were lost, said so, and no longer named the absent member that held them. An old test caught that.

## What stays

The start still waits a moment for slow peers, now up to 3 s if the quorum has only just started. That decides only whether operators recover from a stop or from a fork.
What no program can do is in P80's file.
