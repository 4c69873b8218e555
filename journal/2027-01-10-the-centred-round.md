# The centred round

## The problem
On real tables of 5,000 to 20,000 patients, [a sealed final](2027-01-10-a-sealed-final.md) ranks 60 teams with a Kendall's τ of 0.53 to 0.81. Its noise is sized for a patient on whom every finalist's loss could swing from best to worst.
But good models mostly agree, so their losses less their mean are short, and need far less. Patients on whom they disagree must lose weight, and if the public sample fixed that limit, ten teams that collude could make the sixth best win a third of the time.
So the limit is measured in private, after a first round that leaves out the wild. [The specification](../docs/reference/protocol/noise.md#the-centred-round) has the result.

## How many tallies
| option | why not |
| --- | --- |
| Prove each finalist again, with each patient's class in its row, and seal those together | It doubles the proving. The mean must then be one ciphertext in K reports, or a hospital could move one finalist as far as it liked. Members would need a sum across tallies, which nothing else has. |
| Put the mean in the report on the lengths, for each possible top class | A withdrawal between the two would leave its patient in the mean, and the sensitivity would no longer hold. |
| **One tally of lengths, and one of centred sums** | The mean is subtracted inside the row proof. So members sum, toss and decrypt as they do for any score, and no sum without the mean ever exists. |

The proofs of both steps read the bins to which the hospital committed in the first round. They take no model, so anyone can check them.

## How a step is tied to the first round
| option | why not |
| --- | --- |
| Verifiers read the K earlier reports | Each step's receipt would hold the whole first round again. |
| Vouches name each commitment | Candidates, seals and accusations would all gain a field. |
| **Members add the hashes to their word on the plaintext** | One comparison in the rules. The same message carries the spare's ciphertexts, so the spare is a tally with no reports. |

The spare first had one ciphertext for each finalist, with its noise already mirrored by the first round's coin. A hospital would then have seen whether its push had gone the right way, and left only if so. It now has a coin of its own, for 64 bytes a hospital.

## When there is no centred round
Under five proved finalists have little noise, and two of them could choose every weight. One that is not proved, or has waived its bins, has nothing to centre, and must not be able to end the round for the others.
So the rules decide at the close, while they can still give the finalists the whole budget. We missed waived bins at first: one such finalist would have made the board fail for all, which a test of receipts showed by accident.

After a recovery that may have lost blocks, nobody can say whether the sums or the spare were decrypted. The first round then ranks alone, with twice a plain final's noise.

## What the first design got wrong
An independent test found [R3400](bugs/R3400-one-hospital-puts-a-finalist-out.md) and [R3401](bugs/R3401-ties-left-out-the-lost-weight.md). These are simulated on the 60 real models, with 60 draws a cell, among seven hospitals.

| | Vietnam, 5,000 | Vietnam, 20,000 | clinics |
| --- | --- | --- | --- |
| The best model's mean place, with no cheat | 4.5 | 3.6 | 1.0 |
| if one hospital pushes its first round, and the limit is 4 deviations | 13.9 | 3.2 | 3.1 |
| **and if the limit also allows for that hospital** | 5.5 | 3.8 | 1.2 |
| and if each figure is also held within 4 deviations of its first round | 20.1 | 10.2 | 14.6 |
| Exact places outside `tied_if_fair`, by noise alone | 1.5% | 9.5% | 5.1% |
| **with the estimate of the lost weight** | 0.2% | 2.2% | 0.0% |

The fourth row was our own idea, against a model that fails badly on the few patients who lose weight. It hands the cheat its lever back, and was not needed: a model that fails on 0.5% to 2% of the patients was ranked within two places of the truth without it.
The wider limit left τ as it was. Under five attacks by ten colluders, their friend won 0% to 5% of the time with it, 0% to 7% without, and 0% to 5% in a plain final.

Those that are not kept are ranked by their own score, and not in a tier below all others. They lie far behind the median, so the order is nearly always the same, and it always agrees with the figures shown.

## Does it bound a hospital that cheats?
Not in deviations: among seven, it can still move a finalist by 5.3, in a direction that a coin picks. While the round runs to its end, those are the smaller deviations.
But it can leave once it has seen the first round. So the spare ranks alone, with 1.13 times a plain final's noise: see [C3701](bugs/C3701-a-second-toss-by-choosing-the-spare.md).

## The forecast and the template
The forecast takes the order's noise as a fifth of the first round's.
The template asks for the round while the final's records times the outcome's variance are under 500·√teams. Beyond that, noise moves the order less than a new draw of patients would.
A bare `challenge template` printed terms for millions of records, with a warning. It now asks.

## Not done
- AUROC, Dice and several labels. Each needs a vector for each patient that can be centred, and its own attack by colluders.
- One way of ordering a team's submissions for both kinds of final. That would save about 40 lines, and make twenty that are sent together take 4.6 s again where the final is not sealed.
- The history checker's workloads have no final. The round is checked by the audit's own arithmetic, by 150 drawn finals on the rules, and under `make test-final`.
