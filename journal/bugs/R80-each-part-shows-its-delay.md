# R80: a run in parts shows the delay of each part

**Status:** open. An unproved model that finds a gap in the estimate of its cost can show, in a large run that goes in parts, how many parts hold records of its choice.

## How it showed
An attempt to break [R70](R70-a-large-run-keeps-the-heavy-memory.md)'s fix simulated a model that takes 3 s more on chosen records, in a run with a slot of 30 minutes.
Whole, the run took the same time with none of those, with one and with ten. In parts it took 2.8 s more for each. No real model with such a gap was built.

## Cause
Each part has a slot of its own, so its margin is under 2 s where the whole run's is minutes, and the extensions add up in the time of the report.
The limit of an overrun is each part's too. A team can put its run into parts by sending a heavy model beside it, if the two do not fit together, and can time single parts with more of those.
It takes a hospital with `allow_unproved_models`, a large run, and a gap in the estimate. The threat model already gave such a model an exact bit for each overrun, but a running time only to within a quarter.

## Fix
None yet. The run would have to give way at fixed times, in the middle of its work, and keep what its child had finished. A child sends nothing until its end.
R70's fix stays: that bug made honest hospitals absent in honest use, and a model that can use this one has a leak already.

## Tests
`hospital.TestARunInPartsHidesWhatAWholeOneDoes` is marked.

## Cost
None.

## What was tried and failed
No fix was built. Padding the sum to a whole run's slot would leave the single parts to be timed, and running the rest whole after one miss would bring R70 back on every busy machine.
