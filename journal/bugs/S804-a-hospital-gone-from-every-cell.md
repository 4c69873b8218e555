# S804: a panel that loses a hospital from every cell gets no more scores

**Status:** open.

**Found by:** the mixed simulation, in one of 1,350 worlds, and an independent reading of the excuse that it was then given.

## How it showed
With seed 194023637625, a hospital was revoked in each cell of a panel, and no patch covered them. The rule found no cohort, so later submissions stayed pending. Nothing was wrong, lost or leaked.

Often that wait is right, since any sum would expose those who have gone. But with five cells of five, the sum over the other twenty is safe, and the rule still finds none.

## Fix
None yet. The rule searches for a patch only to enlarge a cohort that it has found. Until it also does so when there is none, the panel scores again only once enough new hospitals have enrolled to form a cell.

## Tests
`cohort.TestAPanelThatHasLostAHospitalFromEachCellGetsASafeCohort` is marked, and was seen to fail. The mixed simulation excuses such a board, and counts it.
