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

## What is left

- A proved forest that is too small to be padded takes up to about 5% longer on varied records. The second step of a proof differed by up to 8% in one of four shapes, and by 3% or less in the others. That was not told from the machine's noise, or attacked.
- On this busy machine, large forests' proofs took up to 1.6 times their estimate, and so missed their slots on any records.
- Processors of different kinds may round differently, which would let an unproved model recognise a hospital. Only one kind was at hand.
- The attack on P40 had a budget for three scores. Under one for 300 teams, it would take thousands of scores.
