# F653: a sound model with many codes of its own is still refused by chance

**Status:** fixed

**Found by:** running the test of [F423](F423-a-sound-model-is-refused-by-chance.md) on more samples.

## How it showed
A model that lacks 20 rare codes, and has 50 others of its own, was refused on 7 of 100 samples of 200, and on none of 40 samples of 1,000.

## Cause
A gain need only pass its own standard error, which two records of one code can do.

## Attempts
To ask for two standard errors refused none of those samples. But the check as it is stops a model with 40 misspelt codes on only 18 of 40 samples of 200, and a higher bar can only lower that. A refusal was preferred to a wrong score.

## Fix
No sample judges a model's own words. Its team states them: see [the decision](../2027-01-10-a-team-states-what-its-model-means.md).

## Tests
`test_other_categories_are_asked_about_only_if_the_model_lacks_one`.
