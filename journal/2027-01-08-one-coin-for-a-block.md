# One copy of each commitment, and one coin for a block

## The problem

A hospital's sample is drawn by a coin that members toss once its commitment is on the ledger. In version 1, four members posted each commitment,
and all twelve did after a second. Each member then made and signed a share for each hospital. So a slow ledger multiplied its own load:
a score's entries were 72 kB with 40 hospitals and 660 kB with 250.

## What each change gains

Each row is one run of the rush's models on one busy machine with IFMA: 12 members, 40 hospitals, 200,000 records, 40 submissions in 20 s, 80 ms apart, no reads.
Entries are all the vouches in blocks, refused ones included. Figures are for a score. Counts and bytes are firm. A member's whole CPU moves by a tenth
with the machine's other work, so the parts of its profile say more.

| commit | entries | their kB | commitments, kB | running blocks, ms | answering commitments, ms | a member in all, ms |
| --- | --- | --- | --- | --- | --- | --- |
| `9b793d0a`, before | 75 | 90 | 54.6 | 20.7 | 12.7 | 328 |
| `8cdd8d76`: the proposer brings commitments, and a signature is verified once | 54 | 41 | 7.4 | 11.5 | 10.5 | 296 |
| `613fb6d3`, before | 55 | 40 | 7.1 | no profile | no profile | 276 |
| `09ff4b3a`: one toss for a block | 53 | 40 | 7.0 | 11.4 | 5.5 | 282 |
| `cc44bf5d`: room for a rush's reports | 52 | 42 | 8.7 | 11.4 | 5.7 | 292 |

The toss was also timed alone, in three alternating runs on a machine of its own without IFMA, with 60 submissions in 25 s on 400,000 records.
A member took 702, 621 and 599 ms before, and 608, 574 and 586 after. The host delayed the first pair. So it gains 2 to 8%, where 10 to 20% had been estimated
for the toss and shorter vouches together.

The room for reports saves no CPU, and was not meant to. A report holds its lane until it is checked and synced, and the 8 MiB that any report could take were about
seven scores a second by arithmetic. That is where version 1 stuck. Later code carried 17 a second on the same machines, but this change was never timed there alone.

## The choices

- **Who brings a commitment.** Every member has it already, since the hospital asks each for a share. So the proposer adds all that it holds to its own block.
  If it is dead or censors, the next one does. Members post only a few overdue ones, which wakes a ledger at rest.
- **What names the toss.** A block's height would not do, since a recovery can use a height again for other commitments. A Merkle root over the block's first
  commitments does, and a report's path to it shows that the coin came after the commitment. So a receipt needs no more state.

## Growth

At `f12eef83`, with one score every three seconds, a score's entries were 22 kB with 12 hospitals and 47 kB with 48, in 50 and 49 entries.
That is 690 bytes for each hospital: 175 for its commitment, and 43 in each member's vouch. It would be 185 kB with 250, which was not measured.

Vouches could name a list by its digest, and save up to half of those bytes. That was not built. All members vouch at the same moment, so somebody's whole list
must come first in the same block, and members whose lists differ by one report need another round. The rules' work on those lists is under 1% of a member,
and a block is compressed, so it holds their common bytes once.
