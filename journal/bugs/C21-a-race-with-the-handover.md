# C21: the test of a replacement left it to chance whether a submission was under way at the handover

**Status:** fixed in pass 3

**Found by:** a run of `make test`.

## How it showed
`e2e.TestAMemberIsReplacedWhileScoringGoesOn` failed in `make test` at 0ea0b0e, on a busy machine, with `only 0 of 1 submissions were under way at the handover`. All four of its submissions had been scored.

## Cause
The test was wrong. It sends pairs of submissions until the handover, and requires that one of them was saved before that block and published after it. But the handover could come before the first pair was saved, as it did in the one failure whose heights were logged.

## Fix
One more submission, to a third challenge, waits for a paused hospital that the others do not need. So one is always under way, and it must be scored over all six hospitals afterwards.
The newcomer now starts only once a first pair has been saved after the vote, so those are saved during the change. The limits and the other faults are as they were.
`e2e.TestADeadMemberIsReplacedFromASnapshotAndTheThresholdChanges` still starts its newcomer before the vote.

## Tests
That test.

## Cost
One more hospital in it.

## What was tried and failed
The held submission alone made the test less strict, as the check below found. To pause one of the five hospitals was weighed. No score would then have been published during the handover, which is what the test is for.

## Attempts to break the fix
An independent check of 9c5e6f32 found that the old test was wrong, and that **the test of that commit is less strict in one way**.

The old test ran 28 times at f77ffbc6 and 28 times at 9c5e6f32, seven at once in each, side by side, at a load of over 100. Each submission's heights were logged.

| | Runs that failed | Submissions | Astride the handover | Mean blocks from saved to published |
|---|---|---|---|---|
| f77ffbc6 | 0 of 28 | 142 | 68 | 5.1 |
| 9c5e6f32 | 1 of 28 | 166 | 81 | 4.6 |

- In the run that failed, the handover was block 33. The first pair was saved in block 33 too, and published in 37. So the handover, which waits for no submission, won a race with the first pair. It did not fall between two pairs, and no run showed that.
- The same race is there at f77ffbc6: in several runs the first submission was saved only one block before the handover. No sign was found that the product has changed in this, though 28 runs cannot rule out a small shift in the odds.
- A bug was planted: `Submit` waits for as long as a change of roster is under way. That breaks promise 48. The old test failed 3 times of 3. The new one passed 3 times of 3, because the held submission is saved before the approvals, and is enough for the count.
- A remedy was tried in a scratch copy: start the newcomer only after the approvals and after a first pair has been saved (`load := c.submitAll(k.linears(1, 2)...)`, then `c.restart(newcomer)`). The handover waits for the newcomer, so this is no race. It passed 3 times of 3. With the planted bug, its one run was still waiting for that pair when it was ended after 40 seconds.

That remedy is what the test now has. It was read again, and passed three more times of three.
