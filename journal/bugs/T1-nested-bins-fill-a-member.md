# T1: nested bins took a member to three times its bound on memory

**Status:** fixed

**Found by:** an independent test of limits.

Four submissions of 19 MB, with bins nested a million deep beside 12 MB of cuts, took a member to 3,400 MiB before they were refused.
The screen that every message passes assumed that none can hold itself, which `Bins` has done since version 2. Each byte of cuts also takes eight once parsed.

That screen now refuses more than 32 levels, and a `Submission` or `Bins` of over 256 KiB, wherever it is. So it covers relays and members' answers too.
No ledger can hold either: an entry has 256 KiB, and the rules allow one level of bins within bins. So it needs no switch, and costs nothing.

Test: `wire.TestBinsAreShallowAndShortInEveryMessage`.
