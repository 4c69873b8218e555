# S8: scores queued up after a hospital stopped lying, and a member acknowledged a report that it threw away

**Status:** fixed in pass 1

**Found by:** the review of commit ba3a578 that began the correctness passes.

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

In pass 2 that end-to-end test failed once in `make test`, at a load of about 400 on 32 cores: the longest wait was 17.1 s, where it allows 15. It was then run four times beside a copy of itself in which nobody lies.
Their longest waits were 3.9 and 2.9 s, 10.2 and 11.1 s, 9.4 and 8.7 s, and 27.2 and 16.3 s; the last two pairs had eight busy cores. So a machine that is too slow for four scores a second fails it with no lie at all.
The median was higher with the lie in all four, by 0.6 to 1 s where both passed. That fits two members having to fetch the reports of a hospital that is in debt. The test is unchanged.

## Cost
None.

## What was tried and failed
Nothing.

## Attempts to break the fix
A hostile reading found that a hospital can still put off the fetch of its own report, by sending a member its old ones. That gains it nothing over withholding the report, and the wait after a seal
is 2 s at most. Nothing was run.
