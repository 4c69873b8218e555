# S90: hospitals that could not admit a model held its score for good, and blamed the model

**Status:** fixed in pass 2

**Found by:** an attempt to break the fix of S57.

## How it showed
In an attempt on [S57](S57-failing-proved-model.md), whose fix caused it. Five of 40 hospitals claimed an unproved model, as they would with a version that refuses it. The other 35 had reported.
An hour later there was no score, and the status said that the model "runs far longer than its cost says". One such hospital took its whole cell out, or cost ten stall times if there was only one.

## Cause
A hospital claimed an overrun for an error in admitting a model, or for a report that the members refused. The ledger answers that claim as if a team had brought it about. Before, such a hospital was absent, and the score went on.

## Fix
A sign of life names such failures apart from overruns. The ledger answers them as it does a claim on a proved model: the tally gets the cohort that the hospital's absence would give, and the hospital stays present for others.

## Tests
`ledger.TestHospitalsThatCannotAdmitAModelCostItNoMoreThanTheirAbsence` and `hospital.TestOnlyAFailureInTheSandboxBlamesTheModel`. Both were seen to fail when such a failure was taken for an overrun.
No test has real nodes of two versions.

## Cost
`Working` has one more field. A lying hospital can split its cell by a claim on any model, as it can by a stall.

## What was tried and failed
Making no claim was considered. One model that an older version refuses would then make that hospital look absent.

## Attempts to break the fix
On the rules alone, 24 tallies with failures at one to five of 20 hospitals each got the cohort that their absence gave, or waited as they would have. No combination of those sums was one hospital's, and every second score had all 20.
One claim on a proved model left 35 of 40, so [S9](S9-claims-on-proved-models.md) stays fixed. In a final of ten, one claim left that hospital out, and five or more postponed that finalist alone.
By reading, a hospital admits an unproved model as the members do, and no output of a model makes a bad report, so a team has no way to such a claim.
