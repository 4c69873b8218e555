# S130: one team's failing models slowed every block, by the square of the panel

**Status:** fixed in pass 2

**Found by:** an independent attempt to break the fix of S120.

## How it showed
In an attempt on [S120](S120-one-liar-holds-a-slow-model.md), on the rules alone, with every hospital honest. One team sent a day's 20 models, which overran at all of 400 hospitals.
Only the 200 that claimed first ever finished them. From then on an empty block took about 118 ms, on a busy machine, and each further day's models would add as much.

## Cause
To know whether a hospital's timer runs, every block asked of each of its claims whether fewer than K hospitals are still running that model. Each answer went through all those that had finished.

## Fix
A block works that out once for each tally, as it does for the pace. The same block then took 4.5 ms. Whether a submission gets a second score is still decided afresh at its seal.

## Tests
`ledger.TestOpenClaimsCostABlockNoMoreThanThePanelIsWide`, seen to fail without the fix. It counts allocations, and no time.

## Cost
The timers learn one block later that a model is left to few, or no longer is.

## What was tried and failed
Nothing.

## Attempts to break the fix
By its author first. By reading, what is remembered lasts for one block, is only looked up by number, and is filled by no entry that is refused.
Whatever makes it stale has changed the state, so another block follows. The [worlds with open claims and restored members](../2027-01-05-rules-again.md#a-fifth-reading) ran with it.

An independent review found nothing, and saw the test fail without the fix and pass with it. An entry asks only after its last refusal, and every member asks in the same order, so their states cannot differ.
A stale answer can only give or deny a new claim the fresh wait that it would have had, or lacked, earlier in the same block. Seals and second scores do not use it.
