# L12: a liar filled the logs of votes, and a restart then deadlocked the ledger

**Status:** fixed in pass 1

**Found by:** the review of commit ba3a578 that began the correctness passes.

## How it showed

A liar sent 128 MiB at one height. The members that it had filled restarted in round 0, where they could not sign.

## Cause

CometBFT logs whatever a peer sends, before it looks at it. The log had one bound for everything, and past it dropped the member's own votes too.

## Fix

Only what consensus takes in is logged: a vote that it has counted, the round's proposal, and each part once. So the log grows only as rounds go by,
which takes a quorum, and it drops nothing.

## Tests

`TestMembersWhoseLogsALiarFilledGoOnAfterARestart` failed without the fix. `TestOnlyWhatConsensusTakesInIsLogged` is new.

Tests that changed: the first sends 140 MiB, and not 130. A member now holds back 40 early messages, so 130 no longer filled the log, and the test passed without the fix.

## Cost

Each part of a block is hashed twice. That was not measured.

## What was tried and failed

A bound for each peer would still drop votes that a filled peer passes on, and a replay could then miss a lock.

## Attempts to break the fix

A hostile reading compared a replay with the live run for each kind of entry: late votes, votes of later rounds, second votes, refused blocks and a member's own parts.
It found no difference that changes a lock. The changed test sends more, with the same limits, so it is as strict. Nothing was run for this.
