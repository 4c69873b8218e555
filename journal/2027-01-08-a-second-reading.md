# A second reading of pairs, withdrawals, moot checks and coded training

These were read by someone who had not written them, for wrong results, lost data, leaks and halts.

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
