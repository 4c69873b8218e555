# P111: a member that started beside a liar and a late peer denied a restore until its next start

**Status:** fixed in pass 2

**Found by:** an attempt to break the fix of P100.

The fix below is gone. Since pass 3 a restore is on [the ledger](../2027-01-05-restores.md), and that entry says what became of the tests.

## How it showed
It was the first half of [P101](P101-a-member-misses-a-restore.md). A member lost its disk, a liar denied a restore, one peer told of it, and the other was out of reach. The member then told hospitals and peers that there had been none.
Once a second member had done so, a hospital with no memory would spend a forgotten budget again. That breaks D13.

## Cause
A member judged once, at its start, by the peers that answered within about 3 s.

## Fix
If some peers tell of a restore that it lacks, and those that it has not heard could make them f+1, the member is unsure. It serves the ledger, asks its peers every few seconds, and refuses only the hospitals' question about restores.
Its folder, if new or a copy, is not stamped meanwhile, so its peers and its own next start know that its denial is worth nothing. No message and no file has changed.
If there is nobody left to wait for, and at most f members on their own folders deny the restore, it notes one of its own.

## Tests
`e2e.TestAMemberLearnsOfARestoreFromAPeerThatComesLate`, on real nodes and through a restart, and `recovery.TestAMemberDeniesNoRestoreThatItsLatePeersCouldShow`. Both were seen to fail without the fix.
The second also requires an answer with f members dead, with one liar, and with both among 7 and 12.

## Tests that changed
The marked test of P101 had this case as its half "hide". The case moved to the new test, which also runs the member's loop that asks on. The marked test has in its place the case that is left, and keeps its half "invent".

## Cost
While honest members agree, dead members alone leave nobody unsure, and nor do liars and dead ones that are at most f together. Beyond that, a hospital with no memory waits until another member is up or has been replaced.
With no restore known, it had no quorum of denials then anyway, so it waited before too. Hospitals on their own folders never ask.

## What was tried and failed
Two rules were worked through, and not built. To stay unsure until a quorum denies the restore would stop those hospitals for good after one lost disk with f members dead.
To doubt whenever a peer names a greater height would do the same after every restore, since honest members note one at different heights.

## Attempts to break the fix
**Four succeeded:** [P120](P120-a-running-member-never-learns.md), [P121](P121-a-second-restore-of-the-same-challenges.md), [P122](P122-a-slow-peer-is-never-heard.md) and [P123](P123-a-slow-member-notes-later-challenges.md).
With their fixes, on 12 real members of which three were dead, a hospital with no folder got the right answer after one more lost disk, and again after a restore and three restarts. So it did on four, after a restore and a replacement.

The marked test was compared with its earlier text. Its half "invent" has the same answers and requires the same. The case that moved now also requires the challenges, the file and the stamp, and is not marked. So it is as strict.

By reading, a round has one goroutine for each peer, all end with it or with the member, one answer is kept for each peer, and only one file is written.
A fifth succeeded later: [P136](P136-a-witness-takes-its-word-back.md).
