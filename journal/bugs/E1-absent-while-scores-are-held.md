# E1: the consortium's page said that scores went on while they were held

**Status:** fixed

**Found by:** an independent test of the web pages.

It explained an absent hospital as one that scores no longer wait for, and called the others "not left out". Neither follows from absence.
It now says what absence means, and shows the oldest held submission with the reason that `status` gives.

Test: `web.TestTheConsortiumsPageSaysWhyAScoreIsHeld`.
