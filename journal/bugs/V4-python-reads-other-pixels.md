# V4: Python and a node read different pixels from one PNG file

**Status:** fixed.

**Found by:** an independent review of the design.

This is the same fault as [U4](U4-python-read-other-pixels.md), whose file has the cause, the fix and the tests.
