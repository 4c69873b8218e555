# P134: honest members can note one restore differently, and a hospital with no memory then waits for a dead member

**Status:** fixed in pass 3

**Found by:** an attempt to break the fix of P123.

## How it showed
[P123](P123-a-slow-member-notes-later-challenges.md) noted it by reading, and a test with stand-ins for the peers bore it out. After a restore, a member asks its peers just before they note it, and a challenge is admitted before it makes its own note.
An hour later it still names that challenge, and they do not. While another of four is dead, a hospital with no memory is refused with `too few agree`, until that member is back or replaced. Nothing is lost, or spent twice.
By reading, the late joiner of [P121](P121-a-second-restore-of-the-same-challenges.md) has the same effect on members that start again.

## Cause
Each member makes its own note, at its own moment. One that says more than the others looks like the only witness to a second restore.

## Fix
There is one record, on [the ledger](../2027-01-05-restores.md). A member whose note goes further posts it, and drops it once enough of its peers are on original folders again. It then tells hospitals what they do.

## Tests
`recovery.TestMembersComeToAgreeOnOneRestore`, which was seen to fail before the fix, and is no longer marked.

## Tests that changed
Its stand-ins now post their notes in the place of telling them. It requires the very height and challenges of the peers' note, and that the folder is stamped.

## Cost
Notes can still differ for some seconds after a restore. If f members are dead then, `hospital enrol` on an empty folder fails and must be run again. A node asks again by itself.

## What was tried and failed
Both were worked through, and not built.
- A member could later give up its note for that of f+1 peers. But they may be taking its wider note at that moment, and then they differ. It would also give the liars of [P135](P135-a-liar-and-a-survivor-that-was-away.md) all the time they want.
- A hospital could take an answer for the same restore if its `since` is at most the height that 2f+1 answers reach. But a second restore from older backups has such a `since`, and can name more challenges.

## Attempts to break the fix
On real nodes, a dead member was replaced while the others' notes were unsettled, and in another run one of those was. The newcomer made a note of its own, all settled within seconds of the handover, and a hospital with no folder got its answer.
