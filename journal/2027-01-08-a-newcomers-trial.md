# The manual, tried as a new user would

The question was whether the shortened manual is enough by itself. The trial used the README, `docs/`, the READMEs of the package and the examples, and the commands' own help, and no code.
It ran on three cores of a machine whose load was from 30 to 230, so its times are only upper bounds.

## Setting up

Four members, six hospitals, an organiser and two teams each had a folder and a home of their own, and kept their default settings. Three hospitals had files as spreadsheets and R save them:
with semicolons and decimal commas, with every cell quoted and `NA`, and as UTF-16 with tabs and capitals. The table had gaps and a category.

| | before | now |
| --- | --- | --- |
| commands until both teams have joined an open challenge | 93 | 34 |
| files passed by hand | 35 | 6, all among the founders: three cards, and three copies of the trust file |
| codes passed by hand | | 9 |
| files edited | 6 | 1, the challenge's |

The 34 take the short forms, `member init --run` and `hospital enrol --run`. They leave out what the guides advise and nothing requires: `doctor`, `challenge check`, `hospital check` and `challenge show`, which would make 52.
Nor do they count a team's first submission, or confirming fingerprints by another channel. No step failed.

## What was tried

| | what happened |
| --- | --- |
| `make demo`, and the tutorial | Both ran as written, the first in 56 s. The tutorial's figures came out to the last digit. |
| a logistic regression from Python, with noise | Its AUROC was 0.769 (0.757 to 0.782), and scikit-learn's on the same records 0.771. |
| joint training, with gaps and a category | 40 rounds took 15 s. The model scored 0.775, and 0.774 in ONNX Runtime. |
| two patients withdraw | Scoring went on. An unknown id was refused. |
| three members are added | It took effect within 7 s, while a team had eleven scores one after another, in 1.5 to 3.5 s each. |
| a member goes back to a backup from before that | It was whole and ready in 2 s. |
| receipts from before and after, and the job's | All verify against the first trust file. |
| a hospital adds a worker, which is then killed | The worker joined and got both sets, and a score came before and after. Nothing showed which machine had run the first. |
| the close, the final and the audit | Both finalists were published within 12 s of the close, over all six hospitals. The audit passed. |
| the pages in Chromium, 390 and 1,200 pixels wide | Nothing was cut off or overlapped. |
| the offline checker in Chromium | It passed a receipt of the seven members, with its model, against the first trust file, in 1.3 s. |
| DICOM series, NIfTI masks and WFDB records of 20 patients | Every converted value was the source's, with slices shuffled and half of the masks stored flipped. |
| their Dice, surface Dice and HD95 | The score gave 0.6805, 0.7272 and 13.532, and MONAI 0.68055, 0.72724 and 13.531. For one patient, `model check` gave 0.8992, 0.9661 and 1.065, and MONAI 0.89926, 0.96617 and 1.063. |
| a head on MiniLM's embeddings of notes, with noise | It was proved, and scored 0.892 (0.868 to 0.917), against scikit-learn's 0.891. |
| a PyTorch network of two convolutions on 3,000 PNG files, with noise | After the fix of W622, it was proved exactly in 21 s, and scored 0.991 (0.979 to 1) in its bins, against PyTorch's 0.999 without them. |

## What was wrong

No score was wrong, and nothing was lost. These are mended:

- [W620](bugs/W620-the-founders-quorum.md): after members were added, `consortium show` gave the old quorum.
- [W621](bugs/W621-a-second-reader-of-tables.md): the Python converters refused tables that a node reads.
- [W622](bugs/W622-adaptive-max-pooling.md): PyTorch's global max pooling could not be proved.
- [W623](bugs/W623-the-size-of-the-sample.md): the terms overstated the spot check's sample.
- The challenge's template and `keygen member` each named only the older next step.
- `challenge check` said nothing of a description that was still the template's, and `hospital check` nothing of a training set.
- A member that was added called itself `newcomer` in its log, and the audit counted 41 rounds for a job of 40.

These are left:

- A member that admits a challenge is told the noise's error on 100,000 records, since `expected_records` is not among the terms. Here that was 0.0015, and the organiser's own check gave 0.0041.
