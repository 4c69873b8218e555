# L2: one block in two encodings crashed the members that got the odd one

**Status:** fixed in pass 1

**Found by:** the review of commit ba3a578 that began the correctness passes.

## How it showed

A proposer sent one member its block with an unknown field. That member panicked when the others decided the plain one, and again after restarts.

## Cause

CometBFT takes two blocks with one hash to have the same bytes. The hash leaves out the encoding, and the height, round and block of the last commit.

## Fix

A screen sees each peer's message just before consensus and its log do (`consensus/screen.go`). It withholds the last part of a block unless that
block is valid, has no evidence and at most one transaction, and encodes again to the same parts.

## Tests

`TestOneBlockInTwoEncodingsStopsNoMember` failed without the fix. `TestAProposedBlockPassesOnlyIfItsHashFixesItsBytes` tests the new check.

## Cost

Each member decodes, encodes and hashes each block once more, and checks its last commit and its proposal's signature once more. That was not measured.
An invalid block now costs the timeout for a proposal, as a silent proposer does.

## What was tried and failed

A hook on one of CometBFT's log lines worked, but came after the message was logged. Go can replace only a whole module, so a patch would have meant
carrying megabytes of CometBFT. The screen uses the log of votes, which was ours already.

## Attempts to break the fix

A hostile reading tried a part under another's index, to have a sound block refused, and each field of the last commit that the block's hash leaves out.
It found nothing. Nothing was run for this.
