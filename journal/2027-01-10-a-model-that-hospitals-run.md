# A model that the hospitals run themselves, and its report

## The problem

An independent study found that 7 of 12 real multi-site studies could not run here, because their models are closed or need a GPU, and 5 needed figures that a score lacks.
It showed that enrolling a model's risk as the only feature, and submitting the identity, already gave a score. But that score said "inference proved exactly", which a reader would take to be about the model.

## Who chooses what

| option | what a vendor who submits could do |
| --- | --- |
| any model on the risk | recalibrate or invert it, and have the score pass for the product's |
| only the identity, in the submitter's bins | the same, since cuts need not lie at the edges |
| the same, with cuts held to the edges | choose wide bins, and the value that stands for each. The enclosure would show it for a ratio, but a slope has none |
| **only the identity, in bins that the terms fix** | nothing |

So there is one possible submission, which members, hospitals and every receipt check. Its file is no secret, so anyone can check a receipt's proofs of inference.
The score still has `inference_proved` false. A script reads that flag, and a hospital that knows its outcomes can enrol any risks.

## The bins

We first used a team's fit, which crowds the top for the sake of average precision. On the example it left no edge between risks of 1% and 9%, where a decision curve is read, and put eight below 1%.
These are the greatest errors from 32 bins alone, over a booster, a regression and a small tree on each of six real tables. The median errors are all under 0.006.

| edges | from 1,000 risks: AUROC | slope | observed to expected | from 200: slope | observed to expected |
| --- | --- | --- | --- | --- | --- |
| equal shares | 0.0013 | 0.151 | 0.023 | 0.221 | 0.036 |
| crowded at the top, as a team's are | 0.0017 | 0.045 | 0.011 | 0.221 | 0.027 |
| half by share, half by log odds | 0.0011 | 0.014 | 0.005 | 0.204 | 0.021 |
| half by share, half by arcsine, to two digits | 0.0043 | 0.012 | 0.007 | 0.205 | 0.025 |
| like that, without bins that expect hardly any outcome | 0.0043 | 0.092 | 0.004 | 0.088 | 0.018 |
| the same, but an edge at twice the last is always allowed | 0.0043 | 0.044 | 0.004 | 0.053 | 0.018 |
| **the same, reaching beyond the sample** | 0.0043 | 0.052 | 0.008 | 0.026 | 0.020 |

Each bin adds noise, and one far from the centre adds most to the slope. By log odds that noise was twice as large at worst. Leaving out bins that expect no outcome was a wrong guess by itself: a model that is too sure has outcomes just there.
With 16 bins the chosen edges give at worst 0.10 and 0.013.

All of that has a sample from the hospitals' own population, and the sample is usually the developer's. These are the greatest errors in the ratio, over the twelve boosters and regressions, once the sample's log odds are shifted:

| the edges reach | sample 2 lower | 1 lower | 1 higher | noise in the slope, with no shift |
| --- | --- | --- | --- | --- |
| the sample's greatest risk | 1.09 | 0.14 | 0.07 | 0.10 |
| **four times that, or half way to 1** | 0.15 | 0.03 | 0.06 | 0.13 |
| eight times that, or 1 | 0.03 | 0.03 | 0.06 | 0.17 |

The report's "without bins" holds the exact figure in every case.

## The report's figures

They go through the code that gives a score its intervals, so noise, a hospital that widens it, and the search of a bent figure's range all apply. None is added to a score, whose figures are frozen by version.
A score leaves out a figure whose noise is over 0.04, which would take the slope out of nearly every subgroup. A report ranks nobody and always shows the interval, so its limit is 0.15.
In 300 draws on each of four populations, with noise at the ends of what is allowed for, no interval missed more often than 95% permits.

With exact counts the values are those of statsmodels and dcurves to 10⁻⁶, and the intervals of the regressions are within 1% of their width. Those libraries' results are kept in a file, so the tests need neither.

The page shares the members' templates and charts. Executing those with Go's library took a team's program from 30.8 MB to 36.5, past its limit of 32, since the linker must then keep every method.
So the filler of the stand-alone verifier learned fields, conditions and lists, and a test holds its page against the library's.

## The same study's defects

| defect | now |
| --- | --- |
| a rehearsal did not warn of a site with over 75% of a subgroup | It had been mended with the rule against one curious hospital, and has a test. |
| a study of one score showed ±0.036 "if misreported" | Most of that was for withdrawals, which are secret, so only terms can remove it. The template takes `--scores 1`, and then allows none and proves every record. A rule for all studies would have overruled an organiser's `proof_sample` in running ones. |
| RTSTRUCT gave a library's error | It is refused with a command of plastimatch, which gave back a test mask to the voxel. DICOM SEG is read by highdicom, by its segments' names. |
| nothing named a hospital that blocked every score | `challenge show` does, and a gauge has the longest wait. A member stays ready, since restarts wait on that probe and would stop for a hospital. |

## What it takes

On two cores, `make example-validation` took 25 s with a warm build cache, and 48 s beside other tests. The score on 22,765 patients in seven hospitals took 1 s, and its report 0.1 to 0.2 s. Ten times as many, beside other tests, took 6 s, and 1.3 s and 53 MB.
Intervals are wider than the noise alone would make them: the example's slope of 0.786 has 0.69 to 0.92, since one hospital of seven could widen the noise five times.
