# F451: can two reports on one tally be averaged?

**Status:** no bug found.

**Found by:** a reading of how a withdrawal has a report made again.

## The suspicion
Noise is drawn anew after a withdrawal, or after the switch to rules 3 changed its key ([K13](K13-a-key-opens-past-noise.md)), so two reports on one tally might be averaged or subtracted.

## What holds
- A withdrawal that changes the counts does change the noise, by design: the same noise over other counts would show the patient exactly. So does a new width.
- Both reports are ciphertexts, and members decrypt only a sealed sum. That has one report of each hospital, and a tally is sealed once. A second score is another tally, which the budget pays for.
- The key of the noise goes by the tally's report format. Only a migration changes that, and only on an unsealed tally, whose earlier reports it voids by raising `asked_again`. A sealed tally keeps its format and is owed by nobody.
- Only a recovery can seal a tally again, and hospitals then retire the challenge ([P300](P300-a-second-seal-after-a-recovery.md)), unless operators sign a false word ([K3](K3-a-signed-recovery-gives-blocks-up.md)).

## Tests
`ledger.TestOnlyOneOfAHospitalsReportsOnATallyIsEverSummed` has every member vouch for other reports before the seal, after it and after the result. `TestNoTwoDrawsOfNoiseOnATallyCanBothBeOpened` does so across a migration from each version. The rest is from reading.
