# F21: proved models could not be compared where a final has other bins

**Status:** fixed

**Found by:** an independent test of the clients.

`submit --against` was refused with "an integer model needs a cut for each of the 15 edges, not 7", on the default terms with noise and a close.
Admission also compiled a pair in the final's bins, though a pair brings none and never goes there. It no longer does.

Version 2's members still refuse such a pair, and a team believes a refusal. So until the switch, upgraded members refuse it too, and say why.

**Upgrade:** proved models can be compared in a challenge with `final_bins` once the members have switched to version 3.

Tests: `prepare.TestProvedModelsAreComparedWhateverBinsTheFinalHas`, `tallies.TestAPairThatVersion2RefusesWaitsForTheSwitch`.
