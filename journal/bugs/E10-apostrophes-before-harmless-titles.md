# E10: a board's CSV put apostrophes before harmless titles

**Status:** fixed

**Found by:** an independent test of the web pages.

Anything but a letter or a digit got one. Brackets, `#` and other marks that begin no formula no longer do.
One stays before `-0.5` after a semicolon, where many spreadsheets begin a cell. A team called `007` stays bare: no spreadsheet runs it, and an apostrophe would rename it for every other reader.

**Upgrade:** in a board's CSV, a title such as `[baseline] xgb` no longer has an apostrophe before it.

Test: `board.TestATitleThatNoSpreadsheetRunsIsLeftAsItIs`.
