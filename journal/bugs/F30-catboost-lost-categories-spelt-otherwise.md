# F30: a CatBoost model lost categories that it spelt otherwise

**Status:** fixed

**Found by:** an independent test of the clients.

## How it showed
With `Female` for `female`, an AUROC of 0.687 was published for 0.940.

## Cause
CatBoost keeps only hashes of words, and only the challenge's spelling was tried. The check gave the library the same words, so both sides agreed.

## Fix
Other cases, and pandas' readings, are looked for among the model's hashes. If a category is not found while some hash is unexplained, the model is refused.

## Cost
A model is also refused if it both lacks one of the challenge's categories and has one of its own.

## Tests
`test_catboost_keeps_categories_that_are_spelt_otherwise_or_is_refused` was seen to fail without the fix. Like CatBoost's other tests, it runs in `make test-pytorch`.
