# Figures allow for one hospital that widens the noise

## The problem
A report proves that its noise is within a range, and the coin mirrors it at random. So a hospital cannot aim its noise, but it can send only the ends of that range.
Intervals and ranks took every hospital to be honest. With one such liar among five, 41 of 200 intervals of accuracy missed ([W20](bugs/W20-lies-about-noise-in-step.md)).

We had refused an allowance, because none holds against any number of liars without taking every figure. That was the wrong question. The privacy budget allows for one
hospital, and nobody calls that useless.

## The choice
From version 4 of the figures, each count and each sum is taken to have the noise of n − 1 honest hospitals, and one at the ends of its range. Every formula gets that σ in place of the stated one:
intervals, the limits at which a figure is left out, bounds, ranks, ties, comparisons and the organiser's forecast. `sigma` in JSON is still what honest hospitals add, since the budget is charged by it, and `allowed_sigma` is new.

| hospitals | 5 | 10 | 20 | 40 |
| --- | --- | --- | --- | --- |
| times the stated σ, with uniform noise, whose range is at most 3.5σ | 1.8 | 1.4 | 1.2 | 1.13 |
| in a study, whose range is 14σ | 6.3 | 4.5 | 3.3 | 2.4 |

**That is the price: a figure now needs so many times the records to be shown, or to rank as sharply.** It falls hardest on studies in few hospitals. A test of 2,500 records in five, with 12 scores at ε = 8,
lost its AUROC, its C-index and its MAE, and one of masks needed 700 patients for 100.

With a liar in every score, accuracy varies by 0.85 to 1.15 of the deviation that ranks it, in a study and outside one. So nothing less would do.

| other option | why not |
| --- | --- |
| Widen by the tables' factor everywhere, as the first trial did | Sums and a pair's agreements have widths of their own, and a narrow width has a smaller factor. |
| Show a figure by the honest σ, and widen only its interval | The limits on what is shown are also where the intervals' formulas stop covering. And the figure itself would be the wrong answer. |
| A shorter range in studies | At 9σ, the most that keeps δ by the same theorem at ε = 8, the factors are 4.1 and 2.2 at 5 and 20 hospitals. At 5σ they are 2.4 and 1.5, but the cost would then rest on a convolution and not on a theorem. Neither was built, since both change what protects patients. |
| Noise as bits, each with its own sign from the coin | A liar could then do nothing. It multiplies the ciphertexts of noise, and was not tried. |
| An erratum on each older score | Their formulas have no fault: they trusted more, and each score's words say by how much a liar could move a count. They keep their intervals and ranks. |

On a board that spans the upgrade, an older score's bound takes less off than a newer one's, so it has that edge. A model that was submitted under version 1 keeps that version's formulas in its later scores too.

## Errors on a grid
Hospitals that enrolled a number under version 1 hold only the grid's nearest values. A prediction in the truth's own row then counts as no error, and a ranked MAE was up to 18% too low.
New scores leave an MAE or an RMSE out if it would move by over 2% with the truths spread evenly over their rows, or by a tenth with noise. Such a model has no rank, and keeps its place, as in version 1.

For smooth errors that estimate is three times the real bias, and a third of it would have shown far more figures. But a model that is nearly exact on some records has the whole bias, and the counts cannot tell the two apart.
On 50,000 made-up records, with 0% or 30% of them exact, every figure that is shown is within 2%. With none exact, MAE is shown up to an R² of 0.92 in 96 rows over ten standard deviations, up to 0.5 in 48, and never in 24.

## One place for the versions
About 35 formulas asked whether a score was of version 2, and a fourth version would have added a second such flag. `metrics.MethodOf` now turns a version into a `Method`, which names seven things that figures can leave out of account.
Each formula asks for the one that concerns it. Frozen copies, as for version 1, would have been 4,700 lines for each version.
