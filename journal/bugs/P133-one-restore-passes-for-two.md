# P133: a liar could make a restore pass for later than itself

**Status:** fixed in pass 2

**Found by:** an attempt to break the fix of P121.

The fix below is gone. Since pass 3 a restore is on [the ledger](../2027-01-05-restores.md), and that entry says what became of the tests.

## How it showed
An attack on [P121](P121-a-second-restore-of-the-same-challenges.md) found it, with stand-ins for the peers. One member had joined a restore late. A liar backed that member's `since`, and not its height.
The others then held a `since` above their height, so each took the others' notes for a second restore. At a plain restart, one was about to note it, with every challenge admitted since. That is [P90](P90-a-liar-widens-a-restore.md) again.

## Cause
The height and the `since` that f+1 answers reach were found apart.

## Fix
An answer's `since` counts only up to its own height.

## Tests
`recovery.TestALiarCannotMakeOneRestorePassForTwo`, seen to fail without the fix. Since pass 3, `ledger.TestTheLastRestoreIsWhatTheNotesOfMoreThanFMembersReach` has its place.

## Cost
None.

## What was tried and failed
Nothing.

## Attempts to break the fix
By reading only: a member notes a restore once it has caught up, so an honest `since` is not above its height, and the bound hides no second restore. Nothing was found.
