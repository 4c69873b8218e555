# R101: a long queue still holds memory outside a member's budget

**Status:** open. The largest part, the running totals, is now in the budget. The rest follows the length of the queue, and no pool counts it.

## How it showed
The [third attack on the list of bounds](../2027-01-05-floods-again.md) found it by reading. In a test, 20 tallies that were sealed at once held 3.1 MiB, with the budget set to 1 MiB. No member's process was taken past 1 GiB in this way.

## Cause
These sizes are by arithmetic.

- A sealed tally holds its sum until it is published, at about 400 bytes for each count, and up to 200 more for each count of each share. One team's 20 tallies of 16,000 counts are about 700 MiB, if they are all decrypted at once.
- A pending tally holds about 600 bytes for each report. That is 46 MiB for 2,000 tallies with 40 hospitals, and 1.1 GiB with 988.
- A sum that is larger than its room takes the whole room, and whatever more it needs.
- A report is charged its own size while it is checked. Its statement and its decoded points took about five times that in a profile. Each thread that checks proofs of inference took about 19 MiB more.

## Fix
None yet. Members could decrypt only the first few sealed tallies on the agenda, which is in the same order for all. But one tally that cannot be decrypted would then hold up every other, and that needs a rule of its own.

## Tests
`tallies.TestABacklogThatIsSealedAtOnceStaysWithinTheBudget` shows the first part, and is marked as expected to fail.

## Cost
None yet.

## What was tried and failed
Nothing. [R100](R100-running-totals-outside-the-budget.md) took that test from 11.5 MiB to 3.1.
