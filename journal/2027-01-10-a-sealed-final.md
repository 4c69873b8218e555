# A sealed final

## The problem
Tried as a new user would, with 7 hospitals, 60 teams and real tables of 7,000 to 23,000 patients, default noise gave no model a rank. One score for each team gave a Kendall's τ of 0.78, where the best leaderboard gave 0.37.
The final that we had could not stand in: it needed a board first, had only part of the patients, gave a finalist at most a sixteenth of the budget, was sized for half of the hospitals, and left out any figure near the baseline.
A final of three teams spent 7% of its budget. And a board that a revocation had suspended refused submissions, though its final could run.

## Where the records sit
| option | why not |
| --- | --- |
| Hospitals enrol on the final's panel alone | A hospital keys its settings, its memo, its withdrawals and its approvals by panel, and some commands have no ledger to ask which one is meant. Operators would have had to write `final_records` with no `records`. |
| They enrol the same records on both panels | The check that no two sets overlap is what protects them. |
| **The test panel is the final's** | The rules ask the terms which panel that is, in about twenty places. A hospital's code changed only in two messages and its page. |

We began with the first, and turned back on counting those uses. The price is that a challenge with no board shares records only with others that have none: a board's cells can be formed anew until its first seal, and a final's seal does not mark them.

A submission that is only saved is a tally with `for_final`, so numbers, models, quota, choices and set-asides work as they did. For a suspended board we could have saved an ordinary tally that waits.
But hospitals would run it for nothing, it would use up a score, and `submit --wait` would never end. For that last reason `submit --wait` and Python's `submit` return at once for an entry, and only `status --wait` waits for the close.

## The noise
It is a study's, whose argument never needed few scores. Sized for all of seven hospitals, an absence costs a second pass. Sized for six, as a board's is, it would cost every final 10% more noise.
Among hundreds someone is always away, and each pass could lose another, so from 20 on it allows for a twentieth, at under 3%.

## Ranks and ties
Since [intervals allow for a cheating hospital](../docs/limits.md), a figure among seven hospitals is judged at 5.4 times its real deviation, and is often left out.

| option | why not |
| --- | --- |
| Rank by the figure alone | An MCC of noise over noise can be 1, so a model that flags nobody could win. |
| Take off 1.96 allowed deviations | That is 10.6 real ones, so a tenth's difference in two models' noise would outweigh the noise itself. |
| **Take off 1.96 fair deviations, and none for a summed loss** | A sum has the same noise for all. |

The formulas refuse to divide by a count that noise could account for. A second set without those guards would have been the same logic twice, so they are asked again with a quarter of the noise until they answer, and the deviation is scaled back.

Ties that allow for a cheat span most of a real field, and fair ones promise less than every other board does. So both are given. Cutting the Gaussian at 8σ and not 14 would bring 5.4 to 3.2, but changes the format of a study's reports, and was not tried.

## Which model counts
[Clocks order the submissions](2027-01-10-one-set-of-rules.md#submissions-that-are-sent-together) before other finals. Our first fix made a submission name the latest. That left two wrong answers: a call that had timed out could count after the team had sent its saved model again and been told that this counted,
and a choice that had timed out could count after a new entry. Now entries and choices share one sequence, and a repeat uses a number up. Twenty sent at once take twenty blocks again, which was 4.6 s when that was last measured. Other finals keep their clocks, and the limit.

## Time
`make time-final` has 100 finalists with the rush's mix of models, 20,000 patients of 32 features, 7 hospitals and 12 members. On three cores with IFMA, at d5e3d6fb, it took 165 and 155 s from the close to the last checked receipt, and the cores were full throughout.
At 5493e656 it took 166 s, and with 100 forests of 100 trees 245 s and 723 CPU-s.
On 24 cores that did little else, at `ac2edfac`, one run each took 18.4 s for the mix and 26.8 s for the forests.

| | CPU, in the worse run | where it goes |
| --- | --- | --- |
| 7 hospitals | 240 s | Nine tenths is the exact proof of inference, at 0.1 ms for each model and patient, nearly all in vector kernels. |
| 12 members | 241 s | A third is the proofs' multiplications, and 6% the decryptions. Nothing else is over a tenth. |
| the client | 9 s | The 55 MB of receipts took 1.4 s on the clock. The rest was asking for progress, and the meter. |

So the 19 parties need 8 to 12 cores among them to finish in a minute, where each would really have a machine of its own. We found no gap that belongs to the final:

| idea | what came of it |
| --- | --- |
| A fixed cost for each small report | There is none to speak of: the proof costs as much for each record on 2,900 as on 50,000. |
| Prove a sample | The default one is 14,000 records, so its stride would be 1. A centred round needs every record too. |
| Let members gather more proofs for the multiplication that they share, which is 22% of their time | Not tried. Three cores bring 4 reports a second, so each comes alone. At a real pace they should gather by themselves. |
| Ask for progress with unconfirmed reads | Kept, since every team may ask at once. With one client it gained nothing that we could measure. |

What users will wait for most is an absent hospital: `final_patience`, and then a second pass with wider noise.

## What the centred round will meet
Finalists' shares come from `form.SizeSealedNoise` alone, and their order from `metrics.FinalistMerit`. `final wait` ends once the finalists' own tallies are published, and will have to wait for the second round.
A hospital may name other withdrawn patients for each finalist. With the template's ten on 7,000 records that can move a Brier score by 0.0015, about as far as good models differ, and no coin picks the direction.
`tied` covers that among 60 teams. With the centred round's narrower noise it would not.
