# A1: one comparison broke a board's CSV, and Python's `leaderboard()`, for good

**Status:** fixed.

**Found by:** an independent test of the clients.

## How it showed
In a challenge that ranks by a mean over several labels, any team compared two models. From then on `leaderboard --csv` panicked, Python's `leaderboard()` failed, and a member's download closed with no answer.

## Cause
Such a board has a column for each table, and a pair has no tables of its own.

## Fix
Those cells are empty for a pair, as its other figures are. It costs nothing, and mends boards that already hold a pair.

## Tests
`board.TestEveryKindOfRowFillsEveryColumnOfTheCSV` crosses labels, subgroups and noise with both kinds of row. It panics without the fix.
