# R74: on a busy machine, a run's timeout could be taken for starving

**Status:** fixed in pass 2

**Found by:** a run of an existing test.

## How it showed
`sandbox.TestTimeoutIsAnError` failed once on busy cores. A run that had timed out was reported as starved, which has it started again.

## Cause
A look at the child could come before the news that the deadline had passed.

## Fix
Each look compares the deadline with the clock first.

## Tests
`sandbox.TestATimeoutThatIsNoticedLateIsStillATimeout` was seen to fail without the fix.

## Cost
None.

## What was tried and failed
Nothing.

## Attempts to break the fix
Only by reading. The new return is the error that the deadline itself gives a moment later, so no run ends sooner than its timeout.
