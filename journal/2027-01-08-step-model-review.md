# The step model, checked independently

## The question
[Teams submit the step model](2027-01-08-the-team-submits-the-step-model.md), and [its figures](2027-01-08-figures-of-the-step-model.md) are meant to be true by construction.
Does that hold on data that the tests lack? Can a hand-made integer model harm a node? Are the new tests as strict as those they replace?
This check began at 6a438dd3. "Real nodes" are 4 members and 5 hospitals, with proofs, driven through the Python package and the command line.

## Faults
| fault | how it showed | state at this check |
| --- | --- | --- |
| Bins can flatter a clipped error | Values on the grid's points hide the truths' rounding: see the table below | Open. The reference says so |
| Compiling a head of many classes can pass a member's budget | Each class's constraint copies the first score's terms, and only bits are limited while compiling. With 100 classes, a file of 198 kB that counts as small allocated 244 MB, where 20 MB is set aside for its circuit. With 32 heads of 17 classes, one of 440 kB allocated 2.9 GB and held 627 MB | Fixed: the size counts those copies |
| A proof's estimate leaves out the prover's sum over each weight | Weights on constant units cost no bits, and zeros no terms. A file of 32 kB with 2,800 × 2,800 zeros took 10.9 s of processor time on 512 records, for an estimate of 0.025 s. Real nodes admitted it, and took 21 s for 2,500 records, against 1.4 s for a regression | Fixed, and [checked again](2027-01-08-replaced-tests.md#what-was-checked-again) |
| A counted error's enclosure ignored the rounding to its scale | On real nodes, with `max = 50000` and errors near 0.1, MAE was 0.0786 and its enclosure that one point. The export had 0.0828 | Fixed: each column reaches one step further. The 2% holds only of rounded truths |

These are clipped MAEs of one model in two sets of bins, from the formulas alone: 50,000 normal truths, 24 by 16 cells, and no noise added. On skewed truths the same trick gained nothing.

| R² | fitted bins: published | real | bins on the grid: published | real |
| --- | --- | --- | --- | --- |
| 0.5 | 8.021 | 8.020 | **7.979** | 8.034 |
| 0.8 | 4.098 | 4.066 | **4.089** | 4.141 |
| 0.92 | 2.578 | 2.519 | 2.580 | 2.648 |
| 0.99 | 1.230 | 1.117 | **1.112** | 1.257 |

Taking each row's truths as evenly spread would end that, but it is an estimate, and wrong for whole numbers. It was not built.

## What held on real nodes
With exact counts, the figures for labels and times were within 10⁻¹⁵ of scikit-learn's or scikit-survival's on the export, and the export without bins was inside every enclosure. The calibration error and subgroups were not compared.

| records | scores | greatest gap from the model's own library |
| --- | --- | --- |
| Framingham, DIVAT1, prostateSurvival, hdfail, TRACE and UnempDur, with five kinds of model | 30 | 0.0011 of AUROC, 0.0043 of average precision |
| Framingham in three classes, and digits | 4 | 0.0006, 0.0039 |
| cases like those of W31, W43, W97, W222, W242, W243, W291, W402, W461 and W481 | 15 | 0.0013, 0.0050 |
| W480 and W490 | 4 | **0.021 and 0.015** of average precision; 0.006 and 0.005 after a refit |
| W462 | 2 | **0.007** of AUROC, and 0.008 after a refit, since the scale loses it |
| times of five studies, with cases like W134's and W252's | 12 | 0.0030 on the grid, 0.0032 on exact times |

The cases for W97, W222 and W242 were a network of 16 layers, a nearly flat one and a forest with ties, and not those bugs' own files. The 124 entries of `make provable` all passed, with W97's own among them.

- For six regressions on ordinary ranges, MAE and RMSE were within 0.21% of the export's, and R² within 0.005. The export clips. That took a linear model's MAE from 3.01 to 2.69.
- `model check`, `submit --refit`, `verify --model` and `model export` took either file. Another model's file, and one cut short, were refused.
- Bins with every `tied` mark, with their lowest values or with even edges got exactly their exports' figures. Falling values were refused.
- A file that reads the place after its features is refused. One whose first unit has that place reads the unit, and not the truth. A layout with both noise and counted errors is refused, by a reading of the code.
- With three or more classes, the counted class is the export's first `outcomes`. The highest of its `predictions` differed on 0.6% of the records.

## Noise
On real nodes, every interval and enclosure of 30 noisy scores held. The formulas were then given 75 tables and levels of noise, with 900 draws each.
One covered 92.7% for F1 and three like figures. That was chance: 30,000 draws in that setting covered at least 94.9%. Every other figure that was given in 300 draws or more covered at least 93.3%.
By the bound, the best of 15 tries beat the truth on average only where noise left most teams without any rank: by 0.006 of a Brier score for one team in 60, and by 1% of an MAE for ten.

## Evaluator against circuit
The property tests never shift by over 2 bits. So 20,000 models of ten layers were drawn with shifts up to 52 and numbers up to 2⁵³, and run on eight records each, mostly at the ends of the scales.
The evaluator, plain arithmetic and the circuit always agreed, and the 400 that were really proved all verified. No file of 400,000 with a changed byte caused a panic.
A reading found no branch on a record in the evaluator or the assigner. The assigner's walk of a tree is not padded as the evaluator's is; its timing was not measured.

## The tests that were replaced
| tests of | verdict |
| --- | --- |
| enrolment by command, and a hospital's defaults | As strict. The reversed case, in which unreadable settings stop reports, is the safer one |
| JPEG files, slices and joint training | As strict, or stricter |
| figures for labels and times | Stricter for the step model. The C-index's gap from that on exact times is logged, and held to nothing, as D139 allows |
| counted errors | Weaker in one way: the test rounded the truths first, which hid the last fault above. `ACountedErrorIsEnclosedThoughRecordsLieBetweenItsSteps` fails without the fix |
| `NoBinsGiveATeamALowerMAEThanItsModelHas` | Deleted with no successor, though clipped errors and version 1's challenges still take their errors from the bins. See the first fault |
| drift and the trial's refusals | About 70 went with their rules, and were checked mostly by name. W480's and W490's ask for nearness only after a refit, and W402's, W461's and W462's only for the export's figures. That is weaker, as D139 intends |
