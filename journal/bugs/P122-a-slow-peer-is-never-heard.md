# P122: one liar and a slow link left a member unsure for good

**Status:** fixed in pass 2

**Found by:** an attempt to break the fix of P111.

The fix below is gone. Since pass 3 a restore is on [the ledger](../2027-01-05-restores.md), and that entry says what became of the tests.

## How it showed
An attack on [P111](P111-a-member-judges-once.md) found it, with stand-ins for the peers. A liar made a restore up, and an honest peer took 5 s over each answer. The member stayed unsure, and among four no hospital with no memory could then start.

## Cause
Each round of questions ended after 2 s, and an answer holds a whole block.

## Fix
Each round waits 2 s longer, up to the 10 s that a part of a snapshot may take.

## Tests
`recovery.TestALiarAndASlowLinkLeaveNoMemberUnsure`, seen to fail without the fix.

## Cost
Beside a peer that hangs, an unsure member asks the others only every 12 s. A peer that always takes over 10 s still counts as dead.

## What was tried and failed
Nothing.

## Attempts to break the fix
By reading only: a liar that hangs makes a round longer, but takes no honest answer out of it, and an answer counts in later rounds too. Nothing was found.
