# The choice of t

## The problem

Any t of the 12 members can open a sum, and so any t can also open a single report. A low t keeps scores coming
with fewer members; a high t keeps reports secret from more colluders. With f = 3 liars, t must be at least 4, and
at most 9, or the liars could withhold their shares and stop everything.

## Options

| t | colluders who learn nothing | members needed for a score | shares in a receipt |
| --- | --- | --- | --- |
| 4 (f+1) | 3 | 9 | 13 KB |
| 7 (2f+1) | 6 | 9 | 23 KB |
| **9 (the quorum)** | **8** | **9** | 30 KB |

The third column decides it. A score must be sealed and published on the ledger, which takes 9 members whatever t
is. So a lower t buys no availability, and it makes the promise "scores publish while t members are up" false.

The quorum is 9 and not 2f+1 = 7 because 12 is not 3f+1: two sets of 7 out of 12 may share only 2 members, and
both may be liars.

## The price

A member must wait for the ninth share, not the fourth, and with three members down it needs every other one.
The ledger is in the same position, so the slowest of nine is on the path already.

There is no slack for a member without a share. One that was away during key generation, and was dealt a bad share
by a liar, counts against f until the key is reshared ([key-generation.md](2027-01-04-key-generation.md)).

Any t from f+1 to the quorum is allowed, and `tallyboard consortium create` warns when it is below the quorum.
