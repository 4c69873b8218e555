# K5: a model that could not tell one input's padding was sent

**Status:** fixed

**Found by:** a review of eased promises.

## How it showed
A model that took `vitals`, `note` and `note_valid` passed, and read the padding of `vitals` as values.

## Cause
Any one validity was taken for all arrays, though nothing makes two arrays share their sides.

## Fix
`prepare.Convert` refuses a model unless each padded array that it takes comes with its own. Promise 700 has its first words again.
From version 3 of the rules, members refuse it too, unless it is saved already. Hospitals admit as before, so what version 2 saved is still scored.

## Cost
A model on arrays that do share their sides must take a validity for each.

**Upgrade:** a model must take `NAME_valid` for each padded array that it takes.

## Tests
`prepare.TestEachPaddedArrayNeedsItsOwnValidity` tries all 15 sets of inputs. It has not been run without the members' check.
So was `tallies.TestAModelThatCannotSeeOneInputsPaddingIsRefusedFromVersion3`.
