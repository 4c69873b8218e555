# F100: the winner of a closed challenge with no final can change

**Status:** open. If a hospital stays away or five join while a closed challenge still has second scores to make, its board moves to the new cohort, where another team may lead; a final is not affected.

**Found by:** a lead from an independent reading of the ledger's rules, and then a test on the rules alone.

## How it showed
After the close, one hospital was switched off while a second score was pending. Every team's best was scored again without it, and that group went first. Five latecomers did the same.
Each team is still ranked by its best, on the same patients as the others.

## Cause
A board follows its standing cohort for ever.

## What was tried and failed
Once a closed challenge had every team's best over one cohort, we stopped those from following. A mixed world then left a team's last model, which was its best, ranked apart. With that mended,
scores that had left a hospital out were still widened, as promise 114 demands. They made a group that had every team and not every best, and the wrong team won ([F80](F80-a-return-after-the-close.md)). That is worse, so the fix was undone.

Another try should leave the scoring alone, and have the ledger name the cohort whose group stays first.

## Tests
`ledger.TestTheBoardOfAChallengeThatIsOverFollowsNoHospitalThatLeavesOrJoins` is marked.
