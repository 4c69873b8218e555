# W25: one member revived a refused job or draft, or old approvals, long afterwards

**Status:** fixed in pass 1

**Found by:** the review of commit ba3a578 that began the correctness passes.

## How it showed
A job that had been refused started 30 days later, and took 99% of each hospital's budget. A draft that had been refused in the morning took a team's place in the final.

## Cause
A signed entry was good for ever, a submission for its whole day, and an approval until it was withdrawn.

## Fix
Clients sign an expiry, ten minutes ahead, into each submission and each entry that a person asks for. The rules refuse it after that, and members also go by
their own clocks for submissions. A client whose clock is slow uses the ledger's time. An approval lapses after a week. An idle ledger makes a block every
five minutes, since its next block would otherwise bear a time from before the expiry.

Within its ten minutes a request can still be brought back, as it could still be on its way. A clock that is fast lengthens that by as much. The first block after an
outage of the ledger bears the time at which the outage began.

## Tests
`AJobThatWasRefusedCannotBeStartedByOthersWeeksLater` and `ASubmissionThatWasRefusedCannotTakeATeamsPlaceInTheFinal`, both seen to fail first.
New: `OneLiarCannotPassAMotionOnOldApprovals` and `e2e.ClientsSignRequestsThatExpire`.

Tests that changed: `ledgertest` signs an expiry as clients do, the parties in `mixed` do so by their own clock, and the teams in `simulation` sign again once it has passed. `replica.TryKnowsWhatDayItIs` tries one job two days late, so that one is signed with none.

## Cost
New fields in entries, submissions and ballots. 288 more blocks on an idle day. Members have a week to gather a motion's approvals.

## What was tried and failed
Nothing.

## Attempts to break the fix
A hostile reading found that a client whose clock is slow could hang on an idle ledger, which is W58. `consensus.TestAnIdleLedgersTimeGoesOn` now tests the idle ledger's blocks.
A second reading tried a liar's last vouch for an old offer, the replay of a lapsed approval, and requests signed by hospitals. Each meets an expiry.
