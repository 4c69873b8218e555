# Figures of the step model

## The problem

Version 1 counted one predictor, in bins and on a grid, and promised the figure of another. Models with different figures can give the same table, so every rule
that guessed the loss either missed some or withheld honest figures. Five bugs of that kind stayed open through four rounds of fixes:
[W31](bugs/W31-bins-with-noise.md), [W43](bugs/W43-bins-on-few-records.md), [W134](bugs/W134-a-c-index-on-few-events.md), [W173](bugs/W173-an-error-on-few-records.md)
and [W252](bugs/W252-only-some-times-are-of-visits.md). The last fixes of W252 withheld 928 right figures to stop 14 wrong ones.
The estimates could also be gamed. Dropping the `tied` marks from one model's bins raised its published average precision from 0.156 to 0.172.

So version 2 of the figures estimates nothing. It gives the reference libraries' formulas on the table, and bounds on the model without bins.
This changes four frozen promises, which [the list](../docs/promises.md#promises-that-were-replaced) records.

## The options

These were simulated before anything was built, on 78 models of 13 real tables, and on the bugs' cases.

| option | result |
| --- | --- |
| Bounds alone, held to the old limits of 0.002 and 0.01 | That takes 512 bins, at over five times the checking, and two models still miss. With noise they stay at ±0.012 or more. The C-index's are ±0.008 even in 256 × 256 cells. |
| The ledger scores again in finer bins until the bounds are tight | In 128 bins, 53 of 78 ordinary models need that, for 2.1 tallies on average. With noise, reserving one more raises σ by 41%. |
| Means within bins | Twice the ciphertexts leave 92% of the bounds' width. Twice the bins leave 49%. |
| The step model's figures, in version 1's bins | True but harsh: one average precision of 0.584 fell to 0.497. |
| **The step model's figures, in 128 bins that crowd towards the top** | Exact on all 1,901 tables. From the unbinned model, AUROC was at most 0.0004 away, and average precision 0.007. |

## What each change gives

**Labels.** On 600 small panels in bins that do not fit, AUROC, average precision and the Brier score equal a record-by-record count to 10⁻⁹, and every enclosure holds.
The price is an average precision that is typically 0.002 under the unbinned model's in 128 bins, and 0.013 in 32. A lone label's exact report grows from 200 ciphertexts to 276.

**Times.** Events are rounded up to the grid and censoring down, so the table shows the order of every pair that is compared. That needed one change in counting: a record censored
exactly at a time of the grid belongs with the next interval (`closed_grid`). With visits, that is most of the censored.
For 34 models on 17 real studies (`make test-outcomes`), the figure in 48 × 24 cells was from 0.0013 below to 0.0035 above scikit-survival's on exact times and risks.
In simulation the gap reached 0.011 in 12 intervals, and 0.019 in 8. No study is refused or loses its figure for its heaps.

**Numbers.** The error is counted in columns 4% wide. It has a sign, which doubles the columns, but gives the mean error too, and lets the table for the plot be small.
A lone number's report has about 1,600 counts, where it had 10,000. For 24 models on 12 real columns, MAE and RMSE were within 0.22% of scikit-learn's on the clipped predictions.
Clipping itself matters more than we guessed: it lowered the MAE of three linear models of skewed columns by 2.6% to 7.7%. Without it, no finite table bounds an error.

**Ranking with noise.** One step model of four risks was sent with its 28 empty bins in five places, on 20,000 records, with 15 tries for each of 60 teams.
The best try's mean gain over the truth was:

| bins in use, of 32 | AUROC, by the figure | by the bound | average precision, by the figure | by the bound |
| --- | --- | --- | --- | --- |
| 0, 1, 30, 31 | +0.008 | −0.002 | +0.013 | −0.003 |
| 0, 1, 2, 31 | +0.014 | −0.005 | +0.026 | −0.009 |
| 0 to 3 | +0.021 | −0.006 | +0.052 | −0.022 |
| 14 to 17 | +0.038 | −0.014 | +0.039 | −0.017 |
| 28 to 31 | +0.043 | −0.019 | +0.018 | −0.006 |

So the bound turns the order round, and the least noise does best. √(2 ln T) is 0 for a final's one try, where a team that is behind would still gamble, so the margin is at least 1.96.
This holds on average: a wide gamble still wins now and then. The bound allows for one team's tries and not for a whole board's, so the rule that a rank takes a clear lead over ignoring the patient stays.

**Bins with noise.** In simulation, 8 bins gave small test sets 3.3 times the usable scores of 32, and 16 gave 1.8 times. Four lose 0.03 of AUROC by themselves.
The terms did not say how many records to expect, so the file has `expected_records`.
In 32 bins on 2 million records with σ = 464, the noise in AUROC was 0.0020 to 0.0021 with cuts at the quantiles 1 − (j/k)², just past the 0.002 that the documents give.
Crowding them further to the top, at the power 2.9, gave 0.0019 to 0.00204, since the highest bins bring noise too. Thinning out only the lowest cuts brought it under 0.002.

## Version 1

Its formulas are frozen in `internal/verify/v1/figures`, so they were moved and not deleted. `board.TestVersion1KeepsEveryFigureAndRank` draws 1,250 scores of every kind, which run 97% of that code.
Their figures, intervals, reasons, curves and ranks have the digest that commit 821eeec gives.

A board with noise can have both versions. Ranking each by its own rule would give every old score its luck as a lead. Ranking all by the bound would reorder the old ones.
So the two orders are merged from the bottom, by the bound. From the top, one old score with wide noise would hold down all that follow it.

## What is left

- With noise, average precision and clipped errors keep their approximate intervals, and average precision has no enclosure. A rigorous one was ±0.08 even on 2 million records.
- Clipped errors are against truths on the grid, and R² always takes the truth's variance from it.
- A challenge from version 1 keeps its tables, so its numbers' later errors are those of the bins' values, under the plain names.

## What bins move

The most that bins moved a figure, on 100,000 made-up records at prevalences from 50% to 0.5% (`go test ./internal/eval/trial -run 'AtAnyPrevalence|BinsForNoise' -v`, with three seeds in `-study`):

| bins, and sample | models | AUROC | average precision |
| --- | --- | --- | --- |
| 128, from 2,000 records | 120 | 0.0010 | 0.013 |
| 128, from 200 | 120 | 0.0026 | 0.019 |
| 128, from 1,000 or 200, on six real tables instead | 60 | 0.0011 | 0.007 |
| 32, for noise | 60 | 0.0015 | 0.045 |

On hard cases, `--refit` won back up to 0.04 of average precision. On 300 skewed lengths of stay, the intervals of RMSE and R² covered 92% to 94% of the time.
In a challenge of version 1 with 24 by 16 cells, the MAE on the grid was below the exported model's against exact truths by 1% at an R² of 0.5, 4% at 0.92 and 18% at 0.99.
