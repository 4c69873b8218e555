# L90: a false report that came before the seal could go unrecorded

**Status:** fixed in pass 1

## How it showed
A reading of the documents found it. A report still waited for a core when the others published its tally without it, as they do if its hospital is
absent already. The member then acknowledged the false report and accused nobody, against D33 and D109.

## Cause
A member gives up its checks of a tally once that is published. That is right only for reports in the seal, which a quorum has checked.

## Fix
A report that the seal left out is checked after all, and its hospital is accused if it is false. The threat model again excepts only a report that comes after the seal.

## Tests
`tallies.TestAFalseReportThatCameBeforeTheSealIsAccusedThoughTheScoreDidNotWait` was seen to fail without the fix. Its seal has another report from that
seat, which takes the same path as a seal without the seat.

## Cost
A member that is slower than the quorum checks the reports that came in time and were left out. That was not measured.

## What was tried and failed
Nothing.
