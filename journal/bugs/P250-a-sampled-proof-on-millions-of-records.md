# P250: a sampled proof on millions of records can make a slow hospital look stalled

**Status:** open. Most was fixed in version 2. A hospital with millions of records, and a processor without AVX2, can be left out of a wide network's score. Give it four cores or more.

**Found by:** a reading of what the files of fixed bugs admit.

## How it showed
[P231](P231-large-tables-without-avx2.md) noted it by arithmetic. Promise 58 says that a long proof makes no hospital look stalled, so it is a bug.
On the rules, two cores without AVX2 had slots of 89 s for 4.2 million records in two tables of 4,096 cells, and the hospital was stalled after 60.5 s.
Six real hospitals were built without vector instructions, and set to one core each, on a very busy machine. The one with 4.2 million records, in one such table, was stalled after 62 s, with an allowance of 1 s.
That panel had no safe cohort without it. In another run the score waited, and came over all six after 237 s.

By the estimates, four such cores stay within the minute in those tables. So does one with AVX-512, and one without AVX2 on 467,000 records, unless those have very many features. A large forest was not worked out.

## Cause
The ledger's allowance for a proof counts only the records that are sampled. The hospital also runs the model on all the others, and commits to them in each table.

## Fix
The allowance also has 4 µs for each record that is not sampled, in each table, and twice the cost of running the model, which members vouch for as `run_cost`.

## Tests
`proving.TestTheLedgerWaitsForASampledProofOnMillionsOfRecords` has lost its mark. It takes the slots from the estimate, and measures no time.
`proving.TestTheLedgerWaitsForAWideNetworkOnMillionsOfRecords` was seen to fail without `run_cost`.

## Cost
A hospital of 4.2 million records can hold a score for 17 s more for each table. One whose reports do not arrive [misses its deadline](../2027-01-08-deadlines.md) whatever its size.

## What was tried and failed
These were worked through, and not built.
- Shorter slots, as for [P191](P191-padding-stalls-a-slow-hospital.md), would not help. Most of these is real work.
- A refusal at enrolment cannot know the models to come, and a rehearsal on a busy machine would shut out honest hospitals.
- An allowance for every record is a new rule, and one that fits every model needs a new field in each offer. It would also let a hospital that claims many records hold every score for longer.

## Attempts to break the fix
The first fix took running a model for 1/256 of proving it. Timed, that held for forests, but a network of 32-256-256-10 took 3.7 µs a record with AVX2, about three times as much, and wider ones more. So the cost is now stated.
Without vector instructions that network took 30 µs, six times its stated cost. Such a hospital needs four cores to stay within the allowance, once running the model takes it longer than the stall time.
`proving.TestTheLedgerWaitsForAWideNetworkOnACoreWithoutVectorInstructions` shows that on the rules, with that factor, and is marked. Three times the allowance would let any large hospital hold such scores three times as long, and was not built.
