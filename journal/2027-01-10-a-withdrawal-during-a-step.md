# A withdrawal during a step

## The problem
[A step's proof](2027-01-10-the-centred-rounds-proofs.md#withdrawals) said whom it left out, so a withdrawal began it again. A secret coin hid that only to twice the odds, and promise 860 had been reworded to fit ([P3900](bugs/P3900-a-withdrawal-made-a-step-late.md)).
An ordinary report proves all its records, and takes the withdrawn ones off by adjustments, in milliseconds. A step can do just the same. But a hospital may take an adjustment off any finalist, and each is 0.7 deviations of the sums' noise ([C3700](bugs/C3700-one-hospital-chooses-a-centred-winner.md)).

## The options
Only the last was built.

| option | why not |
| --- | --- |
| The command waits for a step that is being proved | The patient would be in a report that had yet to leave, against promise 520. |
| Ten proved withdrawals, and two adjustments for late ones | It needs both mechanisms, and three patients at once would still show. |
| Ten withdrawals, and a hospital with more than two stays out of the steps | The ledger would show withdrawals that the terms allow. |
| Ten adjustments, and more noise | Five times the noise is nearly a plain final's. |
| **Adjustments, and at most two withdrawals in terms with a centred round** | |

This is how often a hospital's friend wins if it spends all the withdrawals on that. It is simulated on the 60 models of `make test-ranking`, at ε = 8, with 1,000 finals in a cell. Each cell has the true second, and the true sixth.

| withdrawals | SUPPORT, 7,105 | Vietnam, 5,000 | Vietnam, 20,000 | clinics, 8,586 |
| --- | --- | --- | --- | --- |
| a plain final, 0 | 24%, 5% | 6%, 5% | 16%, 9% | 17%, 3% |
| a plain final, 10 | 77%, 36% | 48%, 47% | 66%, 47% | 66%, 34% |
| centred, 0 | 36%, 0% | 7%, 12% | 27%, 27% | 1%, 0% |
| centred, 1 | 52%, 0% | 21%, 26% | 50%, 51% | 4%, 0% |
| **centred, 2** | 70%, 0% | 35%, 44% | 72%, 75% | 15%, 0% |
| centred, 3 | 84%, 2% | 56%, 64% | 86%, 87% | 31%, 1% |
| centred, 10 | 100%, 83% | 100%, 100% | 100%, 100% | 100%, 94% |

With two, it is less than in a plain final with the template's ten on three of the four sets. It is more on the fourth, where the true sixth wins a quarter of honest finals too. It is also more than with proved withdrawals, where the second won 4% to 42%. `tied` allows for it.

## What it costs
- **The third withdrawal at one hospital** is refused, as the eleventh was. That hospital must then set `report = false`. The final goes on without it if a cohort is left, and if it leaves between the rounds, the spare ranks.
  An organiser who expects more leaves `centred_round` out, for a τ of 0.57 to 0.80 in place of 0.78 to 0.93.
- **The noise and the weights** are as they were.

On real nodes at `d6243acf`, with the template's terms, on one to three cores of a busy machine:

| patients | τ of each run | mean (mark) |
| --- | --- | --- |
| SUPPORT, 7,105 | 0.92, 0.92, 0.94, 0.93, 0.90 | **0.92** (0.87) |
| Vietnam, 5,000 | 0.78, 0.85, 0.83, 0.85, 0.79 | **0.82** (0.76) |
| clinics, 8,586 | 0.76, 0.76, 0.79, 0.77, 0.79 | **0.78** (0.71) |
| Vietnam, 20,000 | 0.92, and the rest were cut off for lack of time | (0.88) |

The field with ten wild teams was not run.

## The other promises that differ from version 3's
| promise | what it lost | why |
| --- | --- | --- |
| 19 | 60 s whatever the bytes, and speeds over 1 Gbit/s | The first was planned. **The second is a miss:** a member moves [90 to 141 MB/s](2027-01-10-back-at-the-speed-of-the-line.md), whatever its line. |
| 64, 87 | a score for entries that do not count in a sealed final, and no rank by a figure that is left out | That final scores one model of each team, and ranks them all. |
| 104 | a wait for a brief restart | A first score goes out at once if it covers enough of those who are up. Its words now say that this takes over 50 hospitals. |
| 304 | pending scores with no safe cohort | The stricter limit of 75% never gives way. |
| 332 | outputs in another order than their team states | The guesses at an order are deleted. |
| 522 | six commands | Each hospital accepts a page that `hospital check` writes. |
| 524 | the cures | The search for coarser scales is deleted. |

Promise 319 has its words on the first cell back. The rest are stronger, or changed with epochs, the migration, the queue's bound or the true statement of 28 and 81.
