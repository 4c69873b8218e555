# W14: with an organiser's threshold, Python refused correct models

**Status:** fixed in pass 1

**Found by:** the review of commit ba3a578 that began the correctness passes.

## How it showed
With `threshold = 0.05`, three of three fitted models were refused, since "the converter does not follow it".

## Cause
The check set the library's classes at 0.5 against counts at the threshold.

## Fix
It compares the file's own predictions, record by record. That came with the new kinds of target, before this pass. W2 adds the risks.

## Tests
`test_a_fitted_model_is_accepted_where_the_organiser_set_a_threshold`. It failed at ba3a578, by the report that found it, and passed at the start of this pass.

## Cost
None.

## What was tried and failed
Nothing.

## Attempts to break the fix
The nine models of the attempt on W11 were all accepted.
