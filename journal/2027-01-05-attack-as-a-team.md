# A new attack as a team

The aim was to read one patient's value or one hospital's result from anything that a team, or a member that helps it, can see. It ran on real nodes, on three busy cores.
Subgroups and training were not part of it, nor was [P9](bugs/P9-recognised-hospital.md). It read something in two ways. Both are fixed, and each attack was then run again, and read nothing.

| tried | how | read |
| --- | --- | --- |
| the timing of proved models | Forests of many shapes were timed on equal and on varied records. The worst went to five hospitals of 200,000 records, with noise for 300 teams and required proofs, on a sample of 200. | Which hospital holds records with a trait, in 12 of 20 tries where chance gives 4: [P41](bugs/P41-timing-of-proved-forests.md). Afterwards, 3 of 20. |
| the size of a batch | Seven kinds of sum were run in batches of 16 sizes. Three rounded by the size. | The accuracy of a hospital with 64 records, from one unproved model: [P40](bugs/P40-known-by-its-size.md). Afterwards, nothing. |
| a record's place in a batch | 4,000 random graphs, each on a full batch of equal records | Nothing. |
| large images, and a model of 34 MiB | After the fix for P40, a model that senses its batch in two ways, with exact counts | Nothing: all 430 records fell in one bin. |
| several targets, survival and numbers | Ten hospitals, with noise for 300 teams of 600 scores and required proofs. A proved network put one known patient in the far bin of all seven tables. Every other try looked for other features. | Nothing. |
| the same records in two challenges | The same models went to both. | Nothing. |
| absences and second scores | Five hospitals were killed for a score in each challenge, and came back. | Nothing. |
| widened noise | Three scores under a budget for 24, with those five away | Nothing. |
| receipts, and the blocks | The sizes of receipts, and the entries of the patient's hospital | Nothing. It posted its enrolments and two signs of life, and receipts grew only with the ledger. |

For the 23 scores of the last five rows, the true counts were taken off the published ones. What was left had 0.84 to 1.11 of the stated σ in each score, and at least 0.63 of it in each of the 93 cells. No table's total was
exact. The strongest correlation among 253 pairs of scores was 3.7 standard errors, and among 4,278 pairs of cells 3.2, which chance explains. So no noise was missing, or used twice.

Statuses and errors were read, and not attacked on nodes. A status names only who has reported or claimed. A hospital sends no error of a model's, and no record is known that makes a proof fail.

## A second attack, with subgroups

It ran after the fixes for P52 and P60, on real nodes and three busy cores. The terms were the default ones, with noise at an ε of 8 for 300 teams of 600 scores. Nothing was read.

| tried | how | read |
| --- | --- | --- |
| subgroups, with survival, a number, a risk and three classes | Ten hospitals that allowed nothing beyond the defaults. A proved network put one known patient, of a small subgroup, in the far bin of all seven tables. Every other try looked for other features. In one of four scores the patient's hospital was killed. | Nothing. With the true counts taken off, 0.97 to 1.06 of σ was left in the 465 cells of each score, and 0.96 to 1.13 in the whole less its subgroups. The strongest correlation between two scores was 1.1 standard errors. |
| subgroups' sizes | Those that each hospital stated, and those in each score | Only the ranges. No score had a true size. |
| failures and overruns | The same network with outputs a thousand to 10^30 times as large for that patient, and behind an operator that cannot be proved | Nothing. Members refused all seven. No hospital logged a failure on the others. |
| the size of a report | A member's view of two hospitals' reports | Nothing. Each had one size, whether the model found the patient or not. |
| the timing of proved networks | Five hospitals of 20,000 records, with subgroups. All 64 units were off except on the records of one hospital, and a member timed both steps in 30 tries. | Nothing. The best of four guesses was right 9 times, where chance gives 6. |

Three searches ran without nodes.
- Both steps of a proof were timed 60 times on equal records and 60 on varied ones, for one label, 14 labels, 10 classes and survival. The medians differed by at most 8% in the first step, which is 0.13 ms on 20,000 records,
  and by at most 6% in the second, in either direction. That is with every record changed. It was not told from the machine's noise.
- 334 made-up ledgers each had three challenges on the same records, with subgroups of their own, latecomers, absences and revocations. An exact linear program found no hospital over 75% of a subgroup in any combination of one challenge's sums, among 5,373 seals.
- Operators of unproved models were timed against their costs. That found [P82](bugs/P82-sums-over-a-middle-axis.md), which default terms do not reach.

Training, finals, long proofs and images were not part of this one. Images and large models, which hospitals run only if they allow unproved ones, were part of the first.

## A third attack: training, finals, long proofs and images

It ran on real nodes and three busy cores. Scores had noise at an ε of 8 for 300 teams of 600 scores, and required proofs, and their hospitals allowed nothing beyond the defaults. For images the organiser must ask for proofs, or such hospitals stay out. Nothing was read.

