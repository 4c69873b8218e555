# F481: could rounding make a true report on a pair of masks unprovable?

**Status:** no bug found

**Found by:** a reading of `ofPairedScores`, whose inequalities are those of exact squares, while a report has whole steps.

With S steps and a difference of d, a patient's square is ⌈d²/S⌉. That is at least d²/S, and so above every tangent. It is at most |d|, since that is whole and no less than d²/S, and so within the scores' distance from either end.
The inequalities are linear, so they hold of any sum of patients.

`counts.TestAnyTwoScoresOfOnePatientHold` tries scores near each end and tangent, with 1 to 100,000 steps, in subgroups of one patient. It passes, and failed when the square was rounded down instead.
