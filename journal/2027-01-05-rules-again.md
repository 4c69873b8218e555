# The ledger's rules, read again

A second hostile reading of the rules looked at the places where two features meet: wider noise, revocation, finals, subgroups, training, quota and resharing.
It found [S81](bugs/S81-a-retired-liar-still-counted.md). The rules also changed for [S57](bugs/S57-failing-proved-model.md), [S65](bugs/S65-one-member-starts-a-job.md)
and [S80](bugs/S80-a-panel-too-wide-to-verify.md), so the golden ledger was made again.

## Fresh seeds, after those changes

Both drivers now draw one seed and count on from it, and say where they began, so that a run can be recorded. Each run below was made once.

| run | seeds | outcome |
| --- | --- | --- |
| `mixed`, 3,000 worlds | 752997752605 to 752997755604 | held |
| `make test-simulation SCHEDULES=400`, on each of 8 kinds of schedule | 1321914855557674410 and the 399 after it | held |
| the simulation alone, 700 of each kind | 685545960189735993 and the 699 after it | held |

The target's default of 10,000 of each kind was not run, since it takes over an hour on three cores.

Those worlds sealed 133,554 first scores, 17,241 second ones, 10,932 finalists and 17,968 rounds, and had 1,908 handovers. In 2,415 seals the noise had been widened.
What was left waiting is what the driver excuses: 3,527 tallies on panels with fewer than K hospitals, 2,234 that revocations left without a safe cohort,
67 queues of second scores with no budget to spare, and 13 finalists of [S10](bugs/S10-waits-for-ever.md).

## What the drivers do not draw together

`mixed` has no subgroups and no shared records. A trial copy with both ran 650 worlds, from 341053624696 (250) and 701207881209 (400), and was not kept.
Nothing panicked, and no audit failed. In the second run, once it knew that shared records share a budget, two things still broke the driver's expectations:

- A later final on the same records left out healthy hospitals, as the rule against subtraction can make it.
- A later challenge had no cohort, and its status said truly that it waited for more of the first one's hospitals.

Those worlds were not checked one by one against the rule. The copy also excused every tally that waited on such a panel, so it shows little about waiting.

## Fresh worlds at the end of pass 2

`TestEveryFeatureTogether` played 2,500 more worlds, in runs of 500, each made once. Three busy cores left no time for 3,000.

| seeds | rules | outcome |
| --- | --- | --- |
| 322996856730 to 322996857229 | with [S90](bugs/S90-a-hospital-blamed-the-model.md) and [S91](bugs/S91-a-job-waits-for-ever.md) | held |
| 104097407080 to 104097407579 | with [S100](bugs/S100-one-proposer-stops-a-job.md) too | held |
| 700660424985 to 700660425484 | with S100 | held |
| 1028776213731 to 1028776214230 | with S100 | held |
| 563409215853 to 563409216352 | with S100 | held |

S100 matters only to a job that has waited for five minutes. Later changes to bins and metrics were not in these runs.
In the first 2,000, the driver excused 1,748 tallies on panels with fewer than K hospitals, 1,847 that revocations left without a safe cohort,
71 queues of second scores with no budget to spare, and 4 finalists of [S10](bugs/S10-waits-for-ever.md).

## A third reading

It asked what claims of overruns and failures give one hospital, or one team, and found [S110](bugs/S110-one-team-holds-second-scores.md), [S111](bugs/S111-one-hospital-postpones-a-finalist.md),
[S112](bugs/S112-one-model-ends-the-wait-for-overruns.md) and [S113](bugs/S113-a-lag-outlasts-its-queue.md). The golden ledger has none of those cases, and is unchanged.

Each run below was made once, with `TestEveryFeatureTogether` unless it says otherwise.

| seeds | rules | outcome |
| --- | --- | --- |
| 1084727154901 to 1084727155400 | before those fixes | held |
| 473211347094 to 473211347593 | before | one failed, by a fault of the driver: [S114](bugs/S114-the-driver-stopped-too-early.md) |
| 17813455605 to 17813456104 | before | held |
| 981292783933 to 981292784432 | before | held |
| 285344060600 to 285344061099 | with S110 to S113 | held |
| 6484996654 to 6484997153 | with them | held |
| 746178725140 to 746178725639 | with them | held |
| 819666864987 to 819666865486 | with them | held |
| 201503642618 to 201503643117 | with them | held |
| 768927138203 to 768927138702 | with them | held |
| 116727433378 to 116727433527, with a latecomer that refuses every team | with them | held |
| 522189526073 to 522189526222, on shared records with subgroups | with them | held |
| the simulation, 3221413546702912549 and the 199 after it, on each of 8 kinds | with them | held |
| `make test-simulation SCHEDULES=500`, 4513999450857905757 and the 499 after it | with them | four of its five tests held; it was stopped for time in the one on shared records, before the check of receipts |

