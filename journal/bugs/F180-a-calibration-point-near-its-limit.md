# F180: a calibration point that noise nearly hides has too narrow an interval

**Status:** fixed

**Found by:** a simulation that followed J1.

## How it showed
Where noise left a point in a fifth of the draws or fewer, from a fifth to all of those intervals missed.

## Cause
The noise that let a point through had also moved it, and unlike a figure's, its interval did not widen near the limit.

## Fix
In version 3 it does.

## Cost
Such an interval is up to four fifths wider.

## Tests
`metrics.TestACalibrationPointThatIsShownIsCovered` failed before. Kaplan-Meier points already passed the same test.
