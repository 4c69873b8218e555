# P262: `allow_exact_counts = false` in a challenge's table was ignored if the top of the file said true

**Status:** fixed in pass 4

**Found by:** an independent test of the hospital's node, on real nodes.

## How it showed
A hospital enrolled its records in a challenge with exact counts that its settings expressly ruled out. That breaks D43.

## Cause
A setting that was false could not be told from one that was left out, so each of the five `allow_` settings held if either place said true.

## Fix
What a challenge's table states overrules the top, for all five, as it did for `max_epsilon`.

## Tests
`hospital.TestAChallengesOwnFalseOverrulesTheTop`, seen to fail for all five without the fix. The first case was run again on real nodes, and the hospital did not enrol.

## Cost
A hospital whose settings have such a false now stays out of that challenge.

## What was tried and failed
Nothing.

## Attempts to break the fix
By its author, by reading.

An independent attempt on real nodes saw the first case hold. It found that the file is read twice, so a save in place between the readings loses the false: a hospital enrolled
in 3 of 3 runs, after 7,000 to 28,000 such saves, and none did in 32,500 saves by renaming.
That is fixed: see [P274](P274-settings-that-are-read-twice.md).
