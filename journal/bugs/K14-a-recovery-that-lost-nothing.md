# K14: after a recovery that lost nothing, a hospital that loses its folder retires its challenges

**Status:** fixed.

**Found by:** drawn fault workloads.

## How it showed
Seed 761275014 left 13 of 55 submissions unscored. After an earlier such seed, the generator had been changed to spare hospitals' disks.

## Cause
A hospital with no memory took every recovery for a fork.

## Fix
It passes over a recovery with `--nothing-lost` whose plan heard more than f intact folders. If every plan had that flag, it also keeps each challenge that it has reported on since.
Under rules 3 it need not have reported: a node that follows a recovery on a folder with no doubt notes that height in its memo, and a later folder keeps all that had been joined.
The generator takes hospitals' disks again.

To trust the flag alone would let mistaken operators have a budget spent twice.

## Cost
A hospital that is away while all members move at once, and comes back without its folder, still retires its challenges, since nothing but the operators' word tells this from a fork. A score's status then [says so](F431-no-hospital-said-that-it-had-retired.md).
Each hospital posts one memo after a recovery, and a memo has 8 bytes more.
A budget could be spent twice if operators wrongly sign that flag while an intact member hides blocks.

## Tests
`e2e.TestAHospitalThatLosesItsFolderAfterARecoveryThatLostNothingStartsAgain`, whose case of a hospital that has only followed the move was seen to fail. The seed is kept among the fault workloads, and now has all 55 scored.
