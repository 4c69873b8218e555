# K16: the search for a cohort misses sums that are safe

**Status:** open. After several hospitals have left, a challenge's scores can wait for good although a safe sum exists, above all if `min_hospitals` is over 6.

**Found by:** a review of `3cb015e8`, by reading.

## How it showed
Under version 2, seed 777046870291 of `mixed.TestAHospitalThatStaysAway` leaves a panel of 17 with a K of 6, two cells, two patches and six hospitals gone. The simulation excused it, because the rule's own search finds no cohort.
We tried every set of the 11 that remain against the four sums already decrypted: 569 pass both `Exposed` and `dominance.Find`. So the excuse hid a needless wait. Under today's rules that seed no longer comes to this panel, so a test holds the panel itself, and the search still finds nothing on it.

With K cells of K hospitals that have each lost one, and uneven sizes, it missed none of 39 safe sums at a K of 5, none of 40 at 6, and all 40 at 7.

## Cause
The search is greedy, its tests of safety are only sufficient ones, and it makes no patch if K is over 6. No fix has been tried.

## Tests
Marked as expected to fail: `cohort.TestAPatchedPanelWithASafeSumGetsACohort` and `cohort.TestAPanelWithASafeSumGetsACohort`.
