# P1020: a stale answer brings a whole report on a narrow line

**Status:** fixed.

**Found by:** repeating a test in simulated time, which failed 8 runs in 300.

## How it showed
On a line where fragments take half a minute, a hospital sometimes sent one or two whole copies of its report that nobody needed.

## Cause
A member said that it lacked fragments while those were still on their way. If the random pause before the next try ended over a second after they had arrived, that answer was taken to mean that they were lost.

## Fix
An answer from before the fragments had arrived brings the coded report again, and not the whole one.

## Tests
`delivery.TestAReportReachesAQuorumInFewBytesWhateverThreeMembersDo` fails now and then without the fix, and in none of 2,000 runs with it.

## Independent reading
It found nothing. A member gets at most one more coded report, since its next answer is later than the fragments, so a real loss still brings the whole one.
The test failed 7 runs of 300 without the fix, and none of 1,800 with it.
