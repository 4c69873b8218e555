# Several targets in one tally

## The problem

A challenge had one label, and a score was its confusion matrix and one histogram of risk. Of 17 well-known medical challenges, many ask for something
else: 14 labels on one image, the time to an event, a length of stay, or an AUROC for each of several classes. A mechanism for each would have meant four
row proofs, four proofs of inference and four accounts of noise.

## One table for everything

Each of these is a table of truth against prediction, to which a record adds 1. So counting, proofs and noise know only a number of rows and of columns.

| option for a number | verdict |
| --- | --- |
| Sums of absolute and squared errors: two ciphertexts. | No. The circuit would need the truth, one record could move a sum by the whole range, and it is a second mechanism. |
| A histogram of the error. | No. The circuit needs the truth here too, and there is no plot of predicted against observed. |
| A grid of truths against bins of predictions. | Chosen. It costs up to 4,096 ciphertexts, and nothing new has to be proved. |

The challenge's one label became the first of a list, in the protocol as well. Keeping the old fields beside a list of further targets would have touched 80 fewer
files, and left two ways to say the same thing in a format that is about to be frozen. A submission's bins stayed one message, with each table's after the last's.
The challenge fixes how many each has, so nothing that carries bins had to change.

## The proof

| option | verdict |
| --- | --- |
| One row for each combination of truths, and one outcome for each combination of predictions. | No. 14 labels with 32 bins have 64^14 cells, and a proof tells 2^16 apart. |
| A proof for each table. | No. It is simple, but proves the shared layers again for each: 14 times the first row below, or about 600 ms and 378 kB. |
| One sample and one circuit, with pages for each table. | Chosen. |

The proof already had *zones*, each with a challenge X and joint counts of its own, to keep rare records in the front. A table is more zones. A sampled record hits the
same place in every table's pages, and each table's outcome has its own power of μ in the link. No message and no equation was added.

A network of 32, 64 and a few units, on 50,000 records with a stride of 250, committed, encrypted and proved by one worker (`BenchmarkTargets`, three runs on a busy machine):

| targets | tables | bits for each record | time, ms | proof, bytes |
| --- | --- | --- | --- | --- |
| 1 label | 1 | 3,975 | 43 to 46 | 27,008 |
| 14 labels | 14 | 5,723 | 140 to 157 | 41,120 |
| 10 classes | 1 | 4,371 | 48 to 50 | 27,360 |
| 10 classes, each against the rest | 11 | 11,916 | 138 to 143 | 48,864 |
| the time to an event | 1 | 3,959 | 47 to 51 | 27,008 |

With one table the layout is what it was, and so is every size. A report on 60,000 records with a linear model, in three alternating runs before and after, took 34.1 to 35.0 and
34.3 to 34.7 ms with ten classes, and 35.5 to 35.7 and 34.5 to 36.4 ms with two.

## A softmax in integers

An AUROC against the rest needs each class's probability, and the integer model had only ever needed the order of the logits. Ranking by the raw logit would be another metric than
scikit-learn's. The logarithm of the probability is cheap, but a table's error of 0.0005 would blur everything above 0.999. So each class gets its own logit: its score less the
log-sum of the others'. log(e^a + e^b) is a ReLU plus a bounded bump, which is one more table, and a pass up and down a binary tree gives all the sums in under three additions for each
class. On the libraries' own exports of a real table of three classes, at least 99.6% of the risks land in the file's bin.

## What went wrong

- **Probabilities or logits?** We first took scores that add up to 1 for probabilities. A test with plain logits found a record whose three happened to, so none may be negative either.
- **Bagging.** The integer model recognised probabilities only in the sums of one forest. scikit-learn's bagging is the mean of ten, which was taken for logits and put through a
  softmax: 30% of its risks were in the right bin. Hand-made models had all passed, and only running every exporter's real files showed it.
- **The audit** works out each score's cost by itself, and still counted one table. It called the first honest score with two labels overcharged, which is what a second implementation is for.
- **A test hung** when one of ten hospitals was away. With 12 scores in the budget, each already takes the sixteenth that one score may, so a score over five hospitals cannot be paid for. That is the rule, and not about targets.
- A risk that the sandbox had held between 0 and 1 used to be recovered by editing the model's graph. Reading the same output as a number does that with no edit, and for every label.

## Left out

A label cannot be missing for some patients, as CheXpert's uncertain ones are in its training set: make that a third class. Rare classes and joint training need a single class as the target.
The benchmark's workloads have no key for targets, so its comparison in the clear still counts one label. The end-to-end tests count every kind by themselves.
