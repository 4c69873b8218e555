# P136: an unsure member forgot what a peer had told it, once that peer lost its disk

**Status:** fixed in pass 2

**Found by:** a run of an existing test.

The fix below is gone. Since pass 3 a restore is on [the ledger](../2027-01-05-restores.md), and that entry says what became of the tests.

## How it showed
`e2e.TestASecondRestoreOfTheSameChallengesIsNotHidden` failed with the fix of [P130](P130-a-founder-notes-a-restore.md). A member was unsure of a second restore, which one peer had told of. That peer lost its disk, and the member became sure that there was none.
A hospital on an old copy was then ready to report on its old records. That breaks D13. The test had passed only because the wiped peer asked its questions before the member's next round, and P130 has it ask again.

## Cause
Since [P111](P111-a-member-judges-once.md), each answer took the place of the peer's earlier ones.

## Fix
Until it is sure, a member keeps the highest restore that each peer has told of in this start. An honest note never gets lower, and a liar could as well have gone on telling it.

## Tests
`recovery.TestAPeerThatLosesItsDiskTakesNothingBack`, seen to fail in both cases without this fix or P130's. The test that showed it is unchanged. Since pass 3 the first is part of `recovery.TestAPeerThatLosesItsDiskOrFallsSilentTakesNothingBack`.

## Cost
A liar's answer is held until the member has caught up and is sure. A member that starts again meanwhile forgets what it was told, which is part of [P101](P101-a-member-misses-a-restore.md).

## What was tried and failed
To keep only how many peers had told of one was worked through, and not built. Liars that then fell silent would count twice, and f of them would leave a member unsure for good.

## Attempts to break the fix
**One succeeded:** [P140](P140-a-witness-falls-silent.md). By reading, every use of what peers have told holds the lock, and a liar's answer leaves a member unsure only while a peer is unheard.
