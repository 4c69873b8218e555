# S44: the driver of mixed worlds wanted a hospital in a final whose team it had refused

**Status:** fixed in pass 1

**Found by:** a run of the mixed worlds on fresh seeds.

## How it showed
One of 3,000 fresh worlds, with seed 837054814638, failed with "a final leaves out a healthy hospital".

## Cause
The rules were right. That latecomer required approval, and had not approved a team that joined while it waited for a cell. By [P23](P23-approval-while-waiting.md) it must stay out of the final.
The driver had not been taught that.

## Fix
Only the driver changed.

## Tests
That seed is now one of the usual ones of `mixed.EveryFeatureTogether`.

Tests that changed: for a seat that objects, that test now requires that the final leaves it out, and that its hospital's posted policy really refuses a team that has joined. Every other healthy hospital must be in, as before.

## Cost
None.

## What was tried and failed
Nothing.

## The runs
With the fixes of P4, S33 and S40, `mixed` played 3,000 fresh worlds, and this was their only failure. They were not played again with the changed driver.
The simulation passed 150 fresh schedules of each kind. Neither draws subgroups, so `ledger.NoCombinationOfSumsIsOneHospitalsSubgroup` played 300 fresh worlds, and passed.

## Attempts to break the fix
The changed test was read against its earlier text. It excuses a seat only if the ledger has it as objecting and its posted policy refuses a team that has joined, or it is revoked, which was excused before. It now also wants such a seat out, so it is as strict.
