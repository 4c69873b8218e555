# What a hospital accepts by default

## The problem
Three guards were off unless somebody thought of them. Each was reproduced on real nodes.

| default | what followed |
| --- | --- |
| No limit on ε | A hospital enrolled at ε = 32, δ = 0.01, where teams can guess 99.8% of outcomes, against 77% at 8 and 10⁻⁶ |
| No sample meant no check for recognisable records | The organiser decided whether the hospital's guard existed |
| Ids were read only from a column `id` | With `ID`, 100 repeated patients and 200 shared with the final were enrolled in silence |

## Decisions
**Both numbers are limited as they are stated.** Converting every budget to δ = 10⁻⁶ would admit ε = 1 at δ = 0.01, which is sound for this noise. But a privacy officer reads the two numbers, and should find neither above the limit.
The same limits hold for training.

**A sample of under 50 records cannot pass a set,** though it can still fail one. The classifier must beat luck by three standard errors. With 20 records on each side that takes an AUROC of 0.89, where the aim is 0.7.
At 50, against 150 of the hospital's, it takes 0.7. A smaller hospital's check is still weaker than that: 0.75 with 40 records and a sample of 400.

**Ids are stated, and not guessed.** A list of likely headers would miss the next one. So a set has `id`, or `id_column`, or `one_row_per_patient`.
Tried as a new user would, that still enrolled an export whose `id` numbered the visits beside a `patient_id`, and two sets with `ab50` and `AB50`. So a rival column makes the hospital ask which is meant,
and a new set's ids are also compared loosely. Folding all ids was rejected: it would stop an enrolled set whose pseudonyms differ only in case. Rows that are doubled under fresh ids in one file are not found.

**Defaults judge only what is new:** a set that the ledger lacks, or a training budget that grows. Otherwise an upgrade would take hospitals out of open challenges, and their cells with them. A limit that is written out still stops reports.

**Enrolled sets keep their commitments.** Ids are part of the commitment, and the ledger does not say which version enrolled a set. A mark in the data folder would be lost with the disk. So a set that does not give its commitment
is read as version 1 read it. The first plan then attached the newly found ids to it, which would have stopped a hospital whose two files each number their rows from 1. Those ids are now held only against new sets.

**`init` writes dotted keys** for routes and training, since any table takes in the lines that follow it. Ordering the tables would not do: a challenge's training must come after the challenge.

**A key that others can read is refused where it is read,** so every command and the Go package do so. A warning at a node's start had missed `enrol` and every team's command.

## Tests
The lab's hospitals overrule a default only where their plan needs it, apart from ids, which made-up patients may lack. Tests that list a challenge with no sample by hand now set `allow_recognisable_records`:
those in `targets_test.go`, `golden_test.go`, `reuse_test.go`, `spent_records_test.go` and `restore_alarm_test.go`. `institutions.txtar` and the systemd check also state one row for each patient. No assertion changed.