| tried | how | read |
| --- | --- | --- |
| rounds of training that cost nothing | Ten hospitals had a budget of 8. Three teams started 15 jobs of ε = 4, and stopped 12 at random moments, to have sums decrypted and then refunded. In one, a hospital was killed and lost its folder. | Nothing. Each hospital had paid for exactly the 62 sealed rounds, an ε of 7.6 in all. The last two jobs were refused. Every round had the same cohort. |
| one patient's gradient | Those jobs centred every feature on one patient, with scales from 0.001 to 10,000. Most took the smallest steps, so that rounds would repeat. | Nothing. With the true gradients taken off, 0.99 of σ was left. The strongest correlation among 1,891 pairs of rounds was 4.3 standard errors, which independent noise passed in 13% of 2,000 simulations. |
| a final, by 12 teams together | Six sent the same proved network, which put one patient of the final in the far bin, and six sent one that found nobody. That patient's hospital was killed a second after the close, and lost its folder. | Nothing. The final's σ was 8.9, since it pays only for its finalists, and all 12 spent an ε of 3.4. What was left had 0.82 to 1.12 of σ, with no correlation over 3.2 standard errors among 276 pairs, the board's scores included. All had one cohort. |
| the timing of long proofs on images | Five hospitals on one core each had 400 images of 5 × 16 × 16, all proved. A convolution's units were off except on one hospital's images. With 34 channels each proof was long, at an estimated 1.4 s. A member timed the reports. | Nothing. In 30 tries that hospital came first to fifth 5, 3, 8, 7 and 7 times. With 4 channels, it was 4, 9, 3, 6 and 8. Chance gives 6. |

Circuits large enough for the members' large room, long proofs on a sample, and the timing of training rounds were not part of it. The hospitals of the training jobs also allowed exact counts on their test sets, which no job used.

## Pass 3: files and their integer models

Random forests with unused sums were held against their drift ([W290](bugs/W290-unused-sums-of-a-forest.md)), and files of many small forests against the time of admission
([W292](bugs/W292-bagging-on-thousands-of-features.md)). Neither search found a bug. Both used one thread of ONNX Runtime on one kind of processor, and no forest that averages.

Honest models were converted before and after each change: 450 conversions of soft votes ([W291](bugs/W291-a-soft-vote-of-two.md)), 54 of networks on genes ([W243](bugs/W243-curves-on-thousands-of-features.md)),
and 360 training jobs ([W222](bugs/W222-a-model-that-learnt-nothing.md)). The votes and networks all had two classes, and the jobs had no noise. `make provable` was not run:
its entries do not go through the Python package, and none has a sum of 512 features.

## A fourth attack, in pass 3

It ran on four cores of a machine at a load of 60 to 250, so it could not have seen a difference in time of a few percent. On nodes, hospitals allowed nothing beyond the defaults, and scores had noise at an ε of 8 and required proofs.
It read something in two ways, and both are fixed. Restores were not part of it.

| tried | how | read |
| --- | --- | --- |
| the timing of training rounds | A member timed four hospitals of up to 400,000 records, whose models' errors or whose findings differed in rate. | The order of the findings' rates: [P170](bugs/P170-timing-of-training-rounds.md). Afterwards, nothing in two runs. |
| runs that give way | A heavy model ended a large run, before and after that had finished its work. It had a hospital's code and real children, and no nodes. | Whether it had finished: [P171](bugs/P171-a-whole-run-gives-way-sooner.md). |
| tables on disk, a fine table of survival, subgroups and second scores | Ten hospitals had 200 features, two of them on disk. A time had 33 intervals, beside a risk and a number. Three teams sent networks that moved one patient of a small subgroup, or nobody. That patient's hospital missed four of eight scores, which were made again. | Nothing. Each of the 12 scores was the true counts and one draw from each hospital's key, with 0.98 to 1.02 of σ left in its 3,480 cells. The strongest correlation among 66 pairs was 2.7 standard errors. |
| widened noise | The same with 8 features, a budget for 16 scores, and another hospital away. Four scores were widened. | Nothing. Each had one draw of its last width, and 0.99 to 1.03 of σ. `audit` passed. |
| withheld figures, and sizes | Those scores were compared with what `verify` makes of their receipts, and a member measured the patient's hospital's reports. | Nothing. Figures and reasons follow from the public counts. A report's size went by its width alone. |
| long proofs that let others go first | Five hospitals had 710,000 records on disk. One team sent the forest of P41, and a second a lesser one a moment later, which was scored first each time. The sample was 200. A member timed both steps of both. | Nothing. The best of eight guesses was right in 6 of 19 tries, where chance gives 4. |

Without nodes, both steps of a proof were timed on 100,000 records in one cell and in up to 2,464, for a risk, a number and three tables of survival. No difference was told from the machine's noise.
But the second step took twice its estimate with 544 cells, and over three times with 2,048, on any records. Such proofs missed their slots, until the fifth attack.

These were only read: claims that a model failed, which no proved model is known to bring about; the rules for finals of S111 and S122, beyond their own tests; and runs in parts.
A long proof that is ended keeps its tier for a fixed time, but frees its cores and its memory as soon as it stops. That could show how far it had come, which is not known to depend on the records.

