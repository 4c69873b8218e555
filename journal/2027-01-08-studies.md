# Studies

## The problem
A challenge of one score, on 30 hospitals at ε = 8, had σ = 15.5, spent 0.4% of its budget, and gave no AUROC on 2,000 records. Two limits did that.
Each hospital's noise has a variance of at least 8 records, and no score may take more than a sixteenth of a budget, since sums of uniform integers have light tails.

## The choice
Under 16 scores, hospitals draw the discrete Gaussian that training already uses, and members multiply each count's ciphertext by 1,024 before they add it.
The charge then follows from published theorems, with no 2% and no sixteenth. Reports, proofs, the coin and the account did not change. The same study has σ = 1.05.

These options were judged by arithmetic, and not built.

| option | why not |
| --- | --- |
| Lift the sixteenth alone | The floor binds first, so σ stays 15.5 |
| Lower the floor to a width of 1, and no more | σ is 8.9, and 1.3% is spent |
| Finer units, with the uniform sums | Sixteen uniforms end at 6.9σ. At ε = 32 one sum moves by 4σ, which passes that end about once in a thousand |
| Sparse noise in whole records, such as Skellam | It needs a third sampler and accountant, and a cheating hospital's bound would be many records where σ is 1 |
| Gaussian noise for every challenge | A cheating hospital could push by 14σ and not 3.5σ, in the large challenges where a team keeps the best of many tries |

The rule is a field of the spec, and does not follow from the number of scores, so that stored challenges keep their meaning.
From 16 scores up the floor still binds, until there are about 8 for each hospital: on 30 hospitals, 15 scores have σ = 4 and 16 have 15.5.

## A wrong guess
We trusted the tests' convolution. It gave a δ a thousand times too small for a Gaussian with sums, which showed [P560](bugs/P560-grids-that-differ.md).
