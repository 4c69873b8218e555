# W106: a category that XGBoost never saw was taken for a gap, and XGBoost may answer otherwise

**Status:** fixed in pass 1

**Found by:** a trial as a new user.

## How it showed
In [a trial as a new user](../2027-01-05-new-user.md), a published AUROC was 0.003 from XGBoost's own, with no refusal.

## Cause
Given such a category in a column's dtype, XGBoost 3.2 answers as for the next name that it knows in sorted order, and fails if there is none. Cast to the dtype that it was fitted on,
the category is a gap. The conversion, and its check, assumed the second.

## Fix
If over 0.5% of the sample has such a category, the model is refused, and the team is told to fit it with a dtype of all the challenge's categories. Otherwise its table does not bear on the
question, and the category is taken for a gap, as the reference now says. A name outside ASCII is exempt, since XGBoost takes it only as a gap.

## Tests
`test_xgboost_is_not_scored_on_a_guess_at_a_category_that_it_never_saw`, which was seen to fail without the fix. The trial's own case was not kept, and so was not run again.

## Cost
Such a model must be fitted again, or sent with `force=True`.

## What was tried and failed
Nothing. Following XGBoost's next name was not tried, since that is a slip of its own, and no team means it.

## Attempts to break the fix
By reading only. The refusal reaches only XGBoost with categories of its own, and goes by the same lookup as the conversion. Nothing was found.
