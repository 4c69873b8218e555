# No deviation between sites

## The problem

TRIPOD+AI asks how performance differs between sites. On real ones a pooled observed-to-expected ratio of 0.98 hid ratios from 0.55 to 1.25. An independent study proposed that each hospital add
the square of its gap, which is its observed rate less its expected one, and found the resulting deviation precise enough. It did not ask what that sum tells of one site, and no hospital may learn another's results.

## It could be proved

The row proof has only bounds and linear constraints. A gap is linear in the table, and its square can be had in straight pieces: one flag for each piece, of which one is set, and a place within it that is bounded by its flag.
That is some three ciphertexts for each piece, and one patient moves the result by a bounded amount. We did not build it, so this is an argument and no measurement. The obstacle is not the proof.

## It cannot be made safe by a number of hospitals

The rule against subtraction keeps a hospital under 75% of any sum, and can do so because sizes are public. A site's part of a sum of squares depends on its result, which no rule can see. The site that stands out is most of it, and that is the case which the figure is for.

[sites.py](../examples/validation/sites.py) lets one hospital take itself out, and read what is left. On real sites:

| sites | the greatest part of the sum that is one site's | hospitals for which that is over 75% | the best reading of that site's gap |
| --- | --- | --- | --- |
| Vietnam, 7 | 68% | 0 | 0.037, off by 0.008 |
| RAND, 6 | 76% | 2 | 0.031, off by 0.004 |
| COVID clinics, 7 | 83% | 1 | 0.007, off by 0.002 |
| dialysis, 12 | 60% | 0 | 0.255, off by 0.075 |
| dialysis, 30 | 49% | 0 | 0.616, off by 0.265 |

So these sites mostly hide each other, but two sets of five break the limit. It is worse if one site is off, as after a mistake in its extraction. With 3,000 patients in each, a gap of 0.1 at one, and a quarter of the budget for the sum, the error in reading that gap is:

| the others' deviation | 5 sites | 7 | 20 | 40 | 100 | 1,000 |
| --- | --- | --- | --- | --- | --- | --- |
| any, from today's pooled figure | 0.075 | 0.083 | 0.095 | 0.097 | 0.099 | 0.100 |
| 0 | 0.004 | 0.003 | 0.002 | 0.002 | 0.003 | 0.007 |
| 0.01 | 0.007 | 0.006 | 0.005 | 0.006 | 0.009 | 0.036 |
| 0.025 | 0.017 | 0.016 | 0.022 | 0.034 | 0.051 | 0.090 |

The reader must know which site it is, which way it is off, and about how much the others differ. A neighbour who knows of a site's other laboratory or coding has the first two.
Noise does not help, since it is sized for one patient. And a deviation near 0 tells everyone that each site's result is the pooled one.

## Noise that hides a site leaves no figure

Clip each gap, weigh the sites equally, and add noise as large as one site's greatest square. That is a weak guarantee. Intervals must also allow for a hospital that widens its noise.

| clip | Vietnam, 0.024 | RAND, 0.021 | dialysis, 0.119 | sites that it takes to tell the first two from 0 |
| --- | --- | --- | --- | --- |
| 0.05 | 0.024 | 0.021 | 0.047 | 26 to 30 |
| 0.1 | 0.024 | 0.021 | 0.080 | 68 to 81 |
| 0.25 | 0.024 | 0.021 | 0.119 | 280 to 341 |

A clip that is narrow enough for 30 sites reports 0.047 where the truth is 0.119, and nobody knows beforehand which kind of sites a study has. One that is true needs hundreds, only to say that sites differ at all.

## The choice

It is left out, and the report says so, and that a pooled figure can hide large differences. A hospital sees its own result with `hospital results`.
