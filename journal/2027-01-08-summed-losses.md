# Summed losses

## The problem
With noise, every figure came from a table. That had two costs.

- A number's error came from truths rounded to a grid, which a team could game: [W600](bugs/W600-bins-on-the-grid.md).
- A figure gathers the noise of every cell. On 7,105 real patients with 100 teams, the board's Kendall τ with the true AUROC was 0.13.

## The choice
The terms name a rule that gives each record an integer from 0 to `steps`. That integer follows from the record's cell in a table that is already proved, so a sum is the cells times public weights.
It costs a report two ciphertexts and one linear constraint. The proof of inference, the decryption and the ledger's account of the budget did not change: a loss is charged as `parts` more tables.
For a number, the table is that of errors, which with noise is now proved and never decrypted.

| option | why not |
| --- | --- |
| Weights inside the proof of inference | It saves the 430 or so ciphertexts of the errors, but changes the proof, and does nothing for an unproved model |
| Members weigh the ciphertexts themselves | It lifts the limit of 2³² on one hospital's sum, but not that of 2³⁶ on the total, and adds work to each member's check |
| Decrypt only the sum | τ rises by 0.01 over nine tenths (below), and a score loses its curves, its subgroups' sizes and its baseline |
| No clip on a number's error | By arithmetic, a range of a year with errors of five days leaves the mean square at two steps |

These are means of 300 simulated draws, for 100 logistic regressions on SUPPORT without bins, at ε = 8 and 20 hospitals. The board has 7,105 patients and 10 scores a team, and the final 5,000.

| loss | share of the cost | τ on the board | in the final |
| --- | --- | --- | --- |
| Brier | all | 0.49 | 0.61 |
| Brier | **nine tenths** | 0.48 | 0.60 |
| Brier | four fifths | 0.46 | 0.58 |
| Brier | half | 0.41 | 0.54 |
| log loss, clipped at 0.01 | nine tenths | 0.33 | 0.46 |
| at 0.05 | nine tenths | 0.43 | 0.55 |
| at 0.1 | nine tenths | 0.49 | 0.61 |

## On real nodes
Every run of `examples/support/ranking.py` at 98f27632, with 4 members, 20 hospitals and proofs. τ is between the board's order and that of the teams' own models, without bins. One run's τ varies by about 0.045.

| `rank_by` | on the board: 7,105 patients, 10 scores a team | in the final: 5,000 patients |
| --- | --- | --- |
| `brier`, summed | 0.41, 0.49, 0.51 | 0.58, 0.60, 0.62 |
| `auroc`, in the bins that suit those records | 0.45, 0.48 | 0.52, 0.54 |

The targets were 0.45 and 0.55. The Brier sum's means are 0.47 and 0.60, and one of its three boards missed. One earlier run, before [W610](bugs/W610-bins-for-a-common-outcome.md) was fixed, gave 0.46.
In simulation, 16 or 32 bins did no better than 8 (0.47 and 0.48, against 0.49), and 19 parts added under 0.01.

## Wrong guesses
- **We expected the sum to rank far better than AUROC.** It does against the 0.13 of version 1's 32 bins. But in 8 bins that suit both classes, AUROC does as well on the board. Rarer outcomes were not measured.
- **Rounding to the nearest step brought W600 back.** An independent check chose each bin's risk so that both classes' integers rounded down. At 10,000 steps that lowered a published log loss from 0.0490 to 0.0475,
  while the real one rose. Losses now round up, so a sum never flatters. A team can still avoid the half step that an honest one pays on average.
- **One sum is further from Gaussian than two counts.** Whole budgets keep δ at 0.44 of what is stated. But the ε that the first score said was spent had 1.9 times its δ, at ε = 32. With sums, the first sixteenth now counts three times.
- **A table with a tenth of the budget is too noisy to show the baseline.** By arithmetic, the rule that a score must be five deviations from it would leave good models unranked at random. A cohort's scores have the same true baseline, so the board takes their mean.
- **Judging a summed RMSE by its own deviation left out the best models,** since a root is steepest near 0, and it was given just when noise had raised it. It is judged by its square.
- **The calibration slope looked sure when noise filled a far bin.** With a limit of 0.2 on its deviation, its interval missed in up to half of the draws that gave it. It now has the usual 0.04, and the risks' spread must stand ten deviations clear of the noise.
  R² and partial AUROC needed like guards.
- **A Brier score is not always better summed.** On 2 million records with 0.5% positive, a step is 5% of the figure. So `rank_by = "brier"` implies a sum only where `expected_records` is small beside the noise.

## Ties
Being told apart is not transitive, so cutting a board into tied groups would part two neighbours that noise cannot. Each score has a range of places instead.
It allows only for noise. The sampling error of a difference needs a paired tally, which was not built.

## Ranking on real nodes

This is Kendall's τ between the published order of 100 close models and their true order by the same figure, in each run on real nodes. The patients are the SUPPORT study's, of whom 47% died,
in 20 hospitals at ε = 8. After `make package`, run `PYTHONPATH=.cache/package .cache/venv/bin/python examples/support/ranking.py board brier`, or `final`.

| `rank_by` | on the board: 7,105 patients, 10 scores a team | in the final: 5,000 patients |
| --- | --- | --- |
| `brier`, summed | 0.41, 0.47, 0.49, 0.49, 0.51, 0.51 | 0.58, 0.58, 0.60, 0.61, 0.62, 0.64 |
| `auroc`, in the bins that suit those records | 0.45, 0.48 | 0.52, 0.54 |

So on an outcome this even, the sum gains a little in the final, and nothing on the board. The model in first place was truly from 5th to 30th, so read the [ties](../docs/reference/metrics.md#ranks): they held the true place for 96% or more.
