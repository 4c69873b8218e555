# S55: a second of trouble with a machine brought a public claim against an innocent model

**Status:** fixed in pass 2

**Found by:** an attempt to break the fix of S5.

## How it showed
A hospital's runs failed for a few seconds, with an hour of its stall time to spare. It claimed an overrun, and for as long as it ran it treated that team's other models as suspect.

## Cause
The fix for [S5](S5-failing-model.md) made the claim at the third failure, which comes within a second.

## Fix
The count is gone. A hospital claims only once the model has been failing for a quarter of the stall time, or the ledger has waited that long for it. If its own trial model fails too, that time starts again.

That still took two brief failures for one long one if they were far apart, and blamed the model at the first failure on a hospital that was a quarter of the stall time behind.
So the time between two attempts now counts only up to the usual rest, and by default a claim takes seven failures in a row. A hospital that is nearly stalled claims at the third,
or sooner only if two more attempts as long as the last would not fit before the stall.

## Tests
`e2e.TestBriefTroubleWithAMachineBringsNoClaimAgainstAModel`, seen to fail without the fix. The outside check's *sick-hospitals* and *sick-sandboxes* were then run once with seed 611030, and held.
`hospital.TestBriefFailuresBlameNoModel` was seen to fail before the second part. `TestAFailingModelIsClaimedBeforeTheStallHoweverLongItsAttemptsTake` holds the other side.

## Cost
A model that does fail is claimed after 15 to 30 s by default, where it took one.

## What was tried and failed
Telling the two apart by the signal that ended the child was considered. The kernel ends a model that takes too much memory with the signal that an operator would use.
So longer trouble that spares the trial model still brings a claim. The other choice then is the hospital's absence, and the model is scored once the trouble has passed.

## Attempts to break the fix
By reading only. The rests between attempts at most double, so the claim comes within half of the stall time. Two brief failures that were far apart counted as one long one, and brought a claim, which the second part mends.
A later reading went through the second part, and found nothing. Errors outside the sandbox have no trial model to clear them, so they no longer blame the model: see [S90](S90-a-hospital-blamed-the-model.md).
