# F482: an older score's points, classes and baselines had no errata

**Status:** fixed

**Found by:** setting all that version 2 shows of a score beside what version 3 does, over every kind of target and noise.

## How it showed
An observed mean kept an interval a sixth as wide as the newest, and nothing said so. The same went for calibration points, for one class's own figures, and for what a board says that a model which ignores the patient gets in a clipped error.

## Cause
Errata went through the catalogue of figures, and these are not in it.

## Fix
Each table's other intervals are held against the newest by the same rule, and the first of each kind that is too narrow is named. A baseline that is 1% too high is an erratum of its figure, which boards already show.

Observed means get none where each recorded value has a row, as in [F351](F351-r2-allows-for-rounding-that-never-happened.md). Version 3 still allows for rounding there, since nothing holds a hospital to the resolution.

## Cost
An older score's curves are worked out twice when it is shown. Nothing that it published changes.

## Tests
`score.TestAnOlderScoreHasErrataOfItsPointsClassesAndBaselines` failed without the fix, for all four. `score.TestR2AllowsLittleForRoundingIfEachRecordedValueHasARow` failed without that exception.
