# Blocks on wide panels

## The problem

Every block added its time to the lease of each hospital that owed a report. So it read, encoded and hashed every such record, whatever its entries.
At 1,000 hospitals an empty block took 10 ms and wrote 407 kB. Each of those writes also woke that hospital's feeds, which hid the timers from each other by a digest of the rest.

## The options

| option | an empty block at 1,000 | |
| --- | --- | --- |
| as it was | 10 ms, 407 kB | |
| store only each lease's start | nothing | leases stand still, are given time back and wait for f + 1 proposers, so every rule on them would change, and hospitals could not read their own silence |
| **store timers rounded down to 2.5 s, with the mark of the next step** | 0.1 ms, 9 kB | the rules see exact timers, and so are the same |

Only the last was built (`7f703e86`). The half-year at 250 hospitals gives the same figures with it as without, and a test plays random blocks against exact timers.
A hospital whose timers are near a limit, that has a claim, or that owes a sign of life is run in every block as before. The migration only gives the agenda its empty marks.

## What each change gains

`go test ./internal/ledger -bench WidePanel`, at 1,000 hospitals, in ms. `9acecf9a` and the new code ran in turn, three times, and each range has all three.

| block | before | after | with 60 pending, before | after | kB written, before | after |
| --- | --- | --- | --- | --- | --- | --- |
| empty | 10.0 to 11.9 | 0.10 to 0.13 | 9.7 to 13.3 | 0.14 to 0.16 | 407 | 9 |
| 16 reports | 11.9 to 13.8 | 4.1 to 6.4 | 14.7 to 19.0 | 6.7 to 7.2 | 470 | 74 |
| commitments | 21 to 27 | 13.5 to 14.6 | 27 to 29 | 13.6 to 15.3 | 517 | 119 |
| most reports | 32 to 39 | 25 to 31 | 33 to 44 | 26 to 33 | | |
| the seal | 13.4 to 15.2 | 4.9 to 6.6 | 14.9 to 16.2 | 6.8 to 7.9 | | |
| a submission is saved | 10.2 to 13.4 | 11.6 to 12.4 | 14.3 to 17.4 | 13.6 to 16.4 | | |

Nearly all of that is the leases'. A vouch that is mostly stale was tried on a copy of its tallies, and is now judged without (`56ef1ca7`), which takes the garbage of the block with 16 reports from 2.9 MB to 1.9.
A feed now sends a hospital its record as it is stored (`4d253e99`), which was not timed.

## The mixed worlds

Their hospitals read the rounded timers, so they played other worlds, and two tests of `ledger/mixed` failed until the players were given exact ones. Three worlds that were then compared step by step are as they were before.
The other worlds showed two cases in which a judge asks for more than the rules give:

- A result came when the fund was empty, and a held score that was then set aside handed a share back. The result stands, as the rules say, and the judge now knows that.
- The fund has one score for each team and no more, and keeps those from teams that have had one. The judge expects them to be spent. **That is not settled.** The same finding came in 1 of 201 fresh worlds at `9acecf9a`, so `-worlds` can fail on it.

## What is left

- A block with 16 reports still decodes and writes its tally's progress whole, which is 74 kB. Its signatures and its own hospitals would take about 1 ms. Pages of progress would change the state for about 4 ms of a block.
- Saving a submission writes each hospital's record, since each must prove to itself what it owes.
- The archive keeps 0.55 kB for a report among four members: 176 kB of commitments and 357 of vouches for 1,000. That is 2% of a report with its proofs, so neither was made shorter. Among 100 members, vouches are nearer 3 kB for a report.

On many machines, with 250 hospitals, running the rules was 3.7% of a member, so the rest of this could give no more than that.
