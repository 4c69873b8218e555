# The judges, read after epochs and the default terms

Epochs and the default terms changed tests, some of them after a failure. Someone who wrote none of that read each change since `c9a26380`, and asked three things.
Is the test as strict as its promise? Was the promise allowed to get weaker? Does the test still catch its bug, when that is planted?

## Strictness that was lost, and is back

| test | what was lost | now | the planted bug |
| --- | --- | --- | --- |
| outside, 104 | Every deadline on a silent hospital had grown past the stall time, so none could tell silence from a lease that ran out. | In *lapsed-leases* it falls silent a second time, which earns no wait, and the old 15 s hold. | No hospital is ever silent: the grown deadline held, and the new one broke, at 21 and 22 s. |
| outside, 110 | Among over 50 hospitals, any cohort passed. | It may lack a tenth of the records. | None. Only *thousand-nodes* has so many, and it was not run. |
| outside, 114 | With a low fund, one score on the base excused all of a team's others, though its first second score is always due. | That one is required. | None. |
| season, the liars' victim | 6 h 10 min, and 3 s for each team. That followed a failure which the rules then mended, and it stayed. | 6 h | A debt falls due only at the whole patience: 6 h 1 min, which both earlier limits pass. |
| board, F780 | It was removed. | It is back, and wants the score ranked before the upgrade too. The changelog now has that change. | A version 2 score gives way: no other test of the board caught it. |
| audit, S214 and S625 | They were removed. | They are back, on epochs. | A second score is held against the base of its start: both catch it. |
| delivery, the shaped line | Since it serves members in order, the liars that hurry were always the first, which are early anyway. | They are late in the line. | None. |
| the ranking's table | The reference gave "clinics, 8,586" and "7 hospitals". Only the example and the journal said that those are made up. | The reference says so, and why, with the real sites' figure. | |

## Changes that stand

| change | why |
| --- | --- |
| outside, 37: 40 s became 90, after 75 failed at 78 | The old one was the 10 s of silence and 30 of slack. The new one is the promised minute and the same 30. But it is longer than the stall time, so only the new deadline above and the later ones in *half-cut-hospital* and *only-unproved-reports* tell one wait from another. |
| outside, 110, for partial and unproved scores | A partial score follows the base, and the rules carry a team's best on each base, proved or not. The design needs both. |
| checker, bug 114 with a cheat | An absence of 14 s leaves nothing to score again. The bug is the same, and is caught, as are those of 37, 61 and 110. |
| checker, older scenes without 37 | With 37 on, 23 scenes have that finding, since they seal without the wait. Only those made-up scenes drop it: `TestEpochs` and every real run keep it. |
| audit, shared records | It no longer needs a second score that drops a hospital, since both scores are within one base. It asks for a wider one, and catches the bug planted for S625. |
| `TestTheTermsProposedForASmallSetRankIt` | It compares the whole forecast, where it compared one figure. It fails if ten scores on a board are proposed. |
| `TestGuides` | It runs the same sections and expects one more line. It turns the template's terms into a board with exact counts, so the guide's sealed final is left to other tests. |
| the test of remedies, and `examples/support/ranking.py` | Their subject went. `make test-ranking` measures the same on more tables, and has marks. No document points to the script. |
| `remedies`, `tolerable` and `suited.noise` in `challenge check --json` | No document of versions 1 to 3 has those names. The changelog gives the step. |
| `mixed.mayWaitAtRest` | It excuses a wait at the limit on tries, which the rules state and which it counts for itself. It counts those who are behind as its clause on the budget does. |
| `statedb`'s one wait for the disk, and `web`'s row that lacks records | Both lost a race in the test, and no assertion. |

## The promises

Those that got weaker are 14, 37, 61, 72, 104, 110 and 114, all of which the design may change. 64 and 87 gained an exception for a sealed final: only the entry that counts is scored, and every finalist has a rank. That is what a sealed final is, and other challenges keep both.

**One hospital can keep a model unranked for a little longer than the patience,** as promise 2100 says: by 10 minutes of respite, and the time to score each team's best again.
The first guess was to end the respite within the patience. But an honest hospital that is back just in time would then be a debtor and begin an epoch, against promise 14. The season's liars are held to 6 h all the same. Its longest wait for any team was 6 h 10 min, among 250.

## Deadlines that the wait might break

The wait comes only if a hospital is absent, the others make a cohort, and that is narrow. A search found the scenarios with a faulty hospital and a deadline under 80 s. In those that had not been changed, the hospitals lie or claim, or are all back by then.
Those of 100 s have room. On the build of `b59f48dd`, with seed 1, twelve scenarios held at the first try: *enrolment*, *endless-overrun*, *lapsed-leases*, *latecomers*, *pairs*, *studies*,
*tight-budget*, *revoked-under-noise*, *self-test*, *handover-at-the-close*, *uneven-subgroups* and *withdrawals*. At least the last six had the stricter checks of 110 and 114.

Not run: the other scenarios, and the half-year among 1,000 hospitals with the limit of 6 h. Among 40 the victim waited 5 h 44 min at most, and among 250, 5 h 52 min.
