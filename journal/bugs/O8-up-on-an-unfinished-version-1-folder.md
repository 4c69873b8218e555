# O8: `up` did not upgrade a folder whose set-up version 1 had not finished

**Status:** fixed.

**Found by:** an independent test of the operators' tools.

## How it showed
Either the hospitals refused the training budget that version 1's `up` had written, or the rules stayed at 1 and no submission was taken.

## Cause
The rules were switched only on a folder that was set up.

## Fix
An unfinished folder of any older version has its rules switched before the remaining steps. One of version 1 also gets the settings that a layout writes now.

## Tests
`e2e.TestUpFinishesWhatVersion1HadBegun` interrupts version 1's own program at both moments.
