# Frozen encoders

## The problem

No proof can cover a transformer: MiniLM takes 1.4 billion products on 128 tokens, and a circuit holds 32 million weights. So scores on notes and large images were all unproved,
and needed each hospital's consent. A trial had shown by hand that a head on MiniLM's embeddings is proved in 4 s. What was missing was to pin the encoder, and to say on each score what the proof leaves out.

## Options

| option | why not, or what it cost |
| --- | --- |
| The node embeds its notes each time that it reads its set | A commitment is to exact integers, and another processor rounds a few of a million values otherwise. A hospital that changed machines would lose its enrolment. It would also embed again at each start, and need a tokenizer in Go. |
| The encoder's file goes on the ledger | A new kind of blob, with its own upload, repair and backup, for files that a model hub already serves. A digest pins it as well. |
| Python runs the encoder | Least code, but an organiser's file would then run unconfined beside patients' notes. |
| **A command embeds once, in the sandbox, and the hospital enrols an ordinary table** | Chosen. Enrolment, proofs, withdrawal, training and audit are unchanged. Only the tokenizer runs in Python, from the package `tokenizers`, and its file is pinned too. |

**How a table shows its encoder.** A stamp in a file's metadata would not survive CSV, or a join in pandas. So each column's name holds a digest of the terms: the two files, the pooling, the width and the length at which notes are cut.
A table from another encoder lacks the columns, in any format. That catches mistakes, and no liar, which is why every score says that the encoder is not proved.

**Unit length.** Proofs need a public scale for each feature that no record passes. No bound on an arbitrary encoder's output is known beforehand, so embeddings are scaled to a length of 1, as linear probes usually are, and kept to four decimals.
The length is lost. MiniLM's embeddings are then within 0.00005 of those of transformers.

**Before any model.** A hospital is sent a model only for a tally in which it has a seat, and has a seat only once its commitment is on the ledger. That needed no new rule. A hospital that joins late, and that a team or another hospital has shown a model, could still choose its records by it, as in any challenge.

## What failed

The published ONNX file of MiniLM has opset 11, where Min and Max take no integers, so the first way of clamping its token ids was refused. Less and Where work in every opset.

## Figures

In `make example-notes`, on 5,000 notes at five hospitals, the head's AUROC was 0.8126 with exact counts, against scikit-learn's 0.8123, and 0.8023 with noise.
