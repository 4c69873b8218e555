# S122: hospitals that finished nothing let one finalist stall a final, or one hospital deny it a rank

**Status:** fixed in pass 2

**Found by:** an independent attempt to break the fix of S111.

## How it showed
In an attempt on [S111](S111-one-hospital-postpones-a-finalist.md), on the rules alone, with 20 hospitals of which some gave only signs of life.
With 10 to 15 of those, one finalist that only two could finish stalled the final, though K or more had finished all the others. That is against promise 65.
With 9, one hospital that withheld one report had that finalist postponed, though ten had finished it.

## Cause
A cohort had to be over half of the hospitals at work. Those counted even if no postponement could bring them into it. S111 passed over them only where noise was the reason.

## Fix
A hospital that lacks over half of the finalists does not count as at work at all. That replaces the special case of S111.

## Tests
`ledger.TestHospitalsThatFinishNothingDoNotHelpAFinalistToStallTheFinal` and `TestHospitalsThatFinishNothingDoNotHelpOneToPostponeAFinalist`, both seen to fail without the fix.

## Cost
Where many are stuck, a final can be sealed over fewer hospitals, where it waited or postponed a finalist.

## What was tried and failed
Nothing.

## Attempts to break the fix
By its author first. The tests try each number of stuck hospitals that leaves a cohort. The cohort is chosen by the same rule as before, so its limits on K, on 75% and on subtraction are untouched.

An independent review found nothing, by reading. Whoever is at work, the cohort passes `finalCohort` and then the budget, once, and a postponed finalist gets that same cohort within its own share.
Fewer than K who withhold are under half of those at work whenever the rest are K, so they postpone nothing while the rest make a cohort. With one finalist, the choice is as before.
The [worlds with open claims and restored members](../2027-01-05-rules-again.md#a-fifth-reading) ran with it.
