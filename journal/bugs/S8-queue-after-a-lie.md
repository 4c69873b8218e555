# S8: scores queued up after a hospital stopped lying, and a member acknowledged a report that it threw away

**Status:** fixed in pass 1

## How it showed
After 40 false reports to two members of four, the median wait went from 1 s to 8 s.

## Cause
A member does not fetch the reports of a hospital that is sending. A hospital counted as sending though its reports were turned away, and
also when another hospital replayed its public reports. Apart from that, a seat's second report was acknowledged and dropped while its
first was being checked.

## Fix
The turning away and the second report had been mended before this pass. Now a hospital also counts as sending only for the reports that
it brings itself.

## Tests
`tallies.TestAReportThatAnotherHospitalBringsDoesNotPutOffTheFetchOfTheNext` failed without the fix.
`e2e.TestAHospitalThatHasStoppedLyingHoldsNoScoreUp` and `tallies.TestAnAcknowledgedReportIsKeptThoughAFalseOneCameFirst` passed already.
The first of those needs load to fail, so `tallies.TestAReportThatIsTurnedAwayIsFetchedOnceOthersVouchForIt` is the sure guard.

## Cost
None.

## What was tried and failed
Nothing.

## Attempts to break the fix
A hostile reading found that a hospital can still put off the fetch of its own report, by sending a member its old ones. That gains it nothing over withholding the report, and the wait after a seal
is 2 s at most. Nothing was run.
