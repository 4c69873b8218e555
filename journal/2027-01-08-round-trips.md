# Round trips, and a team's own time

**The problem.** At 80 ms, a score on idle machines took 1.95 s, in 15 round trips and 21 syncs. Four blocks were on its path, and a step that needs a block takes about two, since it first
waits for the one under way. Only two decisions need consensus before a team has its score: one commitment for each seat, and one cohort.

## What each change gains

*Many* means the rush's target machines, in two runs that end with its peak minute, at 4aee55e5 and ee85da11. Other changes came between them, so only single steps are compared.

| change | by itself | method |
| --- | --- | --- |
| a receipt rests on the seal and t shares (c0d411c3) | shown 0.36 s before the board has it at the median, and 0.67 s at most | many, 1,011 scores |
| reports are checked before the seal (the same) | a check of 0.1 to 0.2 CPU-s leaves the path. From the seal to a checked receipt takes 0.09 s | many |
| hospitals start on a quorum's announcement (654472c9) | the coin comes 0.16 s after the hospital hears of the save. At a middling hospital it was 0.35 s | many; 95% of tallies began so |
| vouches go with each precommit (d009385f) | about 0.02 s, within the noise: p50s of 1.87, 1.58 and 1.38 s became 1.81, 1.34 and 1.37. We had expected 0.06 | alternating runs on 32 cores, whose host disturbed the first three; 12 members, 6 hospitals, 11.6 linear models a second |
| expected reports are checked in one batch (c9402d34) | 88 → 75 ms for a linear model, 105 → 90 for a network, 199 → 171 for 100 trees | CPU, median of 7 alternating checks of receipts over 40 hospitals |
| a team reads from its near member, and three reads go together (b068767d) | see below | |
| a client leaves a member that lags (d2294b40) | not measured | |
| a busy member greets 30 ms late, and only a starved one 300 (7dfda5c0) | not measured | |

The last two come from the second run's tail. Ten of its 22 longest waits had over 0.55 s between the seal and the receipt, and three members took twice as long over a report as the rest.
The wait until saved had a p90 of 0.68 s at the peak, against 0.46 before it, which is about what a late greeting costs. Neither cause was traced in a single score.

**Why precommits.** A member sent a vouch at most every 50 ms, so up to a third missed their block. A shorter gap makes more entries, and 15 ms had once shown no gain. But the next proposer waits for
precommits, so an entry that goes with one is about the last to arrive in time.

## The path now

Round trips and syncs are counted by reading. A block is 1.5 round trips and 4 syncs, and half of one is under way on average.

| step | round trips | syncs in turn |
| --- | --- | --- |
| the model reaches a quorum | 0.5 | 2 |
| vouches, and the block *saved*; hospitals commit meanwhile | 2.75 | 4 |
| the next block, and the coin | 2 | 4 |
| the report | 0.5 | 2 |
| vouches, and the block *sealed* | 2.75 | 4 |
| the noise's coin, and shares | 1 | 1 |
| all | 9.5 | 17 |

A linear model's median was 1.15 s before the peak: 0.38 until saved, 0.70 more until sealed, and 0.08 more until shown. The aim was 8 round trips and 12 syncs. Two steps were left out.

- **Commitments in the saving block itself.** The largest hospital's commitment follows the vouches by about 90 ms, and blocks are about 170 ms apart. So about half of the light models would make that block, for 80 ms
  on average, and few forests, which make the p99. The proposer would have to guess what its own block saves, and the rules take commitments on tallies that do not exist yet. It was not built.
- **The sync of the shares** before the early receipt, which takes about 5 ms. The receipt is read from the disk, and so holds no memory while a team is slow.

## Choices

- **A score is dated by its seal.** Otherwise the one that is shown would differ from the row in that field. Rows are then not in the order of their dates. The board's choice of its first group, the audit and the history checker all had assumed otherwise.
- **`Wait`, `--wait` and Python still return only at publication,** since version 1 lets a program read the board next. A person sees the score at the seal.
- **Early commitments name their terms.** Had they named only the submission, a latecomer that changed the strides would have made an honest hospital's second commitment evidence against it.
  Computing early and sending only after the save needed no new rule, but a light model's commitment would reach the same block as before.
- **What may be announced** grew narrower with each reading. A team could let its submission expire before the save, a hospital could see a model before the rules knew that it might have, and one member could replay
  twenty minutes of announcements to a hospital that had restarted. The [specification](../docs/reference/protocol/reports.md#starting-on-offers) has each guard.

## Real commands

A network of 64 hidden units, a sample of 20,000 records, 40 hospitals and 4 members on four cores of a busy machine. A proxy put two members 80 ms away. Each cell is the range of 4 to 8 runs, which did not alternate.

| seconds until saved | 654472c9 | with near reads | and with a read in one call |
| --- | --- | --- | --- |
| `tallyboard submit --wait` | 0.95 to 1.11 | 0.69 to 0.97 | 0.64 to 0.75 |
| Python's `submit` | 1.98 to 2.46 | 1.36 to 1.57 | 0.75 to 0.91 |

We expected tables to be the worst, at 0.5 CPU-s. With the new proofs, deriving generators takes 0.09, while the members seal. A whole command takes 0.55 to 0.7 CPU-s, and 0.8 to 1.0 with 100 trees: 0.16 of that checks reports, and 0.08 reads the sample.
The worst was new connections to far members, for one read after another. Python runs three commands, and so paid most.
