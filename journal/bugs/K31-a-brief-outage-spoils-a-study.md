# K31: a brief outage gave a study's only score 1.47 times the noise

**Status:** fixed.

**Found by:** a review of the journal.

This is the same fault as [S1000](S1000-noise-for-five-over-ten.md), whose file has the cause, the fix and the tests.
