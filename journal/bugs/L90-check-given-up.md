# L90: a false report that came before the seal could go unrecorded

**Status:** fixed in pass 1

**Found by:** a reading of the documents.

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

## Attempts to break the fix
Its test passed under the race detector, and the rest is by reading. Only a verdict of a false proof accuses, and the second check uses the form of the first, so no way was found to have an honest hospital accused.
Only reports that arrived before this member saw the seal are checked again, one of a seat at a time unless the ledger names them, so a hospital cannot keep that up. A good one from a stalled hospital is then checked once more, as a late report.
