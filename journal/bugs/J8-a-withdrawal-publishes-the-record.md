# J8: withdrawing from a job with exact sums publishes the patient's record

**Status:** fixed

**Found by:** an independent test of joint training.

## How it showed
Two public sums differed by one patient's gradient, which gave their age, pressure, weight and death.

## Cause
Every training set allowed withdrawals, though only noise hides one.

## Fix
A set whose policy allows exact sums lets nobody withdraw, and the command says to take that out first. A set from which someone has withdrawn gets no seat under such a policy, so no later job shows them either.

## Cost
After a withdrawal, those records never join a job with exact sums again.

## Tests
`enrolment.TestAWithdrawalTakesOutJustThatPatientOrStopsTheSet`.

**Upgrade:** Take `allow_exact_sums` out of the settings of a training set from which a patient has withdrawn, or it joins no job.
