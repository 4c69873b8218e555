# Terms that rank

## The problem

Tried as a new user would, with 7 hospitals, 60 teams and real tables, the template's terms gave no model a rank. `challenge check` then proposed a leaderboard of 20 scores a team, which ranked with a
Kendall's τ of 0.37 and 0.53, and on a third table it said that one score a team "suits", where again nobody was ranked. It compared the noise with a fixed 0.01, or 2% of the baseline. It knew neither how little
real models differ, nor the board's rule that a rank needs a lead of five deviations over ignoring the patient.

## Where the defaults live

| option | why not |
| --- | --- |
| `scores_per_team = "auto"` in the file | Members read one file to the same bytes, on any processor and after any upgrade. That would freeze the forecast, with its floating point, for ever. |
| A new default for files that leave things out | An admitted file must give the same terms. |
| A formula for two classes: min(600, (I/350)²/T) scores, where I = records × p(1 − p) | It says nothing of times, numbers or masks, and ignores the rule on ranks. |
| **The template searches with the forecast, and writes each term out** | Chosen. One rule serves every target, and the check repeats what the template said. |

The formula amounts to noise of a third of the spread, so that is the search's goal: a τ of 0.8. With 100 teams and 20 hospitals:

| records, prevalence | scores a team, by the formula | by the search | why they differ |
| --- | --- | --- | --- |
| 50,000, 12% | 0 | 0 | |
| 50,000, 50% | 12 | 10 | round numbers, and the fund |
| 200,000, 12% | 36 | 10 | with more, a weak model would get no rank |
| 2,000,000, 12% | 600 | 600, by AUROC | |
| 2,000,000, 1% | 32 | 0 | at that prevalence even a middling model's Brier score leads by only 3% |

A bare `challenge template` still prints the old terms, since scripts edit that file, and warns that they are for millions. With some of the numbers, it asks for the rest.
`fund_per_team` is 0 by default for the same reason that nothing else changed, and the template writes it. Besides the files in the test, 1,600 generated ones gave the same bytes as at d62c38d0.
A centred round would enter where `File.proposal` sets the final's terms, and as a smaller `Order.Noise`.

## The forecast

If true figures and noise are normal, τ = (2/π)·arctan(spread ÷ noise). The noise is known: it is what the scoring code gives a typical model's table. The spread is not, so the check gives τ for half and twice its usual value.
Brier scores spread by 1.3% to 2.0% of the outcome's variance on SUPPORT, Vietnam and the clinics, whence 1.5%. AUROC spread by 0.003 to 0.04, so its 0.01 is only a guess at the middle.

Each row has 60 teams, four members and the table's hospitals as processes on three cores, with proofs, at ε = 8. τ is against the exact order on the same patients.
The first four ran at 26a200a4 and the others at 44b69018, but for those marked †, at b5b555fb. The spreads of all but the last table were seen before the constants were chosen, and no run was.

| sealed final | forecast τ (half to twice the spread) | each run | mean | mark | noise: forecast, measured |
| --- | --- | --- | --- | --- | --- |
| SUPPORT, 7,105 | 0.86 (0.73 to 0.93) | 0.79, 0.78, 0.80, 0.80, 0.77 | **0.79** | 0.73 | 0.0009, 0.0009 |
| Vietnam, 5,000 | 0.58 (0.36 to 0.76) | 0.60, 0.65, 0.63, 0.62, 0.63 | **0.62** | 0.51 | 0.0012, 0.0012 |
| Vietnam, 20,000 | 0.88 (0.76 to 0.94) | 0.81, 0.82, 0.81, 0.78, 0.83 | **0.81** | 0.76 | 0.0003, 0.0003 |
| clinics, 8,586 | 0.56 (0.35 to 0.75) | 0.49, 0.52, 0.58, 0.58, 0.47 | **0.53** | 0.42 | 0.0007, 0.0007 |
| clinics at their real sites, 5,585 | 0.43 (0.24 to 0.64), warned | 0.47, 0.51 | 0.49 | | 0.0011, 0.0011 |
| Vietnam, 2,000 † | 0.30 (0.16 to 0.51), warned | 0.32 | 0.32 | | 0.0031, 0.0030 |
| RAND, 4,912 | 0.71 (0.50 to 0.85) | 0.79, 0.82 | 0.81 | | 0.0013, 0.0012 |
| flchain, 5,816, 3% positive | 0.28 (0.14 to 0.48), warned | 0.47, 0.49 | 0.48 | | 0.0011, 0.0011 |
| RAND, three labels | 0.72 (0.52 to 0.85) | 0.63, 0.62 | 0.63 | | 0.0013, 0.0014 |
| Vietnam, three classes, 5,000 | 0.81 (0.65 to 0.90) | 0.82, 0.80 | 0.81 | | 0.0028, 0.0029 |
| RAND, a number | 0.69 (0.48 to 0.83); now 0.77 | 0.55, 0.71 | 0.63 | | 0.009, 0.009 |
| SUPPORT, a time | 0.57 (0.36 to 0.76) | 0.59, 0.64 | 0.61 | | 0.004, 0.004 |
| flchain, a time | 0.31 (0.17 to 0.52), warned | 0.10, 0.04 | 0.07 | | 0.009, 0.011 |
| dialysis, 3,454 | 0.65 (0.44 to 0.81) | 0.72, 0.70 | 0.71 | | 0.0018, 0.0016 |

