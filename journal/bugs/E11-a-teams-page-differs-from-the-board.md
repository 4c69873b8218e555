# E11: a team's page misread a comparison, and hid what ranks a noisy score

**Status:** fixed

**Found by:** an independent test of the web pages.

It showed the ranking figure alone, which a comparison lacks. A team's page and a score's now say why a score has no rank, or what it is ranked as, from the same source as the board.
A reason that depends on the other scores is still only on the board.

Tests: `web.TestAComparisonAndItsNoiseAreNamedWhereverTheyAreShown`, `web.TestRulesAndRanksSayWhatTheyCount`.
