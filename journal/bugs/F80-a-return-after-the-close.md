# F80: a hospital that returned after the close made the wrong team win

**Status:** fixed

**Found by:** an independent attempt to break a fix of [F100](F100-a-closed-board-moves.md), on real nodes.

## How it showed
Five latecomers joined while a hospital was gone. When that returned after the close, every model but one team's best was scored over all fifteen, and that group went first.

## Cause
That fix stopped the teams' bests from following a closed board, and still widened the scores that had left a hospital out.

## Fix
It is undone. Every team's best goes first to each new standing cohort, closed or not.

## Cost
F100 needed another fix.

## Tests
`ledger.TestAReturnAtTheCloseRanksEachTeamByItsBest`.
