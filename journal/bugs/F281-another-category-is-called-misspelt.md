# F281: a model that knows another category is refused as misspelt

**Status:** open. Python refuses, as misspelt, a model that lacks one of a challenge's categories and knows another. Fit it on the challenge's categories.

**Found by:** an independent attempt to break the fix of F92.

## How it showed
A model lacked one rare category of the challenge's, and knew an unrelated one. Version 2 warned, and scored it rightly.

## Cause
F92's fix takes any unseen category beside any stranger for a misspelling.

## Fix
None has been tried. That fix stays, since a wrong score is worse than a refusal.

## Tests
`test_a_model_that_knows_another_category_is_not_called_misspelt` is marked.
