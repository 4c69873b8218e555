# Pads in place of the mask, and a one-round opening

## The problem

A proof hid its folded vector behind a uniform mask of the same length, and opened it by an inner-product argument. Committing to that mask and folding the generators were a third of the hospitals' arithmetic,
and over 40% of a small hospital's.

## The choice

About 90 committed pads hide the scalars that are sent, and one round opens the last strip from fixed tables. [The protocol](../docs/reference/protocol/inference.md#the-messages) has it.
By itself it [took](2027-01-08-faster-prover.md) the desk's mix of reports from 23 to 10.5 ms at 534 records, from 45 to 35 at 23,372, and from 378 to 342 at 467,448.
Members and bytes gain nothing: a score's reports are 1,488 kB for a linear model, 1,774 for the network and 2,536 for 100 trees, where they were 1,487, 1,846 and 2,503.

It costs tables of 1.5 kB for each entry of each width. A hospital makes them while it waits for its first coin of that width.

| question | answer |
| --- | --- |
| Which field names the proof's version? | `proof.version`, and not `report_format`. A finalist or a second score inherits `most_records`, which was worked out for the size of its submission's proofs |
| A frozen copy of the package for version 1? | No. Hospitals must still make those proofs, on the same enrolments, and steps 2 to 14 are the same. Version 1's first and last steps are in one file, and its vectors, forgeries and simulator still run |
| Does the prover still check its whole proof? | Yes. The prototype checked only the scalars |

## How it was checked

- The 54 forgeries run against both versions, and nine more attack the new steps. Eight of those fool a verifier with the matching mistake. The new verifier cannot tell a false claim from a false commitment, so the forger asserts which it made.
- A simulator with no records passes. With the challenges fixed, the scalars of many proofs span their whole space, and one dimension less without any one of eight chosen pads.
- It was checked independently, by a verifier and a prover written from the specification alone. That verifier gave the same reason on all 109 vectors, and passed the 20 proofs of four real receipts.
  96 lies with cover-ups, and 130 changed messages, were all refused. That check found one unstated condition, N′_0 ≠ 0, which holds.
- Sumchecks now see secrets. The last stage took the same time on zeros as on real records, to within 5%, on a busy machine.

It has not been peer reviewed.
