# L260: with `join_with_gaps`, a newcomer took office before it had asked for the early blocks

**Status:** fixed

**Found by:** an independent test of the operator's tools, by reading.

## How it showed
The setting is for what no member gives. On real nodes, with the leaving member paused, five newcomers of six went on before they had fetched and read the blocks, and two of those took office so.
A block that only the leaving member held would have been lost. That loss was not run.

## Cause
The setting waived any reason why the member was not known to hold every block, even that it had only just begun to ask.

## Fix
It waives missing blocks only once each peer has said that it lacks them, or has not been heard from at all. The time for a page now grows with each round, as that for a peer did.
It waives blobs only after a pass that brought none, in which a quorum said that it lacks each.

## Tests
`member.TestANewcomerGoesWithoutNoBlockThatItHasYetToAskFor`, seen to fail without the fix, and `recovery.TestAMemberSaysWhenItHasAskedEveryPeerInVain`. The first case was run again: six newcomers of six were whole first.

## Cost
Such a handover waits for one round of the peers, of up to a minute each. A running peer that sits on the call holds it up until that peer is stopped.

## What was tried and failed
The first fix waived blocks after one round of asking, so those of a slow peer still counted as lacking. `recovery.TestBlocksAreNotLackingWhileARunningPeerIsOnlySlow` shows that.

## Attempts to break the fix
An independent attempt on real nodes paused the leaving member, and three newcomers of three were whole before they took office.
With the early blocks lost at every member, a newcomer with the setting took office in 2 s, or in 28 s with a peer paused, and one without it waited.
