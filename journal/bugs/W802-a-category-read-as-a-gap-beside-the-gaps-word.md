# W802: a category that was read as a gap hid the gaps' own word

**Status:** fixed.

**Found by:** an independent test of the fix of [W801](W801-a-categorys-word-settled-the-gaps.md).

## How it showed
A team's file had `unknown` for a gap, and pandas read its category `N/A` as NaN. With `own_categories` of `{"N/A": None}`, a one-hot model's AUROC was 0.685 for 0.689, and nothing was said. Adding `None: "unknown"` did no better.

## Cause
The model knew NaN, so its gaps were taken to be settled. No statement can give it NaN for a category and a word for the gaps.

## Fix
If a category is stated as a gap and a word of the model's is left over, the model is refused, unless the team states that gaps stayed gaps.

## Tests
`test_statements.py::test_a_category_that_was_read_as_a_gap_is_not_given_the_gaps_word`.
