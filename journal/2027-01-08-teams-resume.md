# Teams' transfers resume

## The problem

Members and hospitals could resume a model, and teams could resume nothing, though a model may have 1 GiB. A client guessed an upload's progress from HTTP/2's window updates.
On 10 Mbit/s about 1.5 s of a wait was the receipt. Of a 2.0 MB one, 1.78 were reports and 0.18 its state proof, which crossed twice.

## Uploads

| option | outcome |
| --- | --- |
| a member pulls from the team | not built: a team takes no calls |
| one stream, with confirmations | not built. It needs HTTP/2 from end to end, and a new stream must first evict a handler that still waits on the dead one |
| **a call for each part, without waiting for answers** | chosen. The submission follows the last part at once, so a small model takes no more round trips |

A pull can go on at any member, and a push only at the one that it began with. So the two share a design, and not their rule for leaving a member.
Version 1's `Upload` stays for programs that follow its documents, on the same store.

What failed first, in a simulation of 16 MB on 1 Mbit/s unless it says otherwise:

| | times the bytes | fix |
| --- | --- | --- |
| a new member's first part waited behind the last one's, so it was left too | 1.34 | it gets time for those |
| three liars passed the turn among themselves | 7, and no end | one that has stood still waits longer |
| 400 ms of traffic in flight; 4 MiB on real nodes, with a break at each 30% | 1.30 | two round trips: 1.10 |
| [other members were tried too readily](bugs/S681-needless-trials-of-an-upload.md), in the outside check | 1.17 | only where that costs little |
| 5 MB through silent cuts, in the outside check | 1.73 | a longer wait for the first member changed nothing. One cut had passed for dripping, so a rate is now the better of two: 1.08 |

## Receipts

Receipts differ from member to member, so a byte's offset means nothing at the next. But reports and enrolments are the same everywhere, and have proved hashes.
They now travel as pieces through the download that models use. The rest, about 60 kB among 40 hospitals, does not resume. Wide receipts no longer need temporary files.

A receipt of 0.33 MB on 0.33 Mbit/s, with a break at each 40%, took up to 1.54 times its size at first, and 1.09 to 1.19 in the last twelve tries. The waste was never the break. It was whatever a member had queued when the client
gave up on it: because TLS had not yet had a whole record, or because the outline waited behind the reports and was asked of others.

**How early a team gets reports.**

| when | what that shows | |
| --- | --- | --- |
| as each reaches a member | each hospital's time to a millisecond, and reports that nobody has checked. The ledger shows only groups, up to 0.7 s wide | not built |
| **as the member vouches for each group** | what its vouch puts on the ledger a block later. `GetEvidence` already gave such reports to anyone, in a cohort or not | chosen |

A light model's reports mostly make one group, so most of their transfer stays in the wait. What leaves it is both copies of the enrolled records, two round trips, and three quarters of the check.

`narrow-lines.json`, cut to 22 scores and without padding, in turn on 32 cores at a load of 150 to 700. The load swamps the whole wait, whose medians were 10.7 and 3.6 s before, and 2.7 and 42.5 after.

| | before | after |
| --- | --- | --- |
| median from publication until fetched, s | 1.49, 1.19 | 0.89, 1.33 |
| and then until checked, s | 0.71, 0.11 | 0.05, 0.35 |
| the clients' CPU for a score, s | 0.31, 0.29 | 0.30, 0.32 |
| all members' CPU for a score, in the calls for models and receipts, ms | 20, 24 | 18, 25 |

In a rush's profile, proofs were 52% of the clients' CPU, the collector 9%, hashing 7%, and writing the file 4%. Reports are now read straight into place and parsed there, which was 5%. The runs above show no gain from that.

## What is left

- In the outside check's `breaking-line`, a receipt of 0.53 MB on 0.2 Mbit/s, with resets and silent cuts every few seconds, took 1.5 to 1.6 times its size in five tries, and 2.06 in one, over that check's limit of 2.
  Probably a download leaves its member after a second's cut, and what that had queued still crosses. Waiting as long as those bytes would take is left to try.
- A wiped member on 10 Mbit/s took in 96 MB where about 58 would do. Its blobs came once, but each of eleven peers sent it about 2.8 MB on the links of consensus while it was behind.
- An upload does not outlast its member's restart.
