# W20: lies about noise added up in step

**Status:** fixed. Intervals and ranks allow for [one hospital that widens the noise](../2027-01-10-one-hospital-widens-the-noise.md). More than one is a [limit](../../docs/limits.md).

**Found by:** the review of commit ba3a578 that began the correctness passes.

## How it showed
25 liars moved each count by 17 times the stated σ.

## Cause
The coin gave one sign to the sum of all the hospitals' noise.

## Fix
The coin gives each hospital signs of its own. That change came before this pass.

## Tests
`LiesAboutNoiseDoNotAddUpInStep` passed 20 times of 20, and its mark is gone. It failed at ba3a578, by the report that found it, and again in the attempt below.

## Cost
Figures need more records, most of all in a study with few hospitals.

## What was left after the first fix
With one such liar among five hospitals, 41 of 200 intervals of accuracy missed. `score.TestIntervalsCoverThoughAHospitalWidensTheNoise` shows that without the allowance.

## What was tried before the allowance
σ was raised to what some liars could make it. These are 200 scores of 5,000 records at five hospitals, with a stated σ of 35:

| liars allowed for | σ | intervals of accuracy that miss, with 0, 1, 2 and 4 liars | honest scores with an AUROC |
| --- | --- | --- | --- |
| none, as now | 35 | 6, 45, 70, 98 | 200 |
| one | 62 | 0, 0, 13, 40 | 200 |
| two | 81 | 0, 0, 0, 1 | 0 |
| four | 109 | no accuracy is shown | 0 |

So an allowance that holds against any liars takes the figures from honest scores, and in a study one liar alone takes six times σ. It was not kept.

Each interval was then widened only by the noise that the score itself shows. These are the intervals of accuracy that miss, in 1,000 such scores with two subgroups:

| noise judged by | 0 liars | 1 | 2 | 4 |
| --- | --- | --- | --- | --- |
| its stated σ, as now | 25 | 205 | 340 | 465 |
| the table's total, against the public number of records | 18 | 106 | 180 | 214 |
| each count, against the sum of its subgroups | 18 | 29 | 45 | 37 |

Only the last covers, and most challenges have no subgroups. Without them, a count with wider noise is also the honest count of other records with the same total, so no reader can tell. Neither was kept.

A cure takes a proof that the noise was drawn fairly, such as a sign from the coin for each bit of it. That changes the report and multiplies its ciphertexts of noise, and was not tried.

## Attempts to break the fix
A hostile reading gave all hospitals the same signs again, and the test failed three times of three, with counts off by 17 σ.
