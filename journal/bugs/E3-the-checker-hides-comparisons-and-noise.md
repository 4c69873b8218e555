# E3: the browser's checker showed no comparison, and no noise

**Status:** fixed

**Found by:** an independent test of the web pages.

It listed only a single model's figures. It now names a comparison and gives its differences, and gives σ and ε, the share of the records that is covered, and the subgroups.

Test: `web.TestAComparisonAndItsNoiseAreNamedWhereverTheyAreShown`.
