# E7: a score's notices stayed until a reload

**Status:** fixed

**Found by:** an independent test of the web pages.

A score never changes, so its page did not follow the ledger, though its notices change. It now does while it has one that will, and leaves the checker's verdict alone.
A page that the visitor goes back to asks at once, which no test covers.

Test: `web.TestAScoresPageDropsItsNoticeAndKeepsItsVerdict`.
