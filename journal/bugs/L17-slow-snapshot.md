# L17: one liar made a return from a lost disk 80 times slower

**Status:** fixed in pass 1

**Found by:** the review of commit ba3a578 that began the correctness passes.

## How it showed
A source that sent a true part of a snapshot every 9 s kept a member from voting for as long as it had parts.

## Cause
A source had 10 s for each part, and no other was asked meanwhile.

## Fix
A source has 10 s for the whole. That doubles once f+1 sources have needed more, since one of those is honest. Blocks are also fetched from
the newest roster, and not from the one that was known at the start.

## Tests
`TestOneMemberCannotHoldASnapshotUp`. It was seen to fail without the fix, once it was changed as follows.

Tests that changed: its ledger also holds a sample of 4 MiB. Parts had grown to 1 MiB, so the old one was sent in two, and the test passed by luck.
Its set-up also writes that sample to the file from which the lab now publishes it.

## Cost
A snapshot that takes an honest source over 10 s is begun f+1 times for each doubling. Not measured.

## What was tried and failed
Nothing.

## Attempts to break the fix
A hostile reading, with no run, found that one liar can double the time for a certified snapshot by itself. That happens only in a round in which no honest member gives a
snapshot, and the honest ones are asked again after each.
