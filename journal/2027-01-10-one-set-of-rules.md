# One set of rules, and one block that migrates

## The problem

Each release kept the rules of those before it, so that members could upgrade one at a time and an audit could replay every block. By version 3, 70 lines tested the version in force, and version 1's rules were a frozen copy of 8,800 lines.
Eighteen bug files were about upgrades. Checking a receipt imported all of it.

## Options

| option | lines | what it costs |
| --- | --- | --- |
| A fourth layer of tests | more with each change | Nobody could review a rule without three histories in mind. |
| Freeze a copy of version 3 | 17,800 more | Every fix to shared code needs another copy. |
| Migrate once, and never run old rules (chosen) | 7,660 fewer in its first commit | New rules pause scoring. Old blocks rest on a quorum's signatures. |

Splitting the package into state, form and rules added 380 lines, nearly all imports. It is what lets a receipt be checked without the rules.
With the migration and all that [the small verifier](2027-01-10-a-small-verifier.md) deleted, the product is about 7,200 lines shorter. The aim was 7,000.

## What was learned

- **The planned way in did not exist.** The migrating block was to be the one that `member rules 4` names. Every released program refuses to approve a version that it does not know, and the new one runs no block on old state. So the first block of a recovery is the only way, and the motion is gone.
- **An old commitment would have made an honest hospital a liar.** The ledger holds a hospital to its first commitment on a tally, and the new format commits to other bytes. So the migration drops them.
  A cheat gains one more try at the samples of the tallies that were pending. Making it prove every record instead does not fit in a large hospital's report.
- **Version 1's words on a plaintext had no merit.** With two of them kept, the third member alone would have given the median. Members now vouch again for a sealed tally.
- **Asking again can cost a postponed finalist its rank,** if a hospital of its cohort had reported and has been revoked since. Keeping that report would mean a sum of two formats.
- **Version 1 had no result,** so under version 3 a revocation could move its closed board. The migration now gives it one.
- **Readers' choice of the first group had to be kept once,** in the migration, or an announced winner could change. It is 90 lines, and no reader has it.

The tests start from states that each release's own code made. Besides those, 545 states were drawn from the mixed simulations of versions 2 and 3, and migrated.
All 840 boards kept the first group that their own version's reader showed. With every hospital then reporting, 9,830 of 10,767 pending tallies were published, 25 second scores and a round were dropped, and the rest had no safe cohort.
For 340 of those that was the stricter limit of 75%. That run also found a division by zero, on a panel whose hospitals were all excluded.

With 50,000 scores and 1,000 pending on 40 hospitals, the block takes 0.35 to 0.40 s in three runs, on four cores and a store in memory. Reading the board's rows is three fifths of that.

## Submissions that are sent together

Where the latest goes to a final, a team's submissions shared one sequence, so that one which was given up could not displace a later one. Twenty at once took twenty blocks.

| option | why not |
| --- | --- |
| Take a ticket on the ledger first | It adds a block to every submission. |
| Save a late one, and leave the finalist as it is | "Latest" would no longer be the last saved, and it needs a confirmed read before signing. |
| Number them in the client | Separate processes cannot. |
| Name the latest that was seen, or be signed within 10 s after it (chosen) | It trusts the team's own clock to order calls that overlap. |

Without a clock, a call that was given up and one that runs beside another look the same. What is left needs two machines whose clocks differ by about the time between the calls, and a member that holds the first back.
On four members at 30 ms a sync, three teams' twenty took 4.4, 4.8 and 4.6 s before, and 0.24, 0.39 and 0.50 s after, each in one block.
