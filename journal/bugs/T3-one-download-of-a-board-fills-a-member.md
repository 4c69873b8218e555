# T3: one download of a board took a member to twice its bound on memory

**Status:** fixed

**Found by:** an independent test of limits.

The JSON of 500 scores with 14 labels and 11 subgroups took a member to 2,300 MiB. The site kept every figure of every score in no pool, made the whole file in memory, and charged for it only then.

The site now keeps only what ranks a score, and its title, in a pool of the member's capacity. A page works out the 50 scores that it shows.
A download works out one score in each of its visitor's turns, and sends it before the next. If it fails, the connection is broken, so that a part cannot pass for the whole.
Its five minutes to send are now for each score, or a long file could never arrive.

It costs time: each download is worked out anew, within the visitors' quarter of a core, and has no `Content-Length`. To keep the file on disk would have let visitors take gigabytes of that for each board.

Tests: `web.TestABoardAndItsDownloadTakeLittleMemoryForEachScore`, `web.TestADownloadIsWholeOrIsSeenToFail`, `board.TestJSONInPiecesIsWhatTheLibraryWrites`.
