# M6: a draft that had timed out displaced a later submission in the final

**Status:** fixed

**Found by:** an independent test of partitions, on real nodes.

## How it showed
`submit draft` reached one member, which was cut off, and timed out. `submit best` was saved. When the links were mended the draft was saved too, and became the team's latest.

## Cause
Nothing ordered one team's submissions but the time at which each was saved.

## Fix
In a challenge with a final, all of a team's submissions share one run of [sequence numbers](../2027-01-09-sequence-numbers.md). Saving one voids the others that bear its number, and only a client that still waits signs again.

## Cost
One team's submissions to such a challenge are saved one after another, and those sent side by side are sent again for each that comes first. Every submission makes one more read.

## Tests
`client.TestARequestThatTimedOutUndoesNoLaterOne` and `TestSubmissionsSideBySideAreAllSavedBeforeAFinal`.
