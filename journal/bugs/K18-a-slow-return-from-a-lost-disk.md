# K18: a member can take many minutes to come back from a lost disk

**Status:** open. The worst waste is fixed. Replace one disk at a time, and wait for that member's `/health/whole`.

**Found by:** a review of the promises against the code.

## How it showed
On a simulated line of 1 MiB a second, a member of twelve took 17 tries and 50 minutes for a snapshot of 1,000 MiB, which that line carries in 17 minutes.

## Cause
A source must keep to a pace, since a liar could drip for hours. That began at 10 MiB a second, and was only halved after each f+1 sources.

## What is fixed
One of f+1 slow sources is honest, so the quickest of them now sets the pace. That snapshot takes five tries.

## What stays
The first f+1 tries are still thrown away, so 50 MiB take 94 s there, and took 193. To keep them, a snapshot would have to go on from another member, whose state is of another height. That was not tried, for lack of time.
Nor were blobs fetched several in a call. No program can bring a day's 9 GB of them within a minute on a line of under 1.2 Gbit/s.

## Tests
`recovery.TestASnapshotOnANarrowLineIsBegunAgainOnlyUntilAnHonestSourceWasTried`, seen to fail. `TestASnapshotThatTheLineCarriesWithinAMinuteComesWithinOne` is marked.
