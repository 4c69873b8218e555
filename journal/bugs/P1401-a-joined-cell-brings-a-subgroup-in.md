# P1401: the migration let a hospital into a subgroup that could not hide it

**Status:** fixed

**Found by:** an independent review of the limit on dominance.

## How it showed
A challenge with subgroups had kept out a hospital with over four fifths of the children. A later challenge on the same records put it in a weak cell, and summed everyone.
After the upgrade, the first challenge summed that hospital's children too.

## Cause
The migration joins cells that no sum has told apart. A panel that asks one hospital of a cell was taken to have been checked against all of them.

## Fix
The migration leaves a panel only the cells of which it asked every hospital. It joins any other as a new one, under the limit.

## Tests
`ledger.TestJoinedCellsBringNoHospitalIntoASubgroupThatCannotHideIt`.
