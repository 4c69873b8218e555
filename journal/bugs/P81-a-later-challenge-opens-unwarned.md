# P81: a later challenge could open unwarned, and then wait for ever

**Status:** fixed in pass 2

**Found by:** not recorded.

## How it showed
In the case of [P51](P51-a-later-challenge-takes-the-last-split.md), `challenge open` said nothing, and no score could come until K new hospitals had enrolled. Where a specialist could not be split off the
first challenge's cell, it said only that this hospital would be left out. Opening cannot be undone.

## Cause
The commands judged the panel as if it shared no history.

## Fix
Until a later challenge opens, the answer about it also proves the shared history and the other panels' subgroups. The commands run the rule's own steps on that, for the test panel and the final.
They name the hospitals that would be left out, and if no cohort would be left, `challenge open` needs `--early`. No rule of the ledger has changed.

## Tests
`e2e.AnOrganiserLearnsBeforeTheOpeningThatALaterChallengeWouldWait`, seen to fail without the fix. `ledger.WhatALaterChallengeWillCoverIsKnownBeforeItOpens` holds the forecast against the opening.

## Cost
That answer is larger, by one panel for each challenge with subgroups on the same records.

## What was tried and failed
Nothing.

## Attempts to break the fix
Only by reading, beside its two tests. The forecast changes no rule, a wrong one can be overruled with `--early`, and the larger answer is bounded by the 32 later challenges that one set of records can have.
