# P51: a later challenge's subgroups let one absence stall the first challenge

**Status:** fixed in pass 1

**Found by:** an attempt to break the fix of P4.

## How it showed
An attack on [P4](P4-one-hospitals-subgroup.md) found it. Two challenges shared the records of ten hospitals, and had different subgroups. Each by itself left the cell a split, and no split suited both.
So once the later one had opened, any one absence left both with no cohort, as in [S2](S2-one-hospital-ends-a-challenge.md).

## Cause
The later challenge was held to the rule for a first cell by its own subgroups alone.

## Fix
A test panel takes the whole of a shared history's only cell only if that keeps a split which suits every panel. Otherwise the hospital that is heaviest in its own subgroups stays out.

## Tests
`ledger.ALaterChallengesSubgroupsLeaveTheFirstOneASplit`, seen to fail first. It did not run on real nodes.

## Cost
Such a later challenge covers fewer hospitals. If the rest cannot be split off either, as in that test, it waits for K new hospitals. The status blames the other challenge, and the organiser is told beforehand: see [P81](P81-a-later-challenge-opens-unwarned.md).

## What was tried and failed
Finals are not held to this. One that was might wait for ever, only to protect a third final that may never come.

## Attempts to break the fix
By reading, the new test is made only when a panel would join the whole of the only cell, and costs two more searches. Of 1,500 pairs of made-up challenges on 10 to 988 hospitals, with subgroups of 1% to 60%,
it held none back. Those were run through `NeedsEveryone`, and not through a ledger.

In pass 2, 668 later challenges with subgroups of their own were opened on made-up ledgers, where a fifth of the hospitals were specialists and some stayed out. 103 challenges had to wait, and each opening covered just what the organiser is now told beforehand.
