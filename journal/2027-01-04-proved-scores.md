# Proofs of inference on the ledger and in receipts

> **Superseded.** The spot check [goes through the product another way](2027-01-04-proved-by-default.md).

The proof itself is in [protocol.md](../docs/reference/protocol/inference.md#the-proof-of-inference), and the model that it is about in
[integer-models.md](2027-01-04-integer-models.md). This entry is about the rest. Figures are from a shared 32-core machine with a load
of 150 or more, so CPU times mean something and waits mean little.

## A verifier needs the weights, and a receipt is public

Only members and enrolled hospitals may fetch a model, but anyone may fetch a receipt.

| option | why not |
| --- | --- |
| Put the integer model in the receipt | It gives every team's model to its rivals. |
| Prove against a commitment to the weights | The linear layers are cheap because the weights are public. And a commitment is tied to the submitted file only by the members' word, or by a proof about parsing ONNX. An outsider would trust the quorum all the same. |
| Leave the proofs out of the receipt | Then nobody can check them later, the team included. |
| **Carry the proofs, and a digest of the model** | Chosen. Whoever has the file checks everything; anyone else is told plainly that one step rests on the quorum. |

The team is the party that a lying hospital would most likely harm, and its client checks every proof by itself. A winner
who publishes its model makes its score checkable by all. We did not build the second option, so its cost is a guess.

## Who says that a proof is due

The ledger's rules never see a model, so they cannot tell whether it can be proved. A hospital must not decide, and a team's
own claim could be false. So each member's vouch for a submission names the integer model's digest, or none, and vouches count
together only if they agree. A liar that speaks first makes an offer of its own that never reaches a quorum.

## Columns need no pending state

Reports and models reach the ledger through vouches, each with a record of who has vouched so far. For columns that would mean
a seat that exists and does not yet count, in every rule about cells and openings. In its place the hospital collects a quorum's
signatures and puts them in its enrolment, which counts at once or not at all. The enrolment's proof has no ciphertexts in it,
so it does not depend on the collective key. Each report ties the labels to the enrolled class counts anyway.

## Features for models that are not proved

They get the rounded features too, or two scores on one board would be about slightly different records. The hospital keeps the
file's own values as well, since it finds overlaps with other sets by them. That is three copies of the features: the hospital
with 467,000 records of 32 features peaked at 425 MiB with logistic models. A record that is off a scale is refused, not
clamped: platelets counted for each microlitre would otherwise all become 8,000, and nobody would be told.

## Long proofs

A 32-64-10 network on 500,000 records takes some minutes of one core, and the stall time is 60 s. Letting a hospital say that
it is still proving would let a staller say the same for ever. So the quorum's vouch includes the proof's estimated cost, and
the stall time grows by twice that, for that hospital's number of records. In a run on six cores in which one hospital held
498,000 records, and the models were networks and linear ones, the longest wait was 88 s, nobody was left out, and that hospital
peaked at 610 MiB. A prover takes up to 100 MB for each core that it is given.

## Batches

Most of the cost of checking is shared by a batch. In 12 scores at the size of `proved.json`, a member spent 3.6 s of CPU on each
when a proof waited 250 ms for others. Reports come over several seconds, and all but the last wait for the largest hospital
anyway. So a proof now waits up to 1 s unless every seat has sent one, and the figure was 2.9 s. Both include 870 reads for each
score, and each is one run.

## With it off

Three alternating runs of a burst of 250 linear models, with 4 members and 12 hospitals, before and after this was wired in:
0.70, 0.94 and 0.73 s of CPU for a score before, and 0.74, 0.82 and 0.73 s after. The difference is within the noise. What is
added on that path is a few comparisons.

## What the tests missed at first

The first run on real processes failed its audit: the audit builds each row of a board with code of its own, and did not know
the new field. That is what the second copy is for. We also ran 22 of the other tests on real processes once with proofs on, through
lost disks, lies and changes of members. That found the broken ties in [integer-models.md](2027-01-04-integer-models.md#surprises). After the
fix 21 passed; the other makes its own reports, with no proof of inference.
