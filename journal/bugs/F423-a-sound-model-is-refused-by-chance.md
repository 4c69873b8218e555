# F423: a sound model with codes of its own was refused by chance, or took minutes

**Status:** fixed

**Found by:** an independent attempt to break the fixes of conversions.

## How it showed
One was refused on one of three samples of 200. With 20 codes lacking and 50 others, `submit` took 70 s where version 2 took 4.

## Cause
The whole sample was predicted twice for each pair of a word and a category, and the best pair was judged on the records that had chosen it.

## Fix
Each word takes one prediction, of just the records concerned. Each record is given the word that fits the others of its category best, and the gain must also pass its own standard error.

## Cost
None.

## Tests
`test_many_other_codes_cost_one_prediction_each_and_no_refusal_by_chance` was seen to fail without the fix, by its count of predictions.
