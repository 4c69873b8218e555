# R95: a model that crashed as it was loaded again failed the rest of the records

**Status:** fixed in pass 2

**Found by:** an attempt to break the fix of R80.

## How it showed
An attempt to break [R80](R80-each-part-shows-its-delay.md)'s fix found it by reading, and a test that sets the crash by hand showed it. The counts would be wrong, and would show how far the run had come. No model is known that crashes on only some loads.

## Cause
A crash on loading fails every record, and in a later part that meant those that were left.

## Fix
That is now an error, as it is in the search for a crash, so the attempt is made again. A model that the runtime loads once and later refuses without a crash, and not for lack of memory, would still fail the rest. None is known.

## Tests
`sandbox.TestAModelThatCrashesAsItLoadsAgainFailsNoRecord` was seen to fail without the fix.

## Cost
None.

## What was tried and failed
Nothing.

## Attempts to break the fix
A reading found none that a known model could use. A crash on loading again before the first batch is kept still fails every record, just as a crash on the first load does. One that recurs ends in a claim, and the run then begins again.
