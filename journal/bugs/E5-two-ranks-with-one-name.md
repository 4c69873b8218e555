# E5: the page and the terminal gave different ranks under one name

**Status:** fixed

**Found by:** an independent test of the web pages.

The page ranks teams unless it is asked for all scores, and the terminal ranks scores. The page's column now says which it has, and a note says which the terminal has.

Test: `web.TestRulesAndRanksSayWhatTheyCount`.
