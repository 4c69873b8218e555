# F372: frozen sets that overlap can serve in turn

**Status:** fixed

**Found by:** a reading of the code, and then reproduced by its test.

## How it showed
A correction that moves patients to an earlier set, and is cut short, can leave them frozen in both. The later set was refused only while the earlier one's file was at hand.

## Cause
An enrolled set's check passed over sets that could not be read.

## Fix
A frozen set's first report waits until each earlier set that was enrolled more than once is at hand. The ledger shows both facts, so that outlasts a lost disk.

## Cost
It also waits if the earlier set was only enrolled again under a new key. `allow_look_alike_records` overrules it. A set that has reported already is not stopped.

## Tests
`enrolment.TestFrozenSetsThatOverlapDoNotServeInTurn`.
