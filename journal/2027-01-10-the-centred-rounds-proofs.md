# The proofs of the centred round

## The problem
In [the centred round](2027-01-10-the-centred-round.md), a hospital must show that each patient's weight follows from that patient's losses under all the finalists, and is the same for each of them.
Otherwise it could weigh down just the patients on whom a friend does badly. No proof of ours read more than two models at once.

Commitments add up. So the first round's commitments to each finalist's bins give an enrolment whose features are the bins, and today's proof of inference can run on that.

## What to prove on it
These are for 100 forests on 2,857 records, and one core. The first row is from a trial on the unchanged prover.

| option | proving | why not |
| --- | --- | --- |
| The lengths as an integer model with four look-ups a finalist, and then each finalist proved again with the class in its row | 0.9 to 2.7 s, and 37 s | It doubles the final, needs every team's model to check, and has about 300 ciphertexts for each finalist. |
| One report with the sums for all 32 top classes, of which members decrypt one | not built | It saves a round of reports, but has 32 times the ciphertexts, which 1,000 finalists would not fit. |
| **One circuit made by hand for both steps, and counts that weigh their cells** | 0.09 s, and 0.36 s | |

The first round has already proved the bins, so the sums need not touch a model. A bit for each bin makes both losses and their squares linear, so the circuit has 37 bits a finalist and four products.
It is cheap enough to work the class out twice, so the sums do not rely on the report on the lengths. Weights took ten lines in the verifier, and give a finalist one ciphertext.

`BenchmarkStep` in `modelprover` gave these in one run, before withdrawals entered the circuit:

| finalists, records | lengths: proof; size | sums | a check of the sums |
| --- | --- | --- | --- |
| 100, 2,857 | 0.09 s; 100 kB | 0.36 s; 195 kB | 18 ms |
| 1,000, 2,857 | 0.7 s; 368 kB | 3.4 s; 1.4 MB | 129 ms |
| 100, 50,000 | 1.2 s; 366 kB | 3.3 s; 702 kB | 58 ms |

That is 0.7 to 1.3 µs for each record and finalist in the sums, where the first round takes about 60. So both steps together are about 3% of the proving, beside running the finalists again, and we did not tune them.
The estimate for folding had counted a sampled place once, and not once in each table. With 100 tables the stage took twice its time slot, which is mended for all proofs.

## What a hospital keeps
| option | why not |
| --- | --- |
| The bins and blinders, on disk | One more secret file, and a lost disk needs the other way all the same. |
| The same in memory | The way after a restart would seldom run. |
| **Nothing: it runs the finalists again for each step** | |

Blinders follow from the outcomes, so the same commitment comes back. They also follow from the strides, and a hospital that got no coin proved every record. We first took the strides out, but frozen vectors promise that any later version
repeats a commitment. So it tries both, and takes the one that the ledger carries.

## Withdrawals
We began with adjustments, as a score has, so that no proof need know who has withdrawn. That was [wrong](bugs/C3700-one-hospital-chooses-a-centred-winner.md): ten of them are 6 to 8 deviations of this round's noise.

| option | why not |
| --- | --- |
| Allow only two withdrawals with a centred round | A third patient would take a hospital out of the final. |
| A feature that marks the withdrawn | It needs a pack of its own, or its commitment could shift the bins beside it. |
| **One more level, which the circuit lets any record take, and a proved count of those** | |

A withdrawal during that proof must begin it again, and the late report would show it. Both choices were [later taken back](2027-01-10-a-withdrawal-during-a-step.md).

| option | why not |
| --- | --- |
| A slot with room for a second proof | A withdrawal can come at the end of any slot. |
| Send the report with that patient in it, and have the command wait | A hospital that is cut off would send it hours later. |
| One adjustment for a late withdrawal | It gives a tenth of the attack back, and two patients at once would show. |
| **Throw half of all proofs away, by a secret coin** | A late report at most doubles the odds. It costs one more proof on average. |

## How well it ranks
`make test-ranking` has 60 teams, four members and seven hospitals, at ε = 8. The first three columns of figures ran at 65d85aad. The last has proved withdrawals and the wider limit on those kept.

| patients | sealed final (mark) | centred round: each run | mean (mark) | after those changes |
| --- | --- | --- | --- | --- |
| SUPPORT, 7,105 | 0.80 (0.73) | 0.91, 0.91, 0.93, 0.91, 0.92 | **0.92** (0.87) | not run |
| Vietnam, 5,000 | 0.57 (0.51) | 0.84, 0.79, 0.80, 0.82, 0.79 | **0.81** (0.76) | not run |
| Vietnam, 20,000 | 0.80 (0.76) | 0.91, 0.92, 0.93 | 0.92 (0.88) | 0.91, 0.95, 0.91, 0.93, 0.93: **0.93** |
| clinics, 8,586 | 0.57 (0.42) | 0.77, 0.80, 0.79, 0.78, 0.78 | **0.78** (0.71) | 0.82, 0.73 |
| Vietnam, 5,000, and ten wild teams | 0.58 | 0.85, 0.82, 0.82, 0.84, 0.82 | **0.83** (0.76) | 0.80 |

The short series were cut off, and no finished run is left out. One ended when the close came before the nodes were up, which now starts the run again; one when the machine could start no more processes; and the clinics' for lack of time.
Once, converting SUPPORT's models took 12 minutes of CPU without ending, where it usually takes under two. We did not find why, and twelve of them then converted as usual.

The ten wild teams each have a tree that gives the public sample a tame model's risks, and the patients 0 or 1 at random. None was kept in any run.

## Time
`make time-final` has 100 finalists on 20,000 patients, 7 hospitals and 12 members. With the centred round, one run on three cores took 93 s from the close to the last checked receipt, and 273 CPU-s.
With 200,000 patients, linear models and four members it took 60 s, of which the two steps came after 50. Both were before withdrawals entered the circuit. We did not time it against a plain final in turn, nor on 32 cores.
