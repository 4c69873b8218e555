# W801: a word that was stated for a category settled the gaps too

**Status:** fixed.

**Found by:** an independent test of `023aef61`.

## How it showed
A one-hot model was fitted on a table in which pandas had read `N/A` as a gap, and every gap had then become `unknown`. With `own_categories` of `{"N/A": "unknown"}` or `{"N/A": None}`, its AUROC was 0.657 or 0.656, for 0.685, and nothing was said.

## Cause
The gaps were asked for only if one of the model's words was left over. A word that the team states for a category may have been the gaps' word too.

## Fix
They are asked for wherever the model has a word of its own. An empty statement is still believed.

## Tests
`test_statements.py::test_no_word_for_a_category_settles_the_gaps`.
