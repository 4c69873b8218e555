# P250: a sampled proof on millions of records can make a slow hospital look stalled

**Status:** open. A hospital with millions of records and too few or too slow cores can look stalled, and so be left out of proved scores or hold them up, unless the challenge has a longer `stall`.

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
None. The hospital can have more cores, or the organiser can set a longer `stall`.

## Tests
`proving.TestTheLedgerWaitsForASampledProofOnMillionsOfRecords` is expected to fail. It takes the slots from the estimate, and measures no time.

## Cost
None.

## What was tried and failed
These were worked through, and not built.
- Shorter slots, as for [P191](P191-padding-stalls-a-slow-hospital.md), would not help. Most of these is real work.
- A refusal at enrolment cannot know the models to come, and a rehearsal on a busy machine would shut out honest hospitals.
- An allowance for every record is a new rule, and one that fits every model needs a new field in each offer. It would also let a hospital that claims many records hold every score for longer.

## Attempts to break the fix
There is none.
