# K18: a member can take many minutes to come back from a lost disk

**Status:** fixed. It comes back at about the speed of its line, and promise 19 states its time by its bytes.

**Found by:** a review of the promises against the code.

## How it showed
On a simulated line of 1 MiB a second, a member of twelve took 17 tries and 50 minutes for a snapshot of 1,000 MiB, which that line carries in 17 minutes.
On a line of 1 Gbit/s it fetched its evidence at 39% of that, and at 21% with three faulty sources.

## Cause
A source of a snapshot had to keep to a pace, since a liar could drip for hours, and the pace was found by throwing tries away. Each report was a call of its own, to a member drawn at random.

## Fix
A slow source is left only for one that is seen to be quicker. Reports come in pages, from whichever member has the fewest calls under way, and a rebuild saves its progress.
[The journal](../2027-01-10-back-at-the-speed-of-the-line.md) has the figures. No program can bring a day's 9 GB within a minute on a line of under 1.2 Gbit/s, so the promise has changed too.

## Tests
`recovery.TestASnapshotThatTheLineCarriesWithinAMinuteComesWithinOne`, which was marked, and those of promise 3301. `make bench-return` times it.
