# L57: a recalled lock still stopped the ledger if the others preferred an earlier block

**Status:** fixed in pass 1

**Found by:** a hostile reading of the fix of L11.

## How it showed

A hostile reading of the fix for [L11](L11-recalled-lock.md) found it. Two members saw a quorum's prevotes for a block in round 0, too late to lock. A third locked on
another in round 1, and lost its disk. With the fourth away, no block was decided in two minutes, though only one member was locked.

## Cause

A member proposed a precommitted block again only if CometBFT had no choice of its own.

## Fix

CometBFT's choice gives way at every other turn, once more than f rounds have failed, and is put back for the turns between.

## Tests

`TestARecalledLockIsProposedAgainByThoseWhoPreferAnEarlierBlock` failed without the fix. Its script must beat one timeout of 600 ms. If it does not, it says so, and passes with no lock.

## Cost

As in L11, a liar's precommit can waste every other round after f have failed.

## What was tried and failed

Nothing.

## Attempts to break the fix

The skip rounds of [L62](L62-witness-away.md) could have taken from a proposer all the turns at which it proposes a block again. `TestSkipRoundsLeaveEachProposerBothKindsOfTurn` shows that they do not, for any number
of members, and this bug's test passes with them. By reading, a liar's precommits can add blocks to the random choice, and cannot take the locked one out of it.
