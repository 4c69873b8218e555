# S55: a second of trouble with a machine brought a public claim against an innocent model

**Status:** fixed in pass 1

## How it showed
A hospital's runs failed for a few seconds, with an hour of its stall time to spare. It claimed an overrun, and for as long as it ran it treated that team's other models as suspect.

## Cause
The fix for [S5](S5-failing-model.md) made the claim at the third failure, which comes within a second.

## Fix
The count is gone. A hospital claims only once the model has been failing for a quarter of the stall time, or the ledger has waited that long for it. If its own trial model fails too, that time starts again.

## Tests
`e2e.TestBriefTroubleWithAMachineBringsNoClaimAgainstAModel`, seen to fail without the fix. The outside check's *sick-hospitals* and *sick-sandboxes* were then run once with seed 611030, and held.

## Cost
A model that does fail is claimed after 15 to 30 s by default, where it took one.

## What was tried and failed
Telling the two apart by the signal that ended the child was considered. The kernel ends a model that takes too much memory with the signal that an operator would use.
So longer trouble that spares the trial model still brings a claim. The other choice then is the hospital's absence, and the model is scored once the trouble has passed.

## Attempts to break the fix
By reading only. The rests between attempts at most double, so the claim comes within half of the stall time. Two brief failures that are far apart count as one long one, and bring a claim.
