# L19: some double votes, checkpoints and false reports never went on record

**Status:** fixed in pass 1

**Found by:** the review of commit ba3a578 that began the correctness passes.

## How it showed

Votes signed with a point of small order in R counted in consensus, and the ledger refused them as evidence. A hostile reading found the rest.

## Cause

Consensus checks Ed25519 with the cofactor, and the ledger did without. A member paired each checkpoint with the first at that height, even if that had
a bad signature, and passed pairs through a queue that one liar could fill. An accusation was given up if the ledger was down for a minute.

## Fix

The ledger checks votes by ZIP-215. An unsigned first checkpoint gives way to the next, and each liar's pair has a place of its own, where it stays.
A false report and a second commitment are posted until a block holds them.

## Tests

`TestAnyDoubleVoteThatConsensusCountsGoesOnRecord` and `TestTwoCheckpointsAreCaughtBehindAnUnsignedOne` failed without the fix.
`TestAnAccusationOutlastsAnOutage` tests the new way to post.

## Cost

The rules accept more signatures as evidence. A false report takes an entry of its own.

## What was tried and failed

Nothing.

## Attempts to break the fix

A hostile reading looked for a pair of votes that consensus reports and the ledger refuses, which would take a liar's one place. It found none. Checkpoints and accusations were not attacked.
