# E12: `model predict` gave empty lines for masks, and HD95's interval passed its cap

**Status:** fixed

**Found by:** an independent test of the web pages.

A mask has no column in that table. Where there are only masks, the command now says so, and names `model check`.

The interval was symmetric. From version 3 of the figures it ends at the cap, or at the figure if noise has put that higher. Published scores keep theirs.

Tests: `trial.TestMasksAloneGiveAReasonAndNoEmptyLines`, `score.TestTheIntervalOfHD95EndsAtItsCap`.
