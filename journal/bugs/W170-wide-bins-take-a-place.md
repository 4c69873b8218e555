# W170: wide bins put a poor model first, and a team's own bins lost their figure

**Status:** fixed in pass 2

**Found by:** an attempt to break the fixes of W130 and W131.

## How it showed
The truth lay in two groups, and a model missed each by 30. Its team's bins stood for the groups themselves, so the table had an MAE of 0.9. That was left out as too fine, and
[took the first place](W131-too-fine-and-listed-last.md) from every other model. A model that was 30 too high got a merit of 21 by bins whose values lay at their low edges.
Meanwhile an honest team with bins of its own could lose its errors, which with exact counts must be given with their bounds.

## Cause
[W130](W130-a-huge-bin.md) looked only for a bin longer than the grid, and left its figures out. [W105](W105-errors-of-very-good-models.md) did not ask whose bins had done the rounding.

## Fix
Bins are wide if one is huge, or if they reach so far past three steps of the grid that they could hide 4% of a blind model's error. Those that the program chose for 640 models stayed under 2%, in tables of 16 to 64 bins.
With exact counts, an error in wide bins is given with its bound and the interval of the worst case. It has no rank, and is listed last. With noise it is left out.
In bins without spares, which the program never chooses, an error that rounding could move is given likewise, and keeps its place.
The trial warns of this if the team supplied the bins, and otherwise stops the model.

## Tests
`metrics.TestWideBinsGainAPoorModelNoPlace` and `TestWithExactCountsATeamsOwnBinsStillGiveItsErrors` were seen to fail without the fix.
`board.TestAFigureThatCouldFlatterHasNoRank` and `trial.TestWideBinsThatATeamSuppliedArePointedOutAndNotStopped` hold the new paths.

## Cost
JSON has `unranked`. A score does not say who chose its bins. So one whose records run into a huge bin that the program chose, unlike its sample, also has its errors, unranked and with their bounds.
Supplied bins that look like the program's are treated as those. Bins that are not wide can still take a few steps of the grid off a miss, as the team could by changing its model.

## What was tried and failed
The worst case of every bin does not tell wide bins from the program's, whose outer ones reach far past a skewed sample.

## Attempts to break the fix
By running: the two bins beside the spares still hid a miss of 60, which is [W200](W200-bins-beside-the-spares.md). On four members, with a final, a score in wide bins was last and had no rank
in the terminal, JSON, Python and the pages, and `verify` gave the same reason.
A later attack found that only the MAE was judged: [W230](W230-one-long-bin.md).
