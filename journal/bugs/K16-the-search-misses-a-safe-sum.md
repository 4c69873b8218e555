# K16: the search for a cohort misses sums that are safe

**Status:** a [limit of the design](../../docs/limits.md), with no marked test. The search is wider under rules 3, but scores can still wait for good although a safe sum exists.

**Found by:** a review of `3cb015e8`, by reading.

## How it showed
Under version 2, seed 777046870291 of `mixed.TestAHospitalThatStaysAway` leaves a panel of 17 with a K of 6, two cells, two patches and six hospitals gone. The simulation excused it, because the rule's own search finds no cohort.
We tried every set of the 11 that remain against the four sums already decrypted: 569 pass both `Exposed` and `dominance.Find`. So the excuse hid a needless wait. Under today's rules that seed no longer comes to this panel, so a test holds the panel itself.

With K cells of K hospitals that have each lost one, and uneven sizes, it missed none of 39 safe sums at a K of 5, none of 40 at 6, and all 40 at 7.

## Cause
The search was greedy, its test of K was only a sufficient one, and it made no patch if K is over 6.

## Fix
Under rules 3, a panel with no cohort gets a last resort, within the same bound on work. It tries every set of fillers, smallest first, with an exact test of K in every modulus (`lattice.go`). The test of 75% is the same.
With a K over 6 it first takes fillers from each cell in turn. Such a panel gets three patches, or one if K is over 20, since an audit's work grew about fourfold with each at a K of 20.

Of 250 drawn panels of 11 to 20 hospitals with no cohort, the greedy search gave 134 one, and the last resort 68 more. Of the other 48, 24 had no sum that `Exposed` and `dominance.Find` pass.
For 23, the first sum that those pass failed the exact test, which also rules out leaks such as a parity. In the last, an old patch was itself safe to sum, which is now allowed.

## Cost
A search that finds nothing can now use all its work, which took up to 0.25 s on a busy machine. After a patch of last resort, the greedy search may find no further one.

## Tests
`cohort.TestAPatchedPanelWithASafeSumGetsACohort` and `TestAPanelWithASafeSumGetsACohort` were seen to fail without the fix. `TestTheExactTestAgreesWithEveryCombination` holds the new test to brute force, and `TestAnAuditConfirmsTheLastResortsOfAGreatK` the audit's work.
The mixed simulation no longer takes the rule's word that no cohort exists, and tries every sum itself ([F493](F493-the-simulation-excused-waits.md)).
The last resort at first built on patches that no score had used, which is [F500](F500-a-last-resort-leaves-healthy-hospitals-out.md).

## What is still open
A panel that has had all its patches gets no more, latecomers still join only K at a time, and shared records with subgroups get no patch. The work is bounded, and the problem is NP-hard.
Training gets no patch ahead of a seal, and a panel of under 2K waits for an absent hospital even before its first sum.
Marked as expected to fail: `cohort.TestAPanelThatHasHadAllItsPatchesGetsASafeCohort`, and `mixed.TestNoTallyWaitsWhileASafeCohortExists`, whose seeds have the other cases.
