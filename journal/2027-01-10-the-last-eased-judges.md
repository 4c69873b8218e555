# The last eased judges

Someone who wrote none of them read the tests that were still eased or unread, and every change to a test from `dc0105a1` to `586457b4`. Each gets its strictness back, or a reason why it stands.

## Strictness that is back

| test | now | the planted bug, which the eased one passed |
| --- | --- | --- |
| mixed, an empty fund at the result | That still excuses a wait, since a result stands. But at a result only a first score that claims hold may be under way. | An empty fund brings the result at once: 1 of 66 worlds. |
| mixed, exact timers | No stored timer may hide that a sign of life is due. In twelve new worlds hospitals go by those, as nodes do. The old worlds keep their draws. | Rounding goes on to the whole silence: 6 of 8. |
| mixed, no disconnection | Hospitals restart, in four worlds among 64. Every world checks whom a seal passes over. | One member's word disconnects: 4 of 4. A score is sealed though unranked: 2 of 4. No old world had a tolerance, so neither could show. |
| mixed, the fund's reserve | The rules were right. The judge now works a team's part out as they state it, where it had added the limits up. A team that has drawn its part must be ranked by its best on the base. | Twice the reserve is kept: 2 of 69. |
| mixed, specialists | The world works out which model an epoch must carry. It had taken whichever the rules scored. | The best over the most records is carried: 2 of 6. The worlds without specialists caught that before too. |
| the validation's slope, within 0.15 | Bins may move a figure by 0.005, and noise a count by 6.5 deviations. The figure must be that of the noisy counts, to 10⁻⁶. | The slope is 11% too high. The old 0.08 caught that too. In 6,000 draws of noise no figure was left out. |
| backups with no witness left | A further test keeps every witness, and has later blocks. | None. |
| a network's classes in their best order | It is sent as it is drawn, and passes. The test's risks had been put back already. | None. |
| a member with room, whose input moved with `586457b4` | The old input has a test of the new limit. | None. |

The eased mixed judges were tried on their 66 plain worlds, and for specialists on those six.

Of 400 fresh worlds, five failed. One was [C7602](bugs/C7602-more-than-eight-second-scores.md), which is fixed, and one a mistake in the new check of seals. In two the board's judge knew nothing of a team's part.
In the last it let a team with no key be missing from one check of the board, and not from the other. **Those two changes ask for less than before,** and follow the rules' text. The five pass now, and the other 395 were not played again.

**Promise 114 said more than the rules keep.** With seven scores left in the fund, all four teams of one world waited for the close. That is how no team can drain the fund. The promise now says so, and has the exception for `--expose`.

## What stands

| change | why |
| --- | --- |
| The liar forgets its false votes | An honest node is right to take a vote that it lacks for a rollback, so the lab had played a fourth lost disk. The liar lies as much as before. |
| S10's finalist is dropped; K16 is only logged (Y10); the thief (Y20); a slow Resize (Y22) | Each has a row in the limits. A wait still fails if the rules could reach a cohort. |
| The test of a report one short of a quorum | It wanted what showed a withdrawal. P982's file now names it. |
| The benchmark's score that was shown early | It must be on the ledger that the checker reads, and counts as pending. |
| The outside judge's five excuses | Each follows from the history. The five sixths are for its own rough estimate, and it now also faults a figure that is shown past the limit. |
| *a-fork* gives witnesses back | `e2e.WitnessesOrHospitalsStopALedgerThatHasGoneBackToSnapshots` has members stop beside theirs. |
| Ten samples for twenty | The guess that refused the seventeenth went, with its test. |
| A wait of five minutes; half the floor on cost | The first only ends a hang, and its one failure was never explained. The second holds only with AVX2 alone, where the estimate is halved too. |
| Y4, Y6, Y16 | A figure on the old grid that could be over 2% off is left out. Promise 34 rests on the witness. F673 has the second test's planted bug. |
| Y18, Y19 | **Still open,** as S16 and K23, with marked tests. |
| Y21, Y23 | The threat model has the four minutes, and the rules have the 500. Both are bounds. |
| Y24 | **Not restored.** The program has 30.5 MB, with the browser's verifier and every version's readers. |
| Y9, Y11 | They are runs that are owed, and were not made here. *team-on-dsl* has 30 s for a line that needs 26.4. |
| The operators' scripts sign again (F3901) | Only if the base has moved on within one generation, and within the old limits. The command says to. No test forces that block. |
| The centred round's tests of proved withdrawals | That mechanism went, and promise 3450 changed with it. Its new bound has a test. |
| The outside check's 110, after a revocation | **It is wider than its case:** it excuses any first score since the last revocation, however old that is. |

## Two failures of version 3

***withdrawn-in-a-blink*** counted published scores, and [both breaches](2027-01-09-the-outside-check-again.md) were sealed before the withdrawal. It now goes by the heights of seals, which is as strict.

***pairs-by-any-figure*** was run again on `0f733a34` with seed 4409456. Its first failure had about one busy core.

| its share of a core | longest stall | result |
| --- | --- | --- |
| one run, which got half to all of one | 19 s | held |
| two runs at once, about 0.4 each | 125 and 133 s | 7, 19, 20 and 37 broke; every score came, and was right |

Its last 18 comparisons come at once, and take about 85 CPU-s while a member rebuilds. When short of cores, most are sealed late and close together, and nothing waits idle: the two runs then used 87% of their core.
So too little processor time is enough to cause it. The first failure's logs are gone, so that this was its cause is inferred. Version 4 was not run so.
