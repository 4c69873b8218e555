# The epochs, checked

An independent test, which wrote none of the rules, tried to make the wrong team lead or win, and to expose a hospital. It began on b5b555fb. Everything ran on the ledger's real rules in virtual time, with made-up reports.

## What it found

Each has a test that failed before its fix, but for the closed board's 95%, which was read and then tested with the fix.

| fault | how it was found |
| --- | --- |
| [One hospital kept the leader out of a result](bugs/P2101-a-result-lacks-the-leader.md), once partial scores had taken the fund at the close. | reading where the fund meets debts |
| A closed board could move with 95% of the teams, and have its result there. | reading |
| [One false claim brought a result early,](bugs/P2102-a-claim-brings-a-result-early.md) without a rival's last model. | reading where claims meet the close |
| [A board moved to a base with no team's best,](bugs/P114-a-board-moves-to-an-empty-base.md) at the limit on tries. | reading |
| [Twenty statuses promised a second score,](bugs/P2420-twenty-promises-from-a-small-fund.md) and six never got one. | reading |
| [A best was lost](bugs/P304-a-best-is-lost-during-a-migration.md) while old merits were stated. | the drawn challenges |
| [A wide base had no tolerance](bugs/P61-a-wide-base-with-no-tolerance.md) after an early revocation. | reading |
| [After a migration, new sums showed more of an exposed hospital.](bugs/P1201-a-later-sum-sharpens-two-old-ones.md) | the drawn migrations |

The first tries at the fund's faults passed. The usual terms for tests have so large a budget that a score costs far less than its share, so the fund hardly binds. These have a two-hundredth of it.

## The drawn challenges

There were 300 before the fixes, and 600 after. Each had 8 to 25 hospitals, or about one in four 48 to 61, of log-normal sizes, and two to five teams whose models had a known order.
Steps were drawn from absences, returns, revocations, latecomers, a hospital that withholds one team's reports, recoveries and a close. Terms were drawn from noise, proofs, a floor, a final and a second challenge on the same records.
The 600 also had sealed finals, withdrawn challenges, a quarter with subgroups, and a quarter that began from a stored state of versions 1 to 3. The program was not kept.

The oracle shares no code with the rules. Exact ranks over the rationals look for a combination of under K hospitals, and a linear program in SciPy for one hospital over 75% with any other taken out. It used the true sizes, of subgroups too.

| of the 600 | |
| --- | --- |
| sets of sums that expose a hospital | 0 of 900, with 3,014 different sums |
| results with a tolerance and no final, or that moved; failed audits of those not migrated | 0 |
| a team's best unranked at the end, though the fund had a score | 0 |
| not judged on that, since the fund was spent or the challenge never closes | 86 |
| no result, with nothing left collecting | 3: two had no cohort left, and in one the fund of one score for each team ran out |

A status that promises a second score can still be overtaken by later scores or a new base. With noise it now says so.

## The drawn migrations

Of 6,000 histories that kept K, 3,116 broke today's limit. They were played on the rule for cohorts alone, with up to four absences before the migration and four after.

| | before | after |
| --- | --- | --- |
| all the sums show more of an exposed hospital than the old ones | 37 | 0 |
| panels that go on | 1,562 | 1,437 |
| hospitals excluded | 39,938 | 40,994 |

To compare shares before and after would go by subgroups' ranges, and say nothing of the true sizes. To exclude everyone would end every such panel. The fix excludes the connected part of the old sums that an exposed hospital is in, which holds for any sizes.

## The promises and the judges

Since c9a26380, the words of only 14, 37, 61, 72, 104, 110 and 114 got weaker.

| eased | judgement |
| --- | --- |
| The mixed worlds no longer bound open second scores. | Nothing held the new bound of 128. A test now does. |
| The test that no score gives way to a narrower one went. | With that check taken out of the reader, the board's tests passed. They now fail. |
| Where models suit some hospitals, the winner is judged only among those scored on the base. | That is promise 114's price, and stays. |
| The simulation asks for no second score where there is noise, and judges a seal only within its base. | The mixed worlds ask for the first. A base is judged too, though with noise only as it begins. |
| The outside check gives a hospital that is cut off the stall time and 10 s, where it gave 5 s less. | It can no longer tell a quorum's word from a lease. `silence.txt` still can. It was not restored. |
| The outside check takes any cohort for a second score above 50 hospitals. | The audit and the checker hold it to the base. It was not restored. |
| The half-cut hospital's minute, the slow clock's shorter stall, the two tests of second scores on real nodes, and a tenth more for a large split. | They follow promises 37 and 114, or cost only coverage. |

This test changed one judge itself. The mixed worlds now let a team wait at the limit on tries, which they count from the tallies. Such teams had been dropped from the queue unseen.

## What is left

All are in [the limits](../docs/limits.md).

- Above 50 hospitals, one that falsely says it cannot finish the leader's unproved model keeps it out of the result, which does not say so. That was shown among 60. To put the hospital out instead would let a team choose the patients.
- With under two scores for each team in the fund at the close, one hospital can still keep the leader out. That was shown among 55, before the fixes. The result says that it may lack a team. There may also be no result.
- Only a team's best is carried, so a hospital that skips a model can change which.
- One model's two old scores and a new one can show more than those two did, though no more than all the old sums.

## Not tried

No real nodes, real counts or patients' withdrawals, no training jobs or pairs beyond the stored states, no amendment but a withdrawal, no lying member, and no new state of an old version. The drawn challenges had too few teams for the rule of 95%.
The stop for a witness that cannot be written, and the log's word that a set is ready, were only read, and the fixes to an upgrade's recovery were not checked again.
