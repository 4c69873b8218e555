# P140: an unsure member forgot what a peer had told it, if that peer did not answer again

**Status:** fixed in pass 2

**Found by:** an attempt to break the fix of P136.

The fix below is gone. Since pass 3 a restore is on [the ledger](../2027-01-05-restores.md), and that entry says what became of the tests.

## How it showed
An attack on [P136](P136-a-witness-takes-its-word-back.md) found it, with stand-ins for the peers, and no liar. A member on a new folder heard of a restore from one peer, and a denial from one that had been away.
Once it had caught up, the first was out of reach, and the fourth was on a copy. It became sure that there had been no restore, and stamped its folder. By reading, that helps a hospital with no memory to spend a budget again, which breaks D13.

## Cause
What a peer had told at the start counted only once that peer had answered again.

## Fix
The member begins its later questions with the answers of those that told of a restore which it lacks. Each peer still counts once, and its denials from the start do not count.

## Tests
`recovery.TestAPeerThatFallsSilentTakesNothingBack`. Two of its four cases were seen to fail without the fix. The others require that one peer alone makes no restore up.
Since pass 3 it is part of `recovery.TestAPeerThatLosesItsDiskOrFallsSilentTakesNothingBack`.

## Cost
A liar that falls silent counts as if it had gone on lying.

## What was tried and failed
To keep all the answers from the start was worked through, and not built. One that was on a copy then may be original now, so it would bring back [P130](P130-a-founder-notes-a-restore.md).

## Attempts to break the fix
None was made before the fix went. What took its place had [a second and a third reading](../2027-01-05-restores.md#a-second-reading-pass-3).
