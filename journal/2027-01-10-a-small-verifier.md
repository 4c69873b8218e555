# A small verifier

> **Superseded in part.** Version 1's converter and formulas are [no longer copies](2027-01-10-pins-in-place-of-copies.md).

A receipt is worth as much as the review of the code that checks it. That code imported 78,200 lines of this repository, among them every prover and the ledger's rules.
It now imports 49,500, or 37,200 without version 1's formats and what only they need. The aim was 45,000 in all, and we missed it.

## What changed

- **Each prover is in a package inside its verifier's**, with a name that ends in `prover`. A test of imports keeps those, and the rules, out of the check of a receipt.
  The price is that about 200 names are exported only for provers and for tests that forge proofs. The tests moved with the provers, since they need both sides.
- **Version 1's prover of inference is deleted.** Its frozen vectors and the golden receipts are what now test its verifier. The tests that its proofs hid the records went with it.
  The row proof of version 1 is still made, since enrolments and the dealing of keys use it.
- **One function chooses a report's format**, `form.FormatOf`, and one the formulas of its figures, `metrics.MethodOf`. Before, three flags went through proofs and metrics.
- **A model that was submitted under version 1 gets today's proof** if it is scored again, over the same enrolments. Its cost is within 8% of what was vouched for, so nobody vouches again.
  Its room is the same up to 2^20 records, and is capped there: from 3.3 million, today's proof of the smallest circuits would pass the 8 MiB that a report may have.
- **Version 1's check of terms is deleted,** with its targets, bins and scales: 1,400 lines. We had believed that later rules refuse some terms which it admitted.
  Of 62,735 drawn terms that it admitted, today's check refused none. The 119 that cover its limits are now vectors, with a digest of the tables and bins that it gave.
  We planted nine changes in the shared code, to limits, placeholder bins, the logarithm, rounding to a grid and scales. Each failed those or the converter's vectors.
- **What the check never calls has moved out,** where it had a job of its own: the Merkle tree's store, fitting bins, judging masks, patients' files, reading a model's outputs,
  and saving keys. That took 2,400 lines from the review, and added about 90 to the product.

## What is left

Version 1 accounts for 12,300 lines: its converter, the admission of ONNX that this needs, and its formulas. Its receipts name an ONNX file, so their check must convert it again.
Only a decision to stop checking such receipts in the same program would remove those.

We compared those copies with today's code, declaration by declaration.

| copy | lines with the same text | of those, resting on nothing that differs | why it stays a copy |
| --- | --- | --- | --- |
| the converter | 1,550 | 330 | The rest work on units and forms that have since changed. Its limits on drift decide which file a training job has, and its vectors hold only models that it accepts. |
| the formulas | 520 | 170 | The rest read a table whose noise is now treated differently. What remains is scattered, in pieces of a few lines. |

About 4,300 more lines are imported and never called, by a count that follows each declaration, and that found 6,700 before the moves. They include counting records, discrete logarithms, opening deals,
and provers' arithmetic. The larger ones share private types with code that is called, so we left them.

## Speed

The arithmetic was not touched, and proofs take what they took. `BenchmarkHospital` on 23,372 records, 20 proofs of each of five models, took 19.23 s of CPU before and 19.24 s after.
The two programs ran at once on one core, so that both met the same load. Six shorter runs of that kind, with more of their time in setting up, were 0.5% to 2.1% slower.
Runs in turn on the busy machine had medians up to 13% slower, with ranges of a quarter, which overlapped.
