# A second hostile review of the proofs

2027-01-04

Since [the first review](2027-01-04-spot-check-review.md) the protocol has gained several tables in one proof, signs for each hospital's noise, one check of a report's two proofs,
assigned checkers, challenges on the same records, and SHA-256 in its transcripts. So it was attacked again in the same order: from
[protocol.md](../docs/reference/protocol.md) alone, with a second verifier, and only then from the code. **This is no peer review, and no formal proof.**

No way was found to make a false proof count, or to learn more from a proof or a sum than the documents say. Three flaws were found around them. Each is fixed, with a test that failed first.

## What was found

### A member that was behind called a true report false

A report's coin names the sharing under which it was tossed. A member that had not yet run the block of a handover or a resharing did not know that sharing, and took
the error for a false proof. It then accused the hospital. A lie goes on record with f+1 accusers, on the ground that one of them is honest and has checked. So one honest member
that was a block behind, and f liars who joined it, could put an honest hospital on record and bar it. Shares had always been protected from this, and coins were not.

| option | |
| --- | --- |
| wait for the sharing to appear | a made-up sharing would hold a request open |
| excuse only sharings above the latest | it would rest on ceremonies being adopted in the order of their numbers, which nothing else needs |
| **refuse any unknown sharing as not found, before a proof is checked** | the hospital sends again, as to any member that is behind. A made-up sharing is then malformed, and no lie on record |

The test is `proving.TestACoinFromASharingThatIsNotKnownYetIsNoLie`.

### An amendment could unblind a final

The text said that a later challenge's final on the same records closes no earlier than the first's. The ledger checked that only at admission, so f+1 members could then put
the first one's close off, and its teams would see scores on their final's records while they could still submit. The threat model knew it, and the protocol said otherwise.
Such an amendment is now refused until the later close has been put off too. The scenario `same-records` has the case.

### A liar's next report could be acknowledged and dropped

A member that steps in for late checkers, and finds a proof false, accused the hospital and only then freed its seat. A report that came in between was acknowledged, and neither checked nor stored.
`tallies.TestAMemberStepsInForLateCheckers` had failed once on a busy machine for this reason, and fails at once with a pause between the two steps. The seat is now freed first.

## The second verifier

The first review's verifier covered the proof of inference and the coin. It was brought up to date from the text, and extended to the row proof, sums, noise, shares, key generation and whole receipts.
It uses `ristretto255` and the generated messages, batches nothing, and is kept outside the repository. It agreed at its first run, on the vectors and on 30 receipts. After the change of hash it agreed on all of these:

| | |
| --- | --- |
| vectors of the row proof, and of the proof of inference, each with its reason | 95 of 95, and 99 of 99 |
| vectors of sums and shares, of noise, and of the noise's sizes | 48, 8 and 8: all |
| vectors of the coin, of key generation, of strides and of bounds | 20, 54, 7 and 7: all |
| real receipts of 11 challenges, with linear models, forests and networks, and one of a final | 34 of 34 |

The challenges were exact, sampled and unproved, with and without noise. They had a rare class, three classes with bins, two labels, a time, a number, and all four kinds in seven tables with two groupings.
Eight more receipts came from a benchmark in which a hospital was killed, two of them over 6 hospitals of 11. Those agreed too, apart from inference, for which they had no model's file.

It took each integer model's encoding from our converter, and checked that against the ledger's digest. It does not cover the conversion, an enrolment's own row proof, metrics, handovers, or short and training receipts.

One sentence was wrong: a receipt's report had a coin "exactly if" its tally is sampled, which left out the exact proofs that may stand in. These had to be guessed, and are now said: the order of a report's constraints
with several tables and subgroups; which side of the threshold its own bin is on; how many rows a time has; under which sharing the noise's coin is proved; and that a set's sum has its noise added.
The order of an enrolment's constraints was unclear too. The arguments for soundness now count a collision of SHA-256, and the text says that nothing ties a record's rows in different tables.

## The kernels

The bounds on limbs were worked through by hand, for IFMA and for the doubles that stand in without it. The tightest is column 1 of a doubling's last product, which takes 936 of its 1,024 units.
The kernels were then run against the libraries on limbs of all ones, all zeros and near the modulus. Nothing differed. The times are of 20,000 calls on a busy machine, and can show only a gross leak.

| | with IFMA | without | portable |
| --- | --- | --- | --- |
| 19 million products of scalars, with half of the sums aimed at such a result | agree | agree | |
| 20,000 encodings at the edges, of which four in five must be refused, in any lane | agree | agree | agree |
| 400 sums of up to 1,500 points, with repeats, negatives and the identity: Pippenger, Straus, tables and subsets | agree | agree | agree |
| Welch's t between the times for secrets of 0 and random ones: a table, and Straus | −0.2, 0.6 | 0.1, −0.3 | |
| the same for a routine that is not constant time, as a control | −257 | −167 | |

The first control could not fail: Pippenger in lanes adds a zero digit like any other, and gave −2.0. The one above is the library's routine for a few points.
These tests were thrown away, since they added nothing: of three errors planted in a reduction, they and the kept tests caught the same two. The third cut a margin from 2 to 1, and no input was found that needs it.

## Attacks that failed

These were followed through on paper and then in the code.

| attack | why it fails |
| --- | --- |
| moving a record, an outcome or a count from one table to another | each zone has its own X, each table its own power of μ, and the model's digest has each count's table |
| swapping tables' commitments | the enrolment and the commitment are hashed in order, before ζ and μ |
| spreading lies over the tables, so that each has few | the same places are sampled in all, and a place is misreported if any table is wrong |
| cancelling an error in the claim about the ciphertexts against the row proof | each of the five equations has its own private weight, and the claim is about the bytes that both proofs hashed |
| blame that falls on a neighbour in the batch, or a good row proof that hides false counts | the batch is halved, and the lone report's equations are tested one by one |
| a verdict that blames nobody | the only such error is about the statement, which comes from the ledger |
| memory or a cache that one proof leaves to the next | pooled points are decoded over, and feature commitments are found by challenge, hash and size, and held against the model's schema |
| counting with fewer than f+1 checkers | no path vouches as a checker without the check, and a handover takes the retired member off the list |
| one record in more counts than were charged | it is in one cell of each table and part, and M is not decrypted beside H |
| choosing one's signs | they follow from the enrolled key and a coin that is tossed after the seal |
| two budgets for the same records | each part is fixed at admission, and no amendment touches it |
| training on a challenge that never opens, whose records the hospital then takes to be free | no cell forms until it opens, and a closed one cannot open |

## The earlier findings

Every flaw that the [first review](2027-01-04-spot-check-review.md) and [the reading of the privacy promise](2027-01-04-privacy-review.md) fixed still has its test. Of what they left open, a false proof that is sent only to members who
do not check it now goes on record, and the kernels and the accounts of training jobs have been read. The rest is still open, and the [threat model](../docs/explanation/threat-model.md) has each:

- Lies about noise still help the best of many tries. Signs for each hospital made that smaller, and did not end it.
- A member that loses its disk forgets whom it gave a coin. The published bound does not allow for that.
- A tally that is sealed twice, which takes a fork, loses noise.
- A claim of an overrun is an exact bit about a hospital's features, and a model that crashed the runtime would move many counts.
- Knowledge and hiding across many proofs are only sketched, in the protocol.

A false report stays off the record if it comes after the seal, or if every member that took it unchecked restarts. It never counts. The conversion from ONNX was not reviewed.
