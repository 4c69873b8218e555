# The new syncs, checked from outside

An independent test of the three syncs in a block, early shares, held commitments, a hospital's one sync, submissions that are saved together, near reads, overtaken recoveries and patience.
They could break promises 2, 4 to 7, 9, 10, 12, 14, 18, 20, 22, 32 to 34, 65, 82, 114, 314, 1140 and 1142. All ran on four cores of a busy machine, often several runs at once, so no time here is a benchmark.

**No score was wrong, lost or changed. No member was caught voting twice, and no sound disk was taken for a copy.** Two faults at hospitals were found and fixed.

## Faults

| what | how it showed | now |
| --- | --- | --- |
| A hospital whose witness turned read-only went on reporting, and said that it was ready. Promise 1142 had been narrowed to allow that. | Its witness's disk was remounted read-only. Two more scores covered it, and the witness did not change. | It stops, as a member does. The same run gives no such score, and the promise has its words back. |
| A hospital on an old list of withdrawals reported nothing, but its log ended with `enrolled and ready to report`. | In four restores of four. | It says that only once the refusal is over. |

## Losses of power under load

Real nodes had one ext4 image for their data and another for their witness. A cut stopped the processes and shut both down without a flush, at one member, all members, four hospitals, or all those at once. Three in ten were repeated during the next start.
Six hospitals and 14 teams used two challenges with sampled proofs: one exact, and one with the template's noise and withdrawals, and a final with three more cuts in it. Three submissions in ten had a timeout of 2 s or less.
A checker that shares no code with the product held every command and its answer to the promises, worked out each matrix in the clear, and left receipts and the replay to `verify` and `audit`.
It also required that no node doubted a sound disk, that each finalist was its team's latest, and that no submission was saved after one that was sent once it had ended.

| commit | members | cuts | other faults | commands | scores | result |
| --- | --- | --- | --- | --- | --- | --- |
| 03d400a6 | 4 | 28 | | 113 | 82 | The record held. The script then failed, before it gave its verdict on finalists and doubted disks. |
| de377838 | 4 | 35 | | 126 | 95 | held, but see below |
| de377838 | 4 | 12 | 5 kills, 5 cut links, 4 hangs of disks, 3 old disks, 1 pause | 153 | 119 | likewise |
| 850cec1e | 4 | 40, 25 aimed | | 149 | 119 | likewise |
| 850cec1e | 7 | 13, 7 aimed | 3 kills, 2 cut links, 5 hangs of disks, 6 old disks, 2 pauses | 150 | 121 | likewise |
| f0f2b5fb | 4 | 14, 6 aimed | 4 kills, 2 cut links, 5 empty disks, 2 pauses | 125 | 96 | held |

The middle four exited with 1, since the script was wrong about promise 1140. It expected a hospital with a lost or old list to get its withdrawals back, where the documents say that it refuses to report, as it did. The last run checks that.

**Cuts at random seldom fall between two syncs,** so later runs aimed them: 40 ms after a precommit reached the witness, or 60 ms after a note changed, while the other sync was held for 200 ms.
To show that this works, each mending step was taken out in turn. All four members then said that their disk had gone back, or was damaged. Four earlier runs of that kind showed nothing, since their builds had left the member's program unchanged; two of them did not finish. A fifth, whose cuts were not aimed at the note, missed that step.

## Held commitments

On de377838, with 4 members and 6 hospitals, the ledger was stopped while every member in reach held commitments. All 89 scores held.

| stopped by | queued | slots at a member | drained after |
| --- | --- | --- | --- |
| a split in two, for 40 s | 40 | 192 to 197, with no growth in goroutines | 6.2 s |
| a cut, just after a member's replacement was approved | 24 | 144 | 5.3 s |
| two lost disks, and then a recovery | 24 | 144 | 8.5 s |

Each time the slots went back to 0.

## Drawn workloads

Each ran once on 850cec1e, with 60 submissions. All passed, with nothing wrong, lost or pending. The slowest score took 22 s.

| `bench faults` | seeds, with their members |
| --- | --- |
| plain | 7101 (7), 7102 (4), 7103 (4), 7105 (4) |
| `--changing` | 7102 (7), 7103 (4), 7104 (7) |

## The scripts of version 3's six faults under load

They ran on 03d400a6, and the long history on f0f2b5fb. Status 0 means that the fault is gone.

| fault | status | figure |
| --- | --- | --- |
| brief restarts use up the patches | **1** unchanged; 0 with `patience = "50s"` | A score covers 34% of the records, and 79% once the two absent hospitals are gone. |
| a slow disk is called stuck | 0 | No score of 27 left it out. |
| given bins read a team's history | 0, and 0 with 400 submissions | 1.8 s at most |
| slow disks at members | 0, and 0 with 1.5 s for a sync | 8.0 s, where it was 26; 42 s, where there was no score |
| narrow scores spend the spare budget | 0 | The first group has all 20 teams. |
| ready while the witness hangs | 0 | 503 |

The first script had shortened the stall time so that hospitals would be gone, which now takes the patience. So by default that 34% lasts for six hours, and those scores are made again afterwards.

## By reading

No crash point was found at which a member votes against its past, forgets a confirmed block, or mistakes its disk. None was found at which a score that is shown early changes, or a commitment is held for ever. These remain, and were not run:

- **A team's finalist now rests on its clocks.** A draft that was given up can displace a later submission if it came from a machine whose clock is ahead by the time between them, or up to 10 s more. A clock that is set back does the same.
  The [rules](../docs/reference/rules.md) name the two machines. Version 3 needed no clock for this.
- Damage to both a log's last write and the note's copy of it passes for a loss of power. The witness and the peers are then the only guards.

Members logged `error adding vote` 24 times, and one more message that they could not process. The three that were traced followed a short cut of one member's links, which fits a late vote. The cause was not shown.

## Not tried

Torn sectors, which the images do not make. Liars during a loss of power, and 12 members. A cut at a hospital while a patient withdraws there. A snapshot of a whole disk together with a cut.
An overtaken recovery and near reads were only read. A stale read would have shown only in the drawn workloads.

## The saved fault workloads

At `4f8682f9`, the 26 saved workloads with up to 12 members ran once each, three at a time on 14 shared cores, and all passed. The four with 22 members did not run.
