# O7750: the last founder of an upgraded ledger, on an empty disk, waited for those that had left

**Status:** fixed

**Found by:** the outside check's *upgrade-and-growth*, with the seed 5371809.

## How it showed
A consortium that was founded under version 1 was upgraded, grew, and removed every founder but m0. That member then lost its disk, and started with the first trust file.
It logged for good "the upgrade waits: it takes 3 members on this program, and 1 have it; install it and start m1, m2, m3", who had all retired. That breaks promises 19, 480 and 7.

## Cause
An empty folder with a trust file of earlier rules, those of versions 1 to 3, begins with the upgrade, which asks only the members that it knows of. The present members send their handovers to a silent peer for just this case,
but a member that was upgrading did not serve that call.

## Fix
It serves `Introduce` too. Handovers that are brought and those that it hears in a survey take one way, `Upgrade.Learn`, which believes only what `Trust.Extend` verifies from the trust file. Each survey first links to the newest roster that is known.

## Tests
`e2e.TestTheLastFounderOfVersion1ComesBackOnAnEmptyDisk`, seen to fail without the fix, with the same line in the log. `recovery.TestAnUpgradeBelievesOnlyHandoversThatFollowFromItsTrustFile` brings false handovers, and true ones in pieces.
