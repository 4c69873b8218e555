# A second reading of pairs, withdrawals, moot checks and coded training

These were reviewed independently, for wrong results, lost data, leaks and halts.

| what | how | result |
| --- | --- | --- |
| A pair on the board and in the ledger | tests | [P660](bugs/P660-a-pair-upsets-the-board.md), [P661](bugs/P661-a-pair-is-its-teams-best.md), [P663](bugs/P663-cuts-moved-by-a-pair.md). Each is older code that took a pair for one model |
| Its budget, the final, its difference and interval | read, and the noise's term derived again | sound |
| A withdrawal's recall, with early starts and workers | read | sound. Only the node delivers, and a cancelled task can queue nothing. Noise follows from the remaining counts, so a second report on a tally draws afresh |
| Checks that a seal has made moot | read, and one test | [P662](bugs/P662-doubt-outlives-a-moot-check.md), which cost only time. No path vouches on a row proof alone, or sums without one. A recovery asks again only unsealed tallies, and a new attempt gets a new state |
| Coded training: sensitivity, withdrawal, export, version 1 | read | sound. Clipping follows the coding, and a job that is not coded has the same graph as before |
| Its time slot | 4 to 400 features, half of the values gaps at random, best of five in processor time | at most 0.73 of `Work`, against 0.72 without gaps |
| A study with withdrawals and a shortlisted final, while the members go from 4 to 7 to 4 | `e2e.TestAStudysShortlistedFinalOutlastsWithdrawalsAndChangesOfSize` | each count is the clear one with its noise |
| A job across the same changes | `e2e.TestAJobOutlastsChangesOfSize` | the weights are those of the clear |
| 20 million records against the limit of decryption | arithmetic | a study's counts reach 2.0e10 of 6.9e10. Enrolment refuses a panel whose sums, adjustments and noise would pass it |

A job's id covers `coded`. So a job file of version 1 on a challenge with categories no longer names its old job, even with `method = "plain"`, and such a challenge takes no job from today's client until the rules have switched.

Not tried: a study of masks with a withdrawal on real nodes, a change of size while another's resharing is under way, and any run of 20 million records.

## Forks, arenas, admission and growth

| what | how | result |
| --- | --- | --- |
| A folder that has served nothing follows a fork | read, and a test on real nodes | [P800](bugs/P800-spent-records-from-a-lost-disk.md). Also, an old snapshot of such a folder is now trusted even once `seen` is deleted, unless `original` is too: see [P80](bugs/P80-snapshots.md) |
| The arena | read, and random requests on four threads | [P803](bugs/P803-the-end-of-a-block-is-not-wiped.md). No blocks overlapped, and kept ones stayed whole. The runtime imports no allocator that the arena lacks |
| A sandbox that reads a table's integers | read | sound. One function decides both whether the file has truths and whether a sandbox gets it, and values are converted as before |
| Admission in a child | read, and forged summaries | [P801](bugs/P801-a-summary-sets-its-own-limits.md) |
| The refusal of growth | read, and one test | [P802](bugs/P802-growth-between-two-rounds.md). By reading, several steps or a challenge that has yet to open do not get round it |
| The simulation's excuse for a split board | its seed again, judged by `cohort.Exposed` | It matches what the rule does, but not all that would be safe |

With a revoked hospital in each cell, and no patch that covers them, the rule finds no cohort, and does not search for a patch. The panel then gets no score until a new cell forms.
Yet with three cells of three and K = 3, the sum over the other six exposes nobody. In seed 194023637625, where K = 6, the sum over all who remain would expose the five revoked,
but many smaller ones pass `Exposed`, which does not judge shares of records. To search for a patch there would change the rules, and was not tried.