Every finalist had a rank in every run. The noise is forecast closely, and τ to about 0.1, which is the spread's doing. Near 0.9 it was 0.07 too high, perhaps since real fields have clusters of near twins.
flchain's two rows fall at or outside the range, one to each side. No masks were run, nor any set large enough for the template to give it a leaderboard.

| leaderboard, at 26a200a4 | forecast | ranked, of 60 | τ of the listed order |
| --- | --- | --- | --- |
| clinics, 1 score a team | ranks nobody | 0 | 0.47 |
| RAND, 1 | only strong models, so it does not suit; τ 0.65 | 19 | 0.76 |
| SUPPORT, 1 † | suits, τ 0.82 | 60 | 0.78 |
| Vietnam, a count of visits, 5 | **suits**, τ 0.85; now "ranks nobody" | 0 | 0.65 |

## What was wrong

- **The forecast of a number.** It took the truths' distribution from the grid. Counts of visits are mostly 0 on an even grid, so it put the baseline at 2.7 where that is 0.5. Only the run above showed it.
  It now uses the sample's truths, and warns without them.
- **The clinics cannot be scored as they are.** Their sites have 4,855 and 2,901 patients, and five more have 830 together. The limit of 75% leaves out both large ones, and two finals on the 830 gave τ = 0.05 and 0.18.
  The mark is for all 8,586 patients, so those are dealt to seven made-up hospitals. At the real sites, the two large ones must enrol at most 2,490 each. The forecast does not know the hospitals' sizes; a rehearsal does.
- **The field is not quite the one that the marks came from.** Its five PyTorch networks are scikit-learn's here, to save gigabytes. The simulation that set the marks gives 0.80, 0.59, 0.82 and 0.52 on this field, and 0.79, 0.58, 0.82 and 0.51 on that.

## Defaults for a sealed final

These are simulated, on the same 60 models and the final's noise. A number's noise grows with its clip, which was five standard deviations. It is now two.

| τ by MAE, with a clip of | 1.5 | 2 | 3 | 5 |
| --- | --- | --- | --- | --- |
| Vietnam, 5,000 | 0.84 | 0.81 | 0.76 | 0.68 |
| Vietnam, 22,765 | 0.91 | 0.93 | 0.92 | 0.89 |
| RAND, 4,912 | 0.64 | 0.63 | 0.56 | 0.38 |

A time got the bins of a class, though its table has eight times the rows. SUPPORT would have had 16, and now has 4. Four intervals in place of eight gained about 0.05 more, and were left, since they coarsen the published figure.

| τ by C-index, with so many bins | 4 | 8 | 16 |
| --- | --- | --- | --- |
| SUPPORT, 7,105 | 0.64 | 0.55 | 0.44 |
| the same patients, 4 times over | 0.80 | 0.85 | 0.80 |
| 16 times over | 0.83 | 0.92 | 0.92 |
| flchain, 5,816 | 0.07 | 0.10 | 0.08 |

Nothing ranks flchain's times: its models differ by 0.002 of the C-index. A summed loss for times would be the next thing to try.
