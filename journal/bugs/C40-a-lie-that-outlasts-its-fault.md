# C40: the history checker took a hospital for healthy while its lies were still arriving

**Status:** fixed in pass 4

## How it showed
A fifth of the rush, with proofs, noise and the faults of `rush-faults.json`, failed with seed 5: `promise 14: tally 799, saved at 714.513 s and sealed at 716.383 s, leaves out` five hospitals. Nothing was wrong, lost or pending.
One of the five had been set to cheat from 620 s to 680 s, and the other four were the rest of its cell.

## Cause
The checker was wrong. It allows a hospital 30 s to return, from the first submission after its fault. But a cheat falsifies its results before it proves them, and the proofs of second scores wait behind all other work.
Its log has false reports refused at 696 s, 712 s and 717 s, each begun while it cheated, and at 713 s a second commitment for one of those tallies. The ledger rightly stops waiting for a hospital that it has just caught lying.

## Fix
A lie that is recorded after its fault has ended counts as a fault of that moment, if it is that hospital's and is about a tally from before the end. The 30 s, the workload and the seed are as they were.

## Tests
Four cases of `checker.TestEachBreachIsFoundAndNothingElse`. `out for a late lie` failed without the fix. The other three hold that such a lie excuses no other hospital, no later absence, and nothing if its tally came after the fault.

## Cost
None.

## What was tried and failed
The lab's cheat could have kept its late reports back. It would still commit a second time when it tried again, and be barred for that.

## Attempts to break the fix
None yet.
