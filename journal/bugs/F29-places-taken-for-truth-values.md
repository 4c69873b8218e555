# F29: Python inverted a model that was fitted on the places of the classes TRUE and FALSE

**Status:** fixed

**Found by:** an independent test of the clients.

## How it showed
An AUROC of 0.094 was published for 0.906. The classes 1 and 0 gave the same.

## Cause
The label 1 was taken for the name TRUE, and names are not held against the sample.

## Fix
Numbers that could be either names or places are still read as names, but a labelled sample must confirm that.

## Cost
Without such a sample, the model must be fitted on text or truth values.

## Tests
`test_numbers_that_could_be_names_or_places_are_held_against_the_sample` was seen to fail without the fix.
