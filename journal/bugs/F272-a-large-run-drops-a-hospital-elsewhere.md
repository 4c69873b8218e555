# F272: a large run in one challenge has a healthy hospital left out of another

**Status:** open. A slow or large model's run in one challenge can have a healthy hospital left out of such a model's score in another.

**Found by:** an independent attempt to break the fix of [H3](H3-a-long-run-drops-a-hospital-elsewhere.md).

## How it showed
A model of 38 MB ran for minutes at one hospital. Another of that size, in a second challenge, was scored over five hospitals of ten, in three runs of three.

## Cause
Large runs have one place for all panels, since each can take most of a hospital's memory. So do long runs.

## Fix
None yet. A place for each panel would pass the bound on memory, and for long runs it caused [F273](F273-two-long-runs-drop-a-hospital.md). So the lease probably has to allow for the wait.

## Tests
`schedule.TestALargeRunDoesNotWaitForAnotherPanels` is marked. It shows the wait, and not the narrow score.
