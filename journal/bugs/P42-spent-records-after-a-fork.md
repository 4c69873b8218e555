# P42: after a fork, a hospital could still spend its patients' budget again, in three ways

**Status:** fixed in pass 1

**Found by:** an attempt to break the fix of P7.

## How it showed
In an attempt to break the fix for [P7](P7-budget-spent-again.md), on real nodes:
- The backups were older than a challenge. A hospital then enrolled that challenge's records in a new one, even when it listed them with `report = false`, as the guide says.
- A hospital was stopped during the disaster, and its operator deleted `seen` on being told of the fork. It was ready to report on its old records.
- So was one whose settings still said `report = true` from some earlier pause.

## Cause
Retired records were read by the ledger's terms, so those of a forgotten challenge were never read or compared. Only a hospital that had itself met the fork retired anything.
And nothing told an old `report = true` from a new one.

## Fix
The data folder keeps the commitment and the terms of each set that the hospital has served. No new set is enrolled unless all of those are listed, and retired ones are read by the terms that were kept.
Deleting `seen` retires them all, whether or not the hospital met a fork. After that, `report = true` counts only once the hospital has run without it.

## Tests
`e2e.TestNoSettingsLetAHospitalSpendItsRecordsAgainAfterAFork`, seen to fail in each of those ways without the fix.

## Cost
The folder `served` has a new shape. An operator who deletes `seen` for no reason must bring each challenge back by hand.

## What was tried and failed
Nothing. A hospital that loses its data folder as well has only its settings to go by: see [P60](P60-lost-folder-in-a-fork.md).

## Attempts to break the fix
By reading only, for honest hospitals that it might retire or refuse: a crash between its writes, a lost folder, and a new key for the challenge. None does.
