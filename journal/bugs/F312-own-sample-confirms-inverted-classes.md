# F312: a team's own sample confirmed inverted classes

**Status:** fixed

**Found by:** an independent test of models and records.

## How it showed
With the classes 1 and 0, and the training table as `sample=`, an AUROC of 0.089 was published for 0.911.

## Cause
The sample's numbers were read as names, just as the model's were.

## Fix
Where a number could be a name or a place, only the challenge's sample can show which.

## Cost
If that has no true labels, the model must be fitted on the names as text.

## Tests
`test_numbers_that_could_be_names_or_places_are_held_against_the_sample`. It has not been run without the fix.
