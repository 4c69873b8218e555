# W94: LightGBM behind the default imputer and a scaler was refused

**Status:** fixed in pass 1

**Found by:** a trial as a new user.

## How it showed
`make_pipeline(SimpleImputer(), StandardScaler(), LGBMClassifier())` predicted otherwise as ONNX for 9% and 28% of two real tables, and was told to try plainer settings.

## Cause
LightGBM splits at ±1e-35. A gap that is filled with the mean is scaled to about 1e-17, of either sign, and to 0 in the file. The conversion always sent it left.

## Fix
For a threshold at an imputer's value, the conversion asks the library's own steps what they make of a gap, as it did for a value on the scale.

## Tests
`test_an_ordinary_pipeline_is_not_refused`, which was seen to fail without the fix. Four scalers, two imputers and four kinds of boosting then passed `check` on both tables.

## Cost
None.

## What was tried and failed
Nothing.

## Attempts to break the fix
LightGBM was run on a real table behind four imputers and three scalers, and four kinds of trees behind indicators, and behind a scaler that comes before the imputer. All were within their limits.
