# E6: a challenge's rules gave 20 submissions a day where it allowed three in all

**Status:** fixed

**Found by:** an independent test of the web pages.

The page knew only the daily quota, and invited newcomers when every place was taken. It now reads both limits from the terms of the noise.

Test: `web.TestRulesAndRanksSayWhatTheyCount`.
