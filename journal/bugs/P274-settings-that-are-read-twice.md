# P274: a challenge's `false` was lost if the settings were saved in place between two readings

**Status:** fixed in pass 4

**Found by:** an independent attempt to break the fix of P262, on real nodes.

## How it showed
The top of the file allowed exact counts, and a challenge's table did not. The same text was saved in place again and again. A hospital enrolled in 3 of 3 runs, after 7,000 to 28,000 saves.
That breaks D43.

## Cause
The file was read a second time for the settings that are false. In the middle of a save it is empty, which is valid and has none.

## Fix
The file is read once, and decoded twice.

## Tests
`hospital.TestAFalseIsNotLostToASaveInPlace`, seen to fail without the fix. The first case was run again on real nodes, and no hospital enrolled in 35,500 saves.

## Cost
None.

## What was tried and failed
Nothing.

## Attempts to break the fix
By its author, by reading. If a writer pauses between two lines of the settings, the first part is taken for the whole for that long.

An independent attempt on real nodes saved the settings in place 34,000 times, and no hospital enrolled.
