# K14: after a recovery that lost nothing, a hospital that loses its folder retires its challenges

**Status:** fixed in part. [What is left](../2027-01-09-not-yet-reproduced.md) has no marked test yet.

**Found by:** drawn fault workloads.

## How it showed
Seed 761275014 left 13 of 55 submissions unscored. After an earlier such seed, the generator had been changed to spare hospitals' disks.

## Cause
A hospital with no memory took every recovery for a fork.

## Fix
It passes over a recovery with `--nothing-lost` whose plan heard more than f intact folders. If every plan had that flag, it also keeps each challenge that it has reported on since.
The generator takes hospitals' disks again.

To trust the flag alone would let mistaken operators have a budget spent twice.

## Cost
After all members have moved at once, a hospital that loses its folder before its next report still retires that challenge, since nothing but the operators' word tells this from a fork. Only its log and its health check say so.
A budget could be spent twice if operators wrongly sign that flag while an intact member hides blocks.

## Tests
`e2e.TestAHospitalThatLosesItsFolderAfterARecoveryThatLostNothingStartsAgain`. The seed is kept among the fault workloads, and now has all 55 scored.
