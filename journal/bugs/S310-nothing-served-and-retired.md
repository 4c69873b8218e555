# S310: a hospital that has served nothing retires a new challenge after a fork

**Status:** open.

**Found by:** the outside check, whose *signed-loss* fails on it with seed 6001.

## How it showed
A hospital had lost its disk, and served nothing since. It followed a fork as the guide says, by deleting `seen`. `hospital enrol` then refused a new challenge as retired, until
its operator added `report = true`. Nothing is lost or leaked.

## Fix
None yet. A folder without `seen`, and with nothing served, looks like one with no memory. Trusting every stamped folder would cure it, but nobody has checked that this lets no budget be spent twice.

## Tests
`e2e.TestAHospitalThatHasServedNothingRetiresNothingWhenItFollowsAFork` is marked, and was seen to fail.
