# C50: the test of many double votes ran too slowly under the race detector

**Status:** fixed in pass 4

**Found by:** a run of `make test`.

## How it showed
`consensus.TestOneMembersManyDoubleVotesDoNotStopTheOthers` failed in `make test` at 9f38545, at a load of about 170: `the members have stopped at heights [38 39 39 39], short of 41`.

## Cause
They had not stopped. The test wants 32 blocks in 25 s, from four members that are built with the race detector, while all other packages are tested too.
Six copies on two busy cores failed in that way three times, with their heights logged. Blocks came at about one a second throughout, and no gap was over 2.7 s.

## Fix
The test is unchanged. It now runs with the heavy tests, after the others and without the race detector. Six copies on the same two cores then all passed, in 14 to 18 s, where those that passed had taken over 70.

## Tests
That test.

## Cost
The race detector no longer sees this case. It still sees the package's other tests of double votes.

## What was tried and failed
A limit on the gap between blocks was weighed. It would let a ledger that only crawls pass.

## Attempts to break the fix
A second reading found the test unchanged. The command of `make test-heavy`, with `-list` for `-run`, names it in its package. Without the race detector it passed, in 8 s.
With a store that keeps evidence put back ([L3](L3-floods-of-double-votes.md)), it failed in three runs of three, without the race detector: the liar deadlocked in `removeExpiredPendingEvidence`, and could not be stopped.
The other three went on, so the test fails by hanging until Go's timeout, which was 150 s there and is 90 minutes in `make test-heavy`. The whole of that target was not run.
