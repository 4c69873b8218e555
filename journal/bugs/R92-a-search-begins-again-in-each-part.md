# R92: the search for a crash began again in each part

**Status:** fixed in pass 2

**Found by:** an attempt to break the fix of R80.

## How it showed
An attempt to break [R80](R80-each-part-shows-its-delay.md)'s fix gave each part time for three children, with a real sandbox and a model that the first of 3,072 records crashes. After 60 parts the run stood at that record.
By reading, it would have overrun in the end, which its team can see. So one record showed, where a whole run's slot hides the search. It takes a crash that admission does not know.

## Cause
Finding one record takes a dozen children or more, each of which loads the model. A part kept the finished batches, but not how far the search had come.

## Fix
A run also keeps the end of the last records that crashed together, and the next part halves those. So a part needs time for only one child. A record now fails only if it has crashed a child alone.

## Tests
`sandbox.TestTheSearchForACrashGoesOnFromPartToPart` was seen to fail without the fix.

## Cost
At most one more child for a crash on the last record.

## What was tried and failed
Nothing.

## Attempts to break the fix
None worked. 278 random runs with up to six crashing records were ended 2,277 times, after one to three children or at a random moment. They had one to three threads, and their records in memory or in a file.
Each ended, with the predictions of a run in which the same records fail without a crash. By reading, a part's time must cover loading the model once more, since the search does not use the child that the attempt has loaded.
