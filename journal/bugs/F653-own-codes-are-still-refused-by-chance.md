# F653: a sound model with many codes of its own is still refused by chance

**Status:** open

**Found by:** running the test of [F423](F423-a-sound-model-is-refused-by-chance.md) on more samples.

## How it showed
A model that lacks 20 rare codes, and has 50 others of its own, was refused on 7 of 100 samples of 200, and on none of 40 samples of 1,000.

## Cause
A gain need only pass its own standard error, which two records of one code can do.

## Attempts
To ask for two standard errors refused none of those samples. But the check as it is stops a model with 40 misspelt codes on only 18 of 40 samples of 200, and a higher bar can only lower that. A refusal was preferred to a wrong score.

## Tests
`test_a_sound_model_is_not_refused_for_a_few_records_of_one_code` is marked.
