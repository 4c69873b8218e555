# P121: a liar could hide a second restore that named no new challenge

**Status:** fixed in pass 2

**Found by:** an attempt to break the fix of P111.

The fix below is gone. Since pass 3 a restore is on [the ledger](../2027-01-05-restores.md), and that entry says what became of the tests.

## How it showed
[P101](P101-a-member-misses-a-restore.md) noted it by reading, and real nodes bore it out. After two restores, one member told only of the first, one was away, and the other two lost their disks in turn.
A hospital on a copy from between the two was then ready to report on its old records, also once all four were up. Had the second restore lost scores, it would have spent their budget again. That breaks D13.

## Cause
[P111](P111-a-member-judges-once.md) told restores apart only by their challenges, since honest members can note one at different heights.

## Fix
A restore also holds `since`, the height that the ledger had when the member started. One whose `since` is above the height of the restore that a member knows is another, and P111's rule applies to it.

## Tests
`e2e.TestASecondRestoreOfTheSameChallengesIsNotHidden`, seen to fail without the fix.

## Cost
One field, in the answers and in the file `restore`. Without it, a file is judged as before.
By reading, a member that joins a restore late, and then fails to hear a peer that has caught up, can note it with a `since` above the others' heights. While another member is dead, those that start again are then unsure.

## What was tried and failed
To number the restores was worked through, and not built. A member that starts twice within one restore would count two, and backups of different ages hold different numbers. With f members dead, its peers would then stay unsure.

## Attempts to break the fix
**One succeeded:** [P133](P133-one-restore-passes-for-two.md). The late joiner above is part of [P134](P134-notes-that-differ.md).