So 3,000 fresh worlds held on the rules as they are now. With the pinned one that each run adds, they sealed 135,714 first scores, 17,360 second ones, 11,008 finalists and 18,426 rounds.
The driver excused 2,772 tallies on panels with fewer than K hospitals, 2,572 that revocations left without a safe cohort, 96 queues of second scores with no budget to spare,
and 9 finalists of [S10](bugs/S10-waits-for-ever.md). Its hospitals all recover before the end, so it cannot show what a claim that stays open for good does to others.

## A fourth reading

It attacked the fixes of the third, and found [S120](bugs/S120-one-liar-holds-a-slow-model.md), [S121](bugs/S121-two-teams-hold-second-scores.md) and [S122](bugs/S122-the-stuck-decide-a-final.md). The golden ledger is unchanged.

Each run below was made once, on the rules with those three fixes.

| run | seeds | outcome |
| --- | --- | --- |
| `TestEveryFeatureTogether` | 890783959143 to 890783959642 | held |
| the same | 373562417043 to 373562417542 | held |
| with a latecomer that refuses every team | 973360666081 to 973360666180 | held |
| on shared records with subgroups | 11371390912 to 11371391011 | held |
| the simulation, on each of 8 kinds | 3031521593975435185 and the 39 after it | held |
| a receipt changed at every byte, which the third reading had not reached | | every change was refused |

Three earlier runs, from 347375968759, 268981992462 and 508351531731, were stopped before they had any outcome, since the rules or the driver changed again.

**Worlds in which claims stay open.** In a trial copy of the driver, which was not kept, a third of the models overran somewhere, and about half of the unproved ones among those never finished.
It kept the checks of subtraction, the 75%, budgets, replicas and the audit. It failed if fewer than K open claims held a score as an overrun, or if a queue of second scores stopped behind another team's.
The 100 worlds from 371525901417 held, and in 142 of their blocks a panel had over eight second scores. The copy excused every finalist that waited, and every claimed tally that the rule against subtraction left without a cohort.
That rule lets one claim hold a score where one absence would, as among fewer than 2K hospitals. In a first run, of 120 from 393955647800, a slip in the copy itself ended 17 worlds, and the rest held. No snapshot was restored in any of these.

## A fifth reading

It attacked the fixes of the fourth, and found [S130](bugs/S130-open-claims-slow-every-block.md). It also gave the limit of 500 teams its test, as [S131](bugs/S131-500-teams-hold-second-scores.md),
and made the driver's limit on second scores [stricter](bugs/S121-two-teams-hold-second-scores.md#tests). The golden ledger is unchanged. Each run below was made once.

| run | seeds | rules | outcome |
| --- | --- | --- | --- |
| `TestEveryFeatureTogether` | 757357549240 to 757357549739 | before S130 | held |
| the same, with the stricter limit | 5184750280 to 5184750779 | with S130 | held |
| the same | 331365347034 to 331365347533 | with S130 | held |
| the same | 632939474391 to 632939476390 | with S130 | held |
| with open claims and restored members | 995978558676 to 995978558691 | with S130 | held |

Later changes to bins and metrics were not in these runs. The last was a trial copy of the driver, which was not kept. Of its models 40% overran somewhere, and some unproved ones never finished. It kept the checks of K, the 75%, subtraction, budgets and the audit,
and failed if fewer than K claims held a score as an overrun. It excused any other tally with a claim still open, and a team's queue behind its own second score.
With the two pinned worlds, it had only three seals after a wait of over 90 stall times, and 60 blocks with over eight second scores on a panel.

Every 37 blocks it copied the state node by node and record by record, with the checks that a member's restore makes, and ran the following blocks on the copy too.
After 823 such restores, all 30,068 blocks gave the same checkpoint. That is the rules on a restored state, and no real member or database.

## A sixth reading, in pass 3

It attacked the shorter queue of [R101](bugs/R101-a-long-queue-outside-the-budget.md) and its two repairs, and found [S160](bugs/S160-one-open-claim-fills-a-wide-queue.md), which changes no rule.
It also tried a reserve for [S131](bugs/S131-500-teams-hold-second-scores.md), which only moved the number. Each run below was made once, with `TestEveryFeatureTogether` at `8de9427d`.

| seeds | outcome |
| --- | --- |
| 568507906054 to 568507907053 | held |
| 304444811930 to 304444812929 | held |
| 617210209052 to 617210210051 | held |

With the two pinned worlds of each run, they sealed 134,115 first scores. The driver excused 2,979 tallies on panels with fewer than K hospitals, 2,646 that revocations left without a safe cohort,
77 queues of second scores with no budget to spare, and 15 finalists of [S10](bugs/S10-waits-for-ever.md). It plays the rules alone, so it has no member's limit on the queue.

With S160's fix, the 63 tests that S1 to S17 name outside `lab` and `mixed` passed, two of them only as expected failures, of S10 and [S16](bugs/S16-large-circuits-wait.md). So did five on real nodes, those of widened noise, S5, S6, S13 and S15.
The outside check's *tight-budget*, *latecomers* and *low-threshold* held with seed 1. A first run of *latecomers* was stopped for time before it had any outcome. The other four seeds were not run again.
