# P280: a list of teams that was saved while its set was being enrolled waited for another challenge's large file

**Status:** fixed in pass 4

**Found by:** an independent attempt to break the fix of S222, on real nodes.

## How it showed
The enrolment's request was delayed by 4 s, beside a file of 2 million records, and the operator took a team off the list meanwhile. That team joined 3 s after the enrolment, and its score covered the hospital, in 3 of 3 runs.

## Cause
A new list for a set that was not enrolled yet counted as dealt with. The enrolment then posted the older one.

## Fix
Such a list is tried again every 2 s, until its set is enrolled.

## Tests
`e2e.TestAListThatIsSavedBeforeItsSetIsEnrolledDoesNotWaitForALargeFile`, seen to fail without the fix. The first case was run again, and the team was refused.

## Cost
One query every 2 s meanwhile. The older list can still stand for up to 2 s, as after any change to the settings.

## What was tried and failed
Nothing.

## Attempts to break the fix
An independent attempt on real nodes saw the team refused in the first case, and when the list was changed twice before the enrolment; the test passed 8 of 8 times on two busy cores.
It found that a list which was widened, and put back to that of the node's start while the enrolment was on its way, still waited for the large file: the team joined and its score covered the hospital, in 2 of 2 runs, and in one run without this fix.

A failed try now forgets which list was dealt with, which is the one line that this attempt had tried on real nodes. `hospital.TestAListThatIsPutBackAfterAFailedTryIsPostedToo` was seen to fail without it, and the case was run again, with the team refused.
While one set waits so, a change to another challenge's list can take 4 s, and not 2.
