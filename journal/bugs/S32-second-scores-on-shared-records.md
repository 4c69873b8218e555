# S32: on shared records, a second score could be no wider than the first, and the audit blamed an honest ledger

**Status:** fixed in pass 1

**Found by:** a hostile reading of the fix of W16.

## How it showed
A hostile reading of [W16](W16-narrower-second-score.md) found it. A later challenge lacked two hospitals of a patch, and one of them then enrolled.
A submission was scored again over the very same hospitals, which spends budget and gives a cheat another try. `audit` failed that, and also a second score that did cover more records.

## Cause
Such a panel asks every hospital that any of its cohorts has had. With no revocation, the rules took those for its widest cohort, though they need not make one.
The audit wanted a second cohort to hold the first, which only a cohort of everyone is sure to do.

## Fix
On shared records the widest cohort is always worked out by the rule against subtraction. Noise and strides follow it too. The audit compares records there, as it does after a revocation.

## Tests
`audit.ASecondScoreOnSharedRecordsIsWiderAndPassesTheAudit`, seen to fail without either half of the fix.

## Cost
Checking a submission on shared records now chooses a cohort. That was not timed.

## What was tried and failed
Nothing.

## Attempts to break the fix
A hostile reading ran 120 random histories on shared records, with absences, latecomers and over 1,600 second scores. No second score waited, and the audit passed each history that ran to its end.
One stopped where the later challenge had no safe cohort at all, and said so. The audit still wants strictly more records, which is the ledger's own rule there.
It no longer notices a second score on shared records that has more records and leaves out a hospital that it could have had.
