# P100: a liar and one member that had missed a restore could hide it from a hospital

**Status:** fixed in pass 2

**Found by:** an attempt to break the fix of P90.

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

## Attempts to break the fix
**One succeeded, with stand-ins for the members.** After two restores, the same three faults hid the second: [P110](P110-a-second-restore-is-hidden.md).
A quorum can also deny a restore if all but f of those who knew have lost their disks: [P101](P101-a-member-misses-a-restore.md) and [P111](P111-a-member-judges-once.md).

By reading only: each member's answer counts once, however often it is asked, and one that has not caught up gives none. A denial that comes with names counts as a denial, and its names need f others. A hospital that gets too few answers stamps nothing, so it asks again.
