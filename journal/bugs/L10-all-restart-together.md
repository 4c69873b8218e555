# L10: after a power cut and one lost disk, an honest member signed twice

**Status:** fixed in pass 1

**Found by:** the review of commit ba3a578 that began the correctness passes.

## How it showed

All members stopped in the middle of a round, and one came back on an empty disk. It voted against its past, and went on record as a liar.

## Cause

A peer that was starting too answered that it held no vote from that member, though its log had one.

## Fix

A member reads its log of votes once, before it answers anyone, and recalls those votes as it does the ones that it hears later.

A vote that a peer heard after its own last one is not on that peer's disk. The peer has then forgotten it too, so nothing that it does rests on it.

## Tests

`TestAMemberThatLostItsDiskSignsNothingTwiceWhenAllRestart` failed without the fix.

Tests that changed: it also posts an entry at the member that is to vote first, since a client now needs a quorum before it posts.

## Cost

The log of one height is read once more at each start.

## What was tried and failed

Nothing.

## Attempts to break the fix

A hostile reading found nothing more. The changed test only posts one more entry, and is as strict.
