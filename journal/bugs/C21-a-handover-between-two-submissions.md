# C21: the test of a replacement left it to chance whether a submission was under way at the handover

**Status:** fixed in pass 3

## How it showed
`e2e.TestAMemberIsReplacedWhileScoringGoesOn` failed in `make test` at 0ea0b0e, on a busy machine, with `only 0 of 1 submissions were under way at the handover`. All four of its submissions had been scored.

## Cause
The test was wrong. It sends pairs of submissions until the handover, and requires that one of them was saved before that block and published after it. Nothing kept the handover from falling between two pairs.

## Fix
One more submission, to a third challenge, waits for a paused hospital that the others do not need. So one is always under way, and it must be scored over all six hospitals afterwards.
The other submissions, the faults and the limits are as they were.

## Tests
That test.

## Cost
One more hospital in it.

## What was tried and failed
To pause one of the five hospitals was weighed. No score would then have been published during the handover, which is what the test is for.

## Attempts to break the fix
None yet.