## A fifth attack, in pass 3

It ran on real nodes and four busy cores, with default timers and noise at an ε of 8 for 300 teams. Each score had to be the true counts and exactly one draw from each hospital's key. It looked at counts and cohorts, and timed nothing on nodes.
Nothing was read. Attempts on the fourth attack's fixes found [P190](bugs/P190-a-stopped-round-shows-its-time.md) and [P191](bugs/P191-padding-stalls-a-slow-hospital.md).

| tried | how | read |
| --- | --- | --- |
| claims and second scores, with labels and packs on disk | Ten hospitals had default settings, and three of them 140,000 records. Three teams sent proved networks that moved one patient, or nobody. That patient's hospital missed four scores. It came back with an error planted in its prover, claimed a second score, and then lost its folder. | Nothing. The four first scores had one cohort of five, and all second scores had all ten. 0.90 to 1.09 of σ was left in the nine scores. |
| a final with a hospital that finishes nothing | The same hospital failed on all three finalists, and then came back without its folder. | Nothing. All three had the other nine, with 0.98 to 1.06 of σ left, and none was scored again. The strongest correlation among all 66 pairs was 3.4 standard errors, which chance passes about once in 20. `audit` passed. |
| images | Hospitals with default settings were offered records of 16 × 16 with proofs, and of 12 × 5,000 on default terms. | Nothing. None enrolled for the second. In the first, a model that cannot be proved was refused, and three scores had 0.85 to 1.12 of σ left. |
| runs in parts | These need `allow_unproved_models`. A model of 36 MiB ran at two hospitals with one core and little memory, beside four heavy ones. | Nothing. All five scores had all hospitals, and 0.93 to 1.11 of σ left. |

The comparison of sets in parts was only read: equal keys fall in one part, and an id's key is the same hash on disk and in memory. A finalist that only some hospitals fail, subgroups and widened noise were not part of it.

**Proofs that missed their slots.** In processor time, against a rehearsal in the same minute, the estimate did lack two terms.

| | before | after |
| --- | --- | --- |
| the first step of a linear model on 200 to 2,000 features | 2.0 to 3.2 times its estimate | 0.6 to 0.8 |
| the second step with 544 to 2,112 cells, where it used buckets | 1.6 to 4.0 | 0.7 to 1.0 |
| the second step with 64 cells, which is unchanged | 1.1 to 1.3 | 1.0 to 1.4 |

A value takes 2 ns to load where 0.7 was allowed, and a cell 4 to 6 µs for each page where 1.3 was. Both are now allowed for, beyond 32 features and 128 cells. A page with more cells than about a quarter of its records
is now committed to without buckets, which gives the same point. Slots are longer for that: the first step's by 2.6 times on 2,000 features, and the second's by 1.4 with 256 cells and 2.1 with 544.
A model's cost rises a little with over 128 cells. `proving.TestWorkAllowsForWideRecordsAndLargeTables` holds the terms.

This was not counted as a bug. Equal and varied records differed by up to about 6% in those second steps, in either direction, which was not told from the machine's noise. The longest took 1.2 s, far from any stall time.

## An attempt on the fifth attack's changes, in pass 3

It found [P230](bugs/P230-a-higher-estimate-refuses-old-receipts.md) and [P231](bugs/P231-large-tables-without-avx2.md). The rest held.

- **Costs and room.** Old and new estimates were compared on 11 shapes of challenge, each with a circuit of 100 bits and one of a million. Room in a report was the same in all, and a record's cost rose by at most 2.6 µs, where the usual limit is 25 ms.
  Members must agree on that cost, and it does not depend on the processor. With a sample of 800, the longest estimate on a largest set is 26 s, and was 16 for that shape.
- **Nodes.** Five hospitals of 40,000 records on average had tables of 1,200 and 9,900 cells, a sample of 300 and default timers. A linear model was scored in under 2 s and one of the largest circuits in 23, each by all five. With the portable arithmetic, after the fixes, the linear model took 5 s and 23.
- **The two methods** gave the same point in 168 cases, with each of the three kinds of arithmetic. Those had 0, 1, −1 and large values, and pages from one record to full. The method follows from public sizes alone.
  Both read a table at addresses that depend on the records, as the protocol says. Without buckets, equal and varied records differed by up to a fifth in either direction, which was not told from the machine's noise.

The workloads that prove inference have 32 features and at most 220 cells, so by arithmetic a record costs at most 0.7 µs more. None was run, and no job was stopped on nodes.

## What is left

- A proved forest that is too small to be padded takes up to about 5% longer on varied records. The second step of a proof differed by up to 8% in one of four shapes, and by 3% or less in the others. That was not told from the machine's noise, or attacked.
- On this busy machine, large forests' proofs took up to 1.6 times their estimate, and so missed their slots on any records.
- Processors of different kinds may round differently, which would let an unproved model recognise a hospital. Only one kind was at hand.
- The attack on P40 had a budget for three scores. Under one for 300 teams, it would take thousands of scores.
