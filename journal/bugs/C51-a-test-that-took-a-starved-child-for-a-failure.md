# C51: a test did not start a starved child again, as a hospital does

**Status:** fixed in pass 4

**Found by:** a run of `make test`.

## How it showed
`hospital.TestARunThatHasFinishedGivesWayNoSoonerThanAWorkingChildCouldEnd` failed in `make test` at d2d1d5a, at a load of about 300: `it gave way after 1.001771741s: the child has had almost no time on a core`.

## Cause
The test was wrong. A model's child has a low priority, and is given up after a second without a core. A task then starts again at the usual priority, but the test made only one attempt.

## Fix
After that error, and no other, it makes a second attempt and judges that one alone. Its limit is as it was.

## Tests
That test.

## Cost
None.

## What was tried and failed
Nothing. By reading, the other tests in its file that start a child could fail in the same way on such a machine. None has been seen to, and they are unchanged.

## Attempts to break the fix
An independent check took R93's wait out, and the test failed, with and without a first attempt that was made to starve. With the wait it passed both ways, where the old test failed as above.
