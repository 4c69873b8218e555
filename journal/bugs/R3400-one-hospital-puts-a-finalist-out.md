# R3400: one hospital could put the best finalist out of a centred round

**Status:** fixed

**Found by:** an independent test of the centred round.

## How it showed
A hospital that sent the end of its noise's range moved a rival's first round by 5.3 deviations among seven, and the limit for being kept was 4. So half of the coins left the rival to be ranked by that score, and the other half cost the cheat nothing.
In simulation on two real tables, the best of 60 models ended among the last five in 12% to 33% of finals.

## Cause
The limit allowed only for fair noise.

## Fix
It also allows for all that one hospital can add, by its noise and its withdrawals. Ten teams that collude gained nothing by that, in simulation.

## Tests
`ledger.TestOneHospitalCannotPutAFinalistOutOfACentredRound`.
