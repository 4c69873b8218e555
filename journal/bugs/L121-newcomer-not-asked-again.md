# L121: a start could wait for good for former voters, though the newcomer could prove that they were done

**Status:** fixed in pass 2

**Found by:** an attempt to break the fix of L110.

## How it showed
In an attack on the fix of [L110](L110-lost-disk-during-a-replacement.md). Two of four members start just after a handover, and the newcomer answers before it has the former members' last block.
It then gets that block, and the member that left and the fourth go away. A quorum of the new roster is up, and the two wait until one of them is restarted.

## Cause
While it waited, a start asked only the former members again.

## Fix
It asks the newcomer again too, and believes a block that it proves. That answer still does not count towards the former members' quorum.

## Tests
`recovery.TestAStartStopsWaitingForTheFormerVotersOnceTheNewcomerProvesABlock` was seen to fail without the fix. It has a real replica and signer, and scripted peers.

## Cost
One call more each time that such a start asks.

## What was tried and failed
Nothing.

## Attempts to break the fix
By reading only. A lying newcomer can show only a block that a quorum has decided, and the answers that were taken before it still cover every vote from before the start. A newcomer that hangs is cut off with each round of asking.
The wait of 3 s for one more witness can be cut to 1 s for the member that leaves, since the first round of asking ends then. That lies within [L102](L102-liars-and-an-absent-witness.md).
