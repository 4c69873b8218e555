# P100: a liar and one member that had missed a restore could hide it from a hospital

**Status:** fixed in pass 2

## How it showed
An attack on [P90](P90-a-liar-widens-a-restore.md) found it. Of four members, one lied that there had been no restore, one had missed it, and one of the two that knew was 2 s late.
A hospital with no memory took that for none, for good, and would spend a forgotten budget again. That breaks D13.

## Cause
The word of f+1 members ruled a restore out. But an honest member can know of none, if it has not started since, or [lost its disk](P101-a-member-misses-a-restore.md).

## Fix
Only a quorum rules one out. Until that, or until f+1 of 2f+1 show one, the hospital asks on, and says how many have answered. It asks a member that is starting again, so that `hospital enrol` does not fail for that.

## Tests
`hospital.TestAHospitalRulesOutARestoreOnlyOnTheWordOfAQuorum`, seen to fail without the fix.

## Cost
A hospital with no memory needs answers from a quorum, as the ledger does. If those that are up disagree, and at most f of them know of a restore, it waits for another member.

## What was tried and failed
Nothing.
