# E3350: a source that dripped a snapshot was never left

**Status:** fixed

**Found by:** `TestOneMemberCannotHoldASnapshotUp`, after 04fe3fee.

## How it showed
A member on an empty disk stayed to the end with a liar that sent a part every 9 s. Its start took 55 to 60 s for 7 parts, though five honest members held the state.

## Cause
A slow source is left for one that brings more bytes in a trial, as `link.WithProgress` counts them. That counted no stream, and a snapshot is one, so every trial measured nothing.
The unit tests gave the trials their rates, and so could not see it.

A reading had blamed something else: a member that lacked the snapshot used up one of the f trials, and each judgement that found nobody doubled the wait.
That was a fault too, where few hold a certified state or an upgrade's base. It was not this test's, in which every honest member holds the state.

## Fix
A stream's messages count as progress. Its error does not, or a near member would seem quick by refusing at once. A member that brings nothing uses up no trial.
In six runs side by side, the start that met the liar took 11.5 to 12.3 s.

## Cost
A judgement takes a second more for each silent member that it tries, while the source goes on.

## Tests
`link.TestAStreamsMessagesCountAsProgressAndItsErrorDoesNot` and `recovery.TestOnlyMembersThatBringSomethingUseUpTheTrials`. Both were seen to fail without the fix.
