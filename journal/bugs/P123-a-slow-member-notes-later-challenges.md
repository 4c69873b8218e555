# P123: after a restore with one slow member, one dead member stopped every hospital with no memory

**Status:** fixed in pass 2

**Found by:** an attempt to break the fix of P110.

The fix below is gone. Since pass 3 a restore is on [the ledger](../2027-01-05-restores.md), and that entry says what became of the tests.

## How it showed
An attack on [P110](P110-a-second-restore-is-hidden.md) found it, on real nodes, with no liar. Four members started together, three on copies and one on an empty folder. A challenge was admitted before that one had caught up.
Then another member died. A hospital with no folder was refused with `too few agree`, so it could enrol in nothing, new challenges included, with only f members dead.

## Cause
The slow member noted the restore when it had caught up, with the later challenge. Since P110 and [P111](P111-a-member-judges-once.md), that passes for a second restore which the dead member could confirm.

## Fix
A member that suspects a restore asks its peers again once it has caught up. If f+1 that are no longer on copies have noted one alike, at or above the height at which it started, it takes theirs.

## Tests
`recovery.TestASlowMemberTakesTheRestoreThatItsPeersHaveNoted`, seen to fail without the fix. The case on real nodes was run again: all four noted the same, and the hospital got its answer.
That run is not kept as a test, since it must pause the member between two steps of its start.

## Cost
Such a start takes up to 2 s longer. A slow member that hears fewer than f+1 such peers in that time still notes its own.
By reading, f liars and one member on its own folder can pass an earlier restore off as this one, if the backups are no newer than that. Had that member been heard at the start, they could have hidden the restore anyway.

## What was tried and failed
To let hospitals take two notes for one restore, if their heights overlap, was worked through and not built. A liar could then choose heights that join two restores, and leave out the second's challenges.

## Attempts to break the fix
Tests bore out both costs above, which are open: [P134](P134-notes-that-differ.md) and [P135](P135-a-liar-and-a-survivor-that-was-away.md). The fix was kept, since the bug that it ends needs no liar.
