# R23: one team could stop every team's submissions until midnight

**Status:** fixed in pass 1

**Found by:** a hostile reading of the fix of R1.

## How it showed
A hostile reading of R1's fix found it. A team sends each member submissions that its peers will not vouch for, such as ones that expire just
after it takes them. None is saved, so none uses quota. At 40 in 20 s, every honest member has brought in its 4,096 within 35 minutes.
In a test of the rules, another team then had none of 20 submissions saved.

## Cause
The allowance was the member's alone, though a team decides what an honest member brings in.

## Fix
A member that has used its 4,096 may still bring in a team's offers until 40 of that team's have stayed alone that day. A lying member
so gains 40 offers a day for each team whose key it has.

## Tests
`ledger.TestOneTeamCannotUseUpTheMembersOffersForTheOthers`, which failed without the fix. `TestOneMemberCannotBringInOffersForEver` is unchanged.
The timing of the expiry was not tried against running members.

## Cost
A small record for a member and a team, while the member has such an offer of that team's.

## What was tried and failed
A cap on each team's part of the 4,096 would not do, since an organiser can invite any number of teams.

## Attempts to break the fix
By reading only. Nobody but a team can use up its own 40: a saved or refused submission that a liar sends again gets no vouch. A slow pull of a large model can use them up
at one member, but each member that has pulled the model then brings the offer in itself. Liars cannot win an offer back, which takes f+1 vouches. Nothing was found.
