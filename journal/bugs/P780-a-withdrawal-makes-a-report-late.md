# P780: a withdrawal makes a report late

**Status:** open.

**Found by:** an attack as a team, on withdrawals.

## How it showed
A team's model had a slot of about 8 s at five hospitals, which all reported within a second of each other. During the next score, a patient withdrew at one of them 4.2 s into the run.
Four reported as before, and the fifth 4.0 s later. Anyone can see when a hospital reports.

So a team that keeps a long model running learns where and when work began again. A restart of the node looks the same to it. But someone who knows that Ada asked on Tuesday may infer that she is in that set, which no budget covers.
Nothing shows of her record.

## Cause
A task keeps the set that it began with, so the node drops it and starts another. As read, and not tried: a hospital with workers also sends them the set again, and works alone meanwhile.

## Fix
None yet. A task should keep each record's outcome, and take the withdrawn ones off just before its report is signed. Provers and workers would then need only the whole set.
The proof of inference covers no adjustment and no noise, so no format need change. But every ciphertext's randomness derives from all the counts (`rowproof.DeriveOpenings`), so other adjustments void that proof too.
That derivation must first be split, in a way that still opens the audit log's records. A report that is called back from its line would still be late.

## Tests
`coordinator.TestAWithdrawalDoesNotStartARunOver` was seen to fail, and is marked.

## What was tried and failed
These were worked through, and not built. To let running tasks finish would send the patient's result after she has withdrawn, for hours with a large model. To wait only a short while fails against a longer model.
