# N7: `hospital withdraw` cuts a node off from linked settings

**Status:** fixed

**Found by:** an independent test of a hospital's node.

## How it showed
The first withdrawal replaced a link to managed settings by a copy, so a later `report = false` there was never read. A review found the same, as V6.

## Cause
It renamed a new file over the link.

## Fix
Every write of an operator's file follows a link first: the settings, both lists of withdrawals and the list of workers. A list that is a broken link stops reports.
If the settings have a second hard link, or cannot be written, the withdrawal holds and the command asks the operator to add the line.

## Tests
`enrolment.TestAWithdrawalPartsNoFileFromItsOtherNames` and `enrolment.TestEveryConsentAndLimitHoldsForEveryKindOfWork`.
