# H1: an outage of the ledger had a healthy hospital left out

**Status:** fixed

**Found by:** an independent test of outages, on real nodes.

## How it showed
The members were down for five stall times with five submissions pending. The largest hospital then kept its usual pace, and was left out of three or four scores.

## Cause
A submission's age, by which a hospital lags, included the outage.

## Fix
Under rules 3, a gap of over 2 s between blocks while a lease runs is taken off the age of each tally that is collecting. Every rule that renews a lease reads that one age. A hospital's own word that it is stuck still goes by the ledger's time.

## Cost
Such a gap writes to each tally that is collecting.

## Tests
`ledger.TestAnOutageOfTheLedgerMakesNoHospitalLag`.
