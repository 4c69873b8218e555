# K26: a false report that is late never goes on record

**Status:** open. A false report that comes after its score is published never counts, but its hospital does not go on record.

**Found by:** a review of `3cb015e8`, by reading.

## How it showed
A member refused a false report that came in time, and took one without an error after the score was published. Oversized reports, those that follow a good one, and late shares were not tried.

## Cause
A member does not check a report that comes after publication. No fix has been tried.

## Tests
Marked as expected to fail: `tallies.TestAFalseReportThatComesAfterTheScoreGoesOnRecord`.
