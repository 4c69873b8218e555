# X481: founders on empty disks took themselves for the whole consortium

**Status:** fixed.

**Found by:** restoring a consortium of ten from a newcomer's backup.

## How it showed
The four founders had lost their disks, and had only the first trust file. They found each other, which made a quorum of roster 0, and started consensus. From then on they
refused the handovers that the newcomers sent. They told their operators that nobody held a ledger, and offered a plan to recover at height 0, which the test signed.
Among ten members, three such founders are within f.

## Fix
A member takes handovers until it has caught up, and not only until its consensus runs. If no newcomer runs, the founders still cannot know, so the guide asks for a current trust file.

## Tests
`e2e.TestAConsortiumGrowsInOneStepAndComesBackFromABackup` was seen to fail without the fix.
