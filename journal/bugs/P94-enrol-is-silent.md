# P94: `hospital enrol` succeeded in silence, having enrolled nothing

**Status:** fixed in pass 2

**Found by:** an attempt to break the fix of P60.

## How it showed
An attack on [P60](P60-lost-folder-in-a-fork.md) found it. After a restore that lost nothing, a hospital with an empty folder enrolled nothing, and the command gave no error. A new hospital would have taken itself for enrolled.

## Cause
The command passed over every retired set, as if its operator had asked for that.

## Fix
It does so only if the settings say `report = false`. Otherwise it fails, and says how to go on.

## Tests
`e2e.TestWhatAHospitalRetiresAfterARestoreThatLostNothing`, seen to fail without the fix.

## Tests that changed
`e2e.TestOnlyAHospitalThatCannotRuleOutAForkRetiresItsRecords`, and three cases of `e2e.TestNoSettingsLetAHospitalSpendItsRecordsAgainAfterAFork`, required that silence. They now require the error, and the same seats as before.

## Cost
After a fork, the command fails until the hospital lists a new challenge, or each old one has `report = false`, as the guide asks.
The first form of this fix failed it even then: [P105](P105-no-new-challenge-after-a-fork.md).

## What was tried and failed
Nothing.

## Attempts to break the fix
The changed tests were compared with their earlier text. They require the same seats, and now the error's words too, so they are as strict.
