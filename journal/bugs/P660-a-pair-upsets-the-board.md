# P660: one pair takes other teams' ranks

**Status:** fixed.

**Found by:** reading the comparison of two models against the board's rules.

## How it showed
A pair was given the standing of a figure that noise leaves unclear. With noise, every model that is worse than ignoring the patient then lost its rank, as it does beside such a figure.
A pair is always proved. So on a board of unproved models its group went first, with no rank in it: the page showed only the pair, and `final shortlist` had no team to propose.
A team with only a pair had that shown as its best, and was counted among the teams that decide which cohort goes first.

## Fix
The board knows a pair as such. It is no team's best, and has no say in ranks or in the lead. A group of pairs alone goes last.

## Tests
`board.TestAPairChangesNothingElseOnABoard`.
