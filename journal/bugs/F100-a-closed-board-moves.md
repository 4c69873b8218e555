# F100: the winner of a challenge that was over could change

**Status:** fixed

**Found by:** a lead from an independent reading of the ledger's rules, and then a test on the rules alone.

## How it showed
After the close, one hospital was switched off while a second score was queued. Every team's best was scored again without it, and that group went first. Five latecomers did the same.

## Cause
A board followed its standing cohort for ever.

## Fix
Under rules 3, once a closed challenge has every team's best over one cohort, a change of cohort only widens the scores that had left a hospital out.

Our first version did not wait for a model that had only a narrow score, and might be its team's best. A mixed world then ended with no cohort that had every team's best.
So while such a model is queued, the board still follows a hospital that stays away: there is no other way to rank it.

## Cost
None.

## Tests
`ledger.TestTheBoardOfAChallengeThatIsOverFollowsNoHospitalThatLeavesOrJoins`.
