# P3900: a withdrawal made a step of a centred round late

**Status:** fixed

**Found by:** comparing the promises with those of version 3.

## How it showed
A patient who withdrew during a step's proof had it made again, which takes up to a minute. A secret coin threw half of all proofs away too, so a late report doubled the odds of a withdrawal. Promise 860 had been reworded to allow that.

## Cause
Since the first fix of [C3700](C3700-one-hospital-chooses-a-centred-winner.md), that proof said whom it left out.

## Fix
A step's withdrawals are adjustments again, as a score's are, so its proof of inference does not know of them. The coin is gone. See [the decision](../2027-01-10-a-withdrawal-during-a-step.md).

## Tests
`worker.TestAWithdrawalDuringAStepAddsNoTimeSlot`.
