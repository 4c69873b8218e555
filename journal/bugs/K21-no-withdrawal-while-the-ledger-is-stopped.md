# K21: a patient cannot withdraw while the ledger is stopped

**Status:** fixed

**Found by:** a review of the known limits.

## How it showed
With two of four members down the command withdrew nobody, and the next report counted the patient. Two fault tests had been changed to try again (Y8).

## Cause
It surveyed the ledger for each set's terms before it wrote anything.

## Fix
It takes the terms from the data folder. If a listed set was never served from there, it gives the members 3 s, and then reads only that file's ids. The node stops such a set if its terms turn out not to allow the withdrawal.
A set that is not enrolled and cannot be read, or that has stopped over other patients, no longer keeps anyone from withdrawing.

## Tests
`enrolment.TestAPatientWithdrawsWhileTheLedgerIsStopped` and `records.TestIDsAreReadWithoutTermsInEveryFormat`. The player and the drawn runs no longer repeat a withdrawal for want of members.
