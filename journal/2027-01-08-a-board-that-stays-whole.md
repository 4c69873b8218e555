# A board that stays whole while a hospital is away

## The problem

In a rush on 23 machines in which one hospital never came back, 2,122 of 2,379 scores ended ranked apart. A second score waited for every hospital, and a board put its widest
cohort first. So the board froze when the hospital left. Revoking it did not help: earlier scores were wider than later ones, and were never made again.

## Options

None but the last was built. The counts are arithmetic, for 300 teams, 5,000 submissions, and the default budget's 9,000 spare scores.

| option | second scores for an absence and a return | why not |
| --- | --- | --- |
| Put the cohort with the most teams first | none more | Teams that submitted only before the absence, or only during it, have no rank. |
| Sum the stored reports again without the absent cell | no work for hospitals | Two sums would share most of their noise, which the accountant does not cover. It cannot help at the return. |
| Score everything again, both ways | up to 5,000 for each absence | Two absences spend the spare budget, and the ranking waits for the whole queue. |
| Score each team's latest again | up to 300, and then the narrow ones | A board shows a team's best, and its latest is often an experiment. |
| **Score each team's best again first, and the rest only where that is no narrower** | the same | Chosen. |

**Which is best.** The rules have no floating point, and a second copy of every figure in integers would drift from the first. So members say, and the median of a quorum counts.
It only orders work. Version 1 recorded no merit, so its teams are represented by their latest until they have a new score.

**A third score.** A model can be scored in one outage, again without a hospital that stays away, and again when that returns. So ids form a chain. We feared for the bound of a sampled proof,
but it counts tallies, and not tallies of one submission. With noise it allows for as many second scores as first ones, and the rules now count them. No cohort has a model twice, so no team gets a second draw of its noise.
The chain also mends [S211](bugs/S211-a-later-patch-is-cheaper.md) and [S131](bugs/S131-500-teams-hold-second-scores.md), both of which had failed for want of a second id.

**A sweep, and no list.** Nothing lists a panel's submissions. Reading 64 tallies a block needs no new index, and works on what version 1 left.

**Five stall times.** A wrong guess costs one score for each team, and nothing at the return, since the wide scores are still there.

## What failed

- We first let one second score wait for a stalled hospital that is gone, so that it has something to return by. It claimed that one, and never returned. Four now wait, and one that is claimed makes room.
- On paper, replacing narrow scores as their wide ones come leaves both groups short of teams for a while. So nothing is taken out of the group that goes first.

## What was seen

On the rules, with 24 teams, 20 unequal hospitals, a member that lies about every merit, and two long absences in turn: once each absence had lasted, and after each return, the first group had every team's best.
After every single score in between, it had at least 95% of the teams. The rush on many machines was not repeated.

## Limits

- For the first five stall times, and for as long as a rush leaves no room for second scores, teams that have only narrow scores are in another group.
- A hospital that stays present, and claims every model, is never gone.
- Narrow first scores draw on the spare budget too. On a small panel with a tight budget they can use it up, and the board is then mended only at the close.
- [S10](bugs/S10-waits-for-ever.md) stays open. To score a final again over a narrower cohort would change a published ranking, and a final's budget has nothing to spare.
