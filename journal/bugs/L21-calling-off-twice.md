# L21: calling off a switch of rules a second time said "passed", and the switch happened

**Status:** fixed in pass 1

**Found by:** the review of commit ba3a578 that began the correctness passes.

## How it showed
Members put an upgrade off twice. The second time each was told "passed", nothing was posted, and the switch took effect for good.

## Cause
A motion is named by its bytes, and its ballot stayed passed. Every call-off has the same bytes.

## Fix
Only the latest switch stays passed. When another passes, the ballot of the one before is emptied and its turn rises, so old approvals cannot be sent again.

## Tests
`operator.ASwitchOfRulesCanBeCalledOffASecondTime`, and the new `EverySwitchOfRulesCanBeCalledOffAndMadeAgain`, each seen to fail without the fix.

Tests that changed: the first passed once without the fix, since its scores need not reach the height of the switch. It now also requires that no switch is still to come.

## Cost
One more field in the agenda.

## What was tried and failed
Nothing.

## Attempts to break the fix
With only the line that empties the earlier ballot taken out, the script failed for the bug's own reason: "the switch still stands". It keeps its earlier check, so it is stricter than before.

In a second try, about 250 switches and call-offs were passed in random order, in a run, and after each the last 60 approvals were sent again, with those that had never been needed. The switch in force was always the last that passed.
