# F281: a model that knows another category is refused as misspelt

**Status:** fixed

**Found by:** an independent attempt to break the fix of F92.

## How it showed
A model lacked one rare category of the challenge's, and knew an unrelated one. Version 2 warned, and scored it rightly.

## Cause
F92's fix takes any unseen category beside any stranger for a misspelling.

## Fix
A word is called misspelt at once only if it differs in case and separators. Any other is judged by the samples, as in [F282](F282-an-encoder-loses-its-word-for-a-gap.md), so a model that lacks a rare category passes.
The marked test had renamed a category of a third of the records, which does lower the score, and is still refused. Its successor has both cases.

## Cost
None.

## Tests
`test_a_model_that_knows_another_category_is_refused_only_if_that_matters` was seen to fail without the fix.
