# P273: a node enrolled in a challenge that had been taken out of its settings

**Status:** fixed in pass 4

**Found by:** an independent attempt to break the fix of P261 and S195, on real nodes.

## How it showed
An operator took a challenge's table out while the node waited for a new file. It enrolled 2.6 s later, for good, and did not report, in 2 of 2 runs. The score stayed pending. That breaks D43.
A new `require_approval` was passed over in the same way.

## Cause
An enrolment went by the settings from before the file was read and waited for.

## Fix
A running node reads its settings again after the wait, and just before it sends an enrolment. If they have changed, it begins again with the new ones.

## Tests
`hospital.TestAnEnrolmentIsGivenUpIfTheSettingsChange`, seen to fail without the fix. Both cases were run again on real nodes, and the hospital did not enrol.

## Cost
Any change to the challenges in the settings puts off an enrolment that is under way until the next survey. The records are not read again.

## What was tried and failed
Nothing.

## Attempts to break the fix
By its author, by reading. An enrolment that has been sent is not called back, and `hospital enrol` goes by the settings of its start.

An independent attempt on real nodes took the table out, and added a requirement, before the enrolment, and the hospital's records were in no score. An enrolment of 2.5 million records that a change had put off was made at a later try.
