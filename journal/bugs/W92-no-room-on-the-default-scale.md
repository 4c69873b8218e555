# W92: honest hospitals could not enrol, since a default scale had no room beyond the sample

**Status:** fixed in pass 1

**Found by:** a trial as a new user.

## How it showed
On two real tables, a feature stayed under 8,000 in a sample of 1,000 and passed it in a few hospital records. A scale cannot be changed once a challenge is admitted.

## Cause
The default scale was widened only if the sample itself passed it.

## Fix
It is also widened if the sample comes within nine times its own range of the scale's end. A calendar year does not. The guides say to give a scale to a feature whose
long tail the sample may lack, which no default can foresee, and what a hospital does with a true value that is off its scale.

## Tests
`challenge.ADefaultScaleHasRoomBeyondTheSample`, which was seen to fail without the fix. Both tables now enrol.

## Cost
Such a feature has two decimals in place of three. With such scales, the entries of `make provable` were all still proved, but for one more network of 16 layers against the rest ([W97](W97-sixteen-layers.md)).

## What was tried and failed
Room for ten times every greatest value would have taken a decimal from calendar years, for nothing.

## Attempts to break the fix
By reading: gaps are left out of the range, a scale that the organiser gave still wins, and the widening ends. Challenges on five real tables were run with default scales, and every hospital enrolled.
