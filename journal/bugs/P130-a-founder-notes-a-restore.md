# P130: with no liar, a founder that was cut off noted a restore that never was

**Status:** fixed in pass 2

**Found by:** an attempt to break the fix of P120.

## How it showed
An attack on [P120](P120-a-running-member-never-learns.md) found it, on real nodes. One of four founders heard a second while both waited for a quorum. It was cut off while the others began the ledger, and then heard only one more.
It noted a restore, for good. With one member dead, a new hospital was then refused with `too few agree`. By reading, f liars could at any later time have added their word, and had every new hospital retire its challenges.

## Cause
A start keeps each peer's first answer for as long as it waits for a quorum. A founder's folder is empty, so an answer from before the founding counted as that of a lost disk.

## Fix
If the ledger has begun, and the answers show too few original folders, the member asks all its peers anew, and goes by those answers alone. It has not voted yet, so that is as safe as a later start.

## Tests
`e2e.TestAFounderThatIsCutOffNotesNoRestore`, and `recovery.TestAnswersFromBeforeTheFoundingShowNoRestore` among 4 and 12. Both were seen to fail without the fix.

## Cost
One more round of questions at a start after a restore. If a member is down, that takes 3 s.

## What was tried and failed
To drop the suspicion once the member has caught up was worked through, and not built. By then it may have helped to fork the ledger, and a liar and a late survivor would hide that.
To ask anew at a founding too would make those answers old in their turn.

## Attempts to break the fix
The later questions laid an older fault bare, in an existing test: [P136](P136-a-witness-takes-its-word-back.md).

By reading, the second round hides no restore with no liar. At most f members can have missed the last block, so among more originals one has that block or tells of the restore.
That can leave a member unsure where it had suspected, and it could then forget its witness: [P140](P140-a-witness-falls-silent.md).
The round waits only for a quorum, without which the ledger does not run. A stop ends it within 3.2 s, as it does the first.
