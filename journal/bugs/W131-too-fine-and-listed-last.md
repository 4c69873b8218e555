# W131: the best model was listed last, and a worse one came first by calling its bins tied

**Status:** fixed in pass 2

**Found by:** an attempt to break the fix of W45.

## How it showed
A model that was too fine for its table had no C-index, and was listed below all others. A worse one that was also too fine marked its bins as tied, got a figure that was too low, and had rank 1.

## Cause
Every score without the figure came last, whatever the reason. Nothing checked a tied mark.

## Fix
A model that is only finer than its table is listed by the table's own figure, and takes up that place, with no rank and the reason. That figure is one of a model which the team could have sent, so wide bins gain it nothing.
With noise it must be clear of chance, as any other. The trial stops bins that are falsely marked as tied, if the figure would be left out without the marks.

## Tests
`board.TestAModelThatIsFinerThanItsTableKeepsItsPlace` and `trial.TestBinsThatAreFalselyCalledTiedAreStopped` were seen to fail without the fix.

## Cost
A board may have no rank 1. The table's figure understates such a model, so one that is a little worse can still be listed above it. A team that forces false marks gets the figure of its model as binned, which is its own loss.

## What was tried and failed
A table cannot tell a false mark from a true one, and to ignore the marks would take the figure from a strong model that has a few grades.

## Attempts to break the fix
By running: a model with an MAE of 30 was listed first, by bins that made it look too fine for its table, which is [W170](W170-wide-bins-take-a-place.md). In the program's own bins, the table's figure of a near-perfect model
was also too low where the truth has few values, mostly by under a fifth. It is then about that of the model with its outputs rounded, which its team could have sent.
By reading: the terminal, CSV, Python, finals and the best of each team on the pages all take their order from one function, and a score's own description depends only on its row.
Of 6,021 pairs of a model with an error and one that was too fine, on real columns and in the program's bins, one was in the wrong order by over 4%, and that by 4.6%.
By running four members, with a final: a model that was too fine, one in its team's own bins, one in wide bins and three ordinary ones were in their true order, with the same ranks and reasons,
in the terminal, JSON, Python and the pages, and among each team's best. Their receipts verified, and the audit passed. A finalist is the team's choice or its latest, whatever its figure.
