# A second attack from outside

After the first round of fixes, the product was attacked again from its documents alone, as a team, an organiser and a hospital.
The aim was to find variations that those fixes had missed. All runs used 4 members and 5 hospitals on four cores of a busy
machine, so the waits are rough, and each is from one run. Memory is a process's peak resident size.

## Found

### An 80 kB model took members to 1.7 GiB

Broadcasting makes a large circuit from a small file: 128 values added to 128 constants give 16,384 ReLUs, and a 128 × 128 matrix
behind them gives two million coefficients. It is admitted and provable, at 22.7 ms for each record where 25 is allowed.
Admitting it allocates 409 MB and keeps 121. The API's pools count only the file's bytes. So six at once took members to between 1.4 and 1.7 GiB, and
they did that in the few turns that every state proof needs too.

| option | why not, or what it gave |
| --- | --- |
| lower the limits | large forests and small convolutional networks would no longer be proved |
| guess the size from the model's cost | a model of cost 42,000 took 230 MB before it was found too large, and one of 79,000 took 102 |
| a lock around every admission | an ordinary model would wait for seconds behind each hostile one |
| **try within a sixteenth of the limits, and take the rest one at a time** | members peaked at 0.83 to 0.96 GiB, with 6 such models and with 20 |

The first try gives either the final verdict or none, so members still agree. Large models take turns by challenge and then by team, outside the API's turns.
A team with no quota left gets no such turn. Proofs of large circuits are checked on at most two cores of their own. The cache of compiled models
had counted 92 MB for those 121, and now weighs coefficients more.

### The same six models stopped an honest score

Beside them, an honest score was still not published when the run was ended, over a minute later. Alone it takes 0.6 s. Hospitals reached 1.3 GiB.

A proof could not be interrupted, and counted as long only from 5 s on all cores. These lay near that line. Below it each takes one core, for 20 s,
so four fill a hospital. In simulated time, twenty proofs of 4 s held a short one up for 26 s. Sandboxed runs had been made to yield, and proofs had not.

Lowering the line alone would not do, since a long proof holds the only core of a small hospital. The prover's loops all go through one pool, so that
can now be paused between blocks, and a long proof uses the lanes and time slots of a long run. It is long from 1 s on all cores, which is
how far each of a team's tasks sets the next back. Its lane follows from the ledger, so a waiting model is neither compiled nor held.

**A wrong guess:** that time on the cores was the right measure. With 20 records at each hospital, twenty such proofs each counted as short.
Hospitals went to between 3 and 4 GiB, and honest scores took over 15 s. A circuit that costs over 2 ms for each record is now long whatever the records.

| | honest wait | hospital | member |
| --- | --- | --- | --- |
| no attack | 0.5 to 0.6 s | 59 MiB | 102 MiB |
| 6 models, 2,000 records, before | over 60 s | 1,358 MiB | 1,681 MiB |
| the same, after | 0.8 to 1.3 s | 594 MiB | 961 MiB |
| 20 models, 20 records, after | 3.0 to 7.3 s | 591 MiB | 925 MiB |
| the same, with three cores for the members and one for all the hospitals | 0.8 to 1.3 s | | |

The fourth row misses the aim of at most twice the wait. There nine processes shared four cores, and members check proofs at a low priority, behind
the hospitals' provers. A hospital's tasks waited 23 ms for cores in all. The last row still slightly passes twice the wait.

### A proved score that was not the file's

Two scores were read as probabilities if they added up to 1 and neither was negative, record by record. The integer model decides once, from the weights.
The two disagreed in both directions, and the bound on drift saw neither, since it is about scores and not about how they are read.

- The scores (0.6 − 3εz, 0.4 − εz) add up to 1 within the slack, so the file's risk falls with z. Their difference rises with it, and that was proved. The file's AUROC was 0.207.
  `model check` noticed, but a hostile team would use `--force`. Such a file is no longer proved.
- The scores (½ − z, ½ + z) were read as logits once z passed ½, so the file's risk fell from 1 to 0.73 there. Honest linear models of probability do that.
  On the sample the two readings gave AUROCs of 0.728 and 0.790. Two scores that add up to 1 are now probabilities, held between 0 and 1. The price is that two logits which
  happen to add up to 1 within 0.0001 are misread a little more often. Their class stays the same.

### A hospital could keep two of a member's cores busy

Credits bound what a member holds, and did: junk on 40 streams took it to 667 MiB. But a refusal returned its credit at once, so the member read
and refused up to 2.9 million requests in 4 s, with 8 s of processor time. A failed request now keeps its slots for 250 ms, which allows about 500 a second.
The same floods then cost it 0.1 to 0.3 s each, and it peaked at 208 MiB.

## Tried, and held

- 165 hand-made graphs for a difference between a file and its integer model: casts, overflow, NaN, folded constants, saturated functions, pooling and padding,
  and every form of a two-class linear or tree classifier. Apart from the two above, each was refused, left unproved, or agreed with its file.
- Random forests whose probabilities fall just below 0 in `float32`.
- 34 challenge files at and beyond their limits, and wild flags for `challenge check`. None crashed it, and every refusal said what to change.
- Messages of 30 MB, empty requests, and commitments with no content, on a hospital's stream. No member stopped.

## Not tried

The lower line for a long proof was not timed on the proved workloads, where the largest hospitals on slow cores may cross it.

Leaks through timing, a second draw of noise, a stranger's floods, compressed models, and enrolments at their largest were left to the tests that exist.
