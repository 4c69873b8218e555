# W17: a hospital in no cohort thinned an exact proof to a sample of 16

**Status:** fixed in pass 1

**Found by:** the review of commit ba3a578 that began the correctness passes.

## How it showed
A lone latecomer enrolled 2^22 made-up records. Every later score on ten other hospitals was proved on 16 of their 8,000.

## Cause
Strides followed from every seat, in a cell or not, revoked or not.

## Fix
They follow from the widest cohort that the panel can make. A finalist's are 1, and a seat that needs longer ones [has its own](S7-proofs-that-fit-no-report.md).

## Tests
`AHospitalThatIsInNoCohortDoesNotThinTheSample`, seen to fail first.

## Cost
A hospital that is in a cell and stays away still thins the others' sample by its share of the records, until it is revoked.

## What was tried and failed
Nothing.

## Attempts to break the fix
A hostile reading tried hospitals that are too large, that withhold an approval, that are revoked, and that stay out of a challenge on shared records. None is in the widest cohort, so none thins the sample. Nothing was run.
