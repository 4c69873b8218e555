# P131: liars that answered quickly made up a restore during a replacement

**Status:** fixed in pass 2

**Found by:** an attempt to break the fix of P120.

## How it showed
An attack on [P120](P120-a-running-member-never-learns.md) found it, with stand-ins for the peers. One of four members restarted on its own folder while a newcomer had not caught up. A liar said that it was on a copy, and the fourth answered a second later.
The member noted a restore. With the liar's word that makes f+1, which the others now take within a minute. Among 12 it took three liars and three members on new folders.

## Cause
A member on its own folder, or any among 12, gave the peers beyond a quorum only 0.2 s.

## Fix
In the second round of [P130](P130-a-founder-notes-a-restore.md), it waits up to 3 s for every peer. If the honest ones are away for longer, that is [P101](P101-a-member-misses-a-restore.md).

## Tests
`recovery.TestQuickLiarsAndNewcomersMakeUpNoRestore`, seen to fail without the fix among 4 and 12.

## Cost
That of P130.

## What was tried and failed
Nothing.

## Attempts to break the fix
By reading only: a liar that hangs, or says that it is on a copy, adds at most 3.2 s to a start, and takes no honest answer out of it. Nothing was found.
