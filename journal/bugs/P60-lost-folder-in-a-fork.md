# P60: a hospital that loses its data folder in a fork spends its patients' budget again

**Status:** open. A hospital with an empty data folder cannot tell a forked ledger from the true one, and reports on its old challenges.

## How it showed
A reading of the documents found it, and real nodes bore it out. A team had all 16 scores that the budget allowed. Every member was then restored from an earlier backup, and
every hospital lost its data folder. With no warning, the same records gave a 17th score. That breaks D13 and D41, and the requirement that a restore forgets no budget.

## Cause
What was spent is kept on the ledger, and what would show that the ledger has gone back is kept in the hospital's data folder. Both are gone. By reading, a folder
that is restored from a copy as old as the members' does the same.

## Fix
None. After a fork, an operator must set `report = false` before starting such a hospital, as the guide says.

## Tests
`e2e.TestHospitalsThatLoseTheirFoldersInAForkSpendNoBudgetAgain` was seen to fail, and is marked.

## Cost
None.

## What was tried and failed
No change was built. The hospital has its key, records and settings, and the restored ledger. All of those are the same as if the lost scores had never been asked for, and it had only
lost its folder. D6 says that it then just starts again, so it cannot refuse in the one case and not in the other.
- To refuse every start on an empty folder until the operator overrules it would close that case, but break D6. It would not help a folder from an old backup.
- A copy of `seen` beside the key would outlast the folder but not the machine, and the service may write only to its data folder.
- Hospitals that kept their folders stop, which leaves a score waiting if fewer than K others remain. To warn those others they would need a way that does not depend on the forked ledger, which is a new design.
