# F780: an unproved score of version 2 stayed replaced on an upgraded board

**Status:** fixed

**Found by:** an independent attempt to break the fix of F730, on real nodes.

## How it showed
As F730, but the outage came under version 2 and the revocation after the upgrade. A model with an AUROC of 0.649 ranked first among the unproved, and one with 0.92 had no rank.

## Cause
That fix asked whether the score is of version 3, while the choice of the first group asks whether any on the board is.

## Fix
Both ask the latter. A board that has only older scores stays as it was. Since epochs, such a score is ranked whatever its version.

## Cost
A board with replaced scores is ranked anew once, at its first score of version 3.

## Tests
`board.TestAnOlderUnprovedScoreOverTheFirstGroupsHospitalsIsNotReplacedAfterAnUpgrade`, seen to fail.
