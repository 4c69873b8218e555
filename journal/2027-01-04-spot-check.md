# A spot check of inference, in place of the exact proof

2027-01-04

## The problem

[The exact proof](2027-01-04-inference-proof.md) costs time in proportion to the records. With it on, the rush's machines saturated at 0.26 scores a second, and the
rush needs 12. For 50,000 records it takes 1.4 s for a linear model and a minute for 50 trees, and a score has 2 million. No tuning closes that.

## The design

A hospital commits to every record's outcome, and proves that its encrypted counts are exactly their totals. That part does not depend on the model, and
takes about half a microsecond for a record. A coin then picks a sample of fixed size, on which it proves inference. The price is that a few records can be
misreported unnoticed: 3,720 of 2 million at stride 256, at a chance of 2^−20. [docs/reference/protocol.md](../docs/reference/protocol/inference.md#the-proof-of-inference) has it all.

A sample of every record is an exact proof, so the old engine is gone. It is in the history, up to the commit "Delete the old proof of inference".

## Old against new

One core, 50,000 records of 32 features, and random models. The machine was a Zen 5 with IFMA, shared and very busy, with a load of 20 to 200 on 32 cores.
So these are the best and the worst of three runs, and the old verifier has one. **None is from a quiet machine.** The two engines' circuits for a model
are alike but not the same. The new prover's time includes evaluating the model, and both include the check of their own proof.

| | | logistic, 64 bins | linear, 10 classes | 32-64-10 network | 50 trees of depth 6 |
| --- | --- | --- | --- | --- | --- |
| prove, s | old | 0.68–0.75 | 1.4–2.4 | 9.7–15 | 53–63 |
| | new, exact | 0.43–1.2 | 0.54–1.2 | 1.9–2.4 | 5.8–9.2 |
| | new, stride 250 | 0.05–0.11 | 0.04–0.06 | 0.06–0.09 | 0.11–0.15 |
| check one of 40, ms | old | 4.1 | 5.4 | 10 | 31 |
| | new, exact | **8.4–14** | **9.7–13** | **16–19** | 30–52 |
| | new, stride 250 | 1.1–2.0 | 0.9–1.1 | 1.6–1.9 | 2.4–3.4 |
| proof, kB | old | 35 | 54 | 86 | 219 |
| | new, exact | **109** | **159** | **309** | **609** |
| | new, stride 250 | 12 | 14 | 27 | 34 |

So an exact proof is now three times as large, and up to twice as slow to check. Its chunks are shorter, since the layout that suits a sample of 200 records
weighs the mask heavily. It is faster to make for all but the smallest model, and seven to nine times for trees, because gates that share a side are merged.

A whole score, with 40 hospitals of 11,686 to 467,448 records and a sample of 8,000 (`BenchmarkScore`, four runs, and one with AVX2 alone):

| | logistic | linear | network | 100 trees, 10 classes |
| --- | --- | --- | --- | --- |
| all 40 prove, CPU-s, without evaluating | 1.7–2.6 | 1.6–2.2 | 2.3–2.7 | 5.6–7.2 |
| with AVX2 | | 4.9 | 6.9 | 16.5 |
| one member checks all 40, ms | 44–54 | 42–79 | 56–78 | 148–231 |
| in batches of 4 | 52–64 | 52–68 | 73–91 | 176–240 |
| with AVX2 | | 79 | 126 | 396 |
| all 40 proofs, MB | 0.48 | 0.53 | 0.83 | 1.47 |

The largest hospital enrols in 1.8 to 3.2 CPU-s. With its records in memory, its process peaked at 249 MiB for 100 trees, 416 MiB for 1,000, and 330 MiB for an
exact logistic model, which took 4.0 to 7.0 CPU-s. **A circuit near the limit does not stay under 1 GiB:** 240 trees of depth 12, with a million bits and 7.9 million
coefficients, peaked at 1,233 to 1,446 MiB with Go's default collector, and at 1,043 with `GOGC=25`. The records, the model and its circuit are 485 of that.

## Where we left the first sketch

A prototype had shown that the idea works. These are the changes, and why.

**No proof at enrolment.** The sketch proved every feature's range once, at stride 1. With the old engine that took 1.2 to 2.0 s and 67 kB for 50,000 records,
and the new layout would have about tripled the bytes, for every receipt to carry and every client to check. But a sampled record is written as bits anyway, and bits
that reach exactly the span cost nothing more. A record that is out of range can never be proved, so it is just one of the misreported records that the bound already allows.
The rows and the front are checked for all records by the sum of reciprocals, with a separate X behind the front. An enrolment is now 3.2 kB for 50,000 records, with nothing
to verify, and the rule "a proof means nothing unless another has passed" is gone. What we lose: a hospital with a useless enrolment gets a seat, as one that never reports always could.

**The joint counts are always committed.** The sketch tied the reciprocals straight to the ciphertexts, which works only if each cell has a ciphertext of its own. Groupings and
the front both break that. One more strip, folded by Schnorr's challenge, serves every case, so there is one path and not two.

**The circuit has no row.** The hospital commits to outcomes, and not to cells. So a model's circuit is the same whatever the subgroups are, and the commitment can be made in constant time.

**Records take turns, 64 bits at a time.** In the sketch they lay one after another, so a verifier went through the circuit once for each record of a chunk. Now every weight is a product
over the bits of an index, and it goes through once. `one` is a committed bit with a claim of its own, which saves a second pass for the constants.

**Wires that are sums.** A tree's node is the sum of its children. Without such wires a leaf appears once for each level above it, and default forests are deep.

**Full-size challenges for the pages.** The sketch used 128 bits, to save multiplications. All arithmetic on vectors now goes through one routine of 80 lines of assembly, and
the pages' fold is the same few lines as that of the gates. It was 9% of the prover's time.

**A bound that is 5% higher.** The first figure, 3,542, holds for a number of absent seats that is fixed beforehand. Liars choose that too, after their coins, so the chances for each number must
add up. That gives 3,720 with none absent, and 4,943 in place of 4,485 with one of 40.

## Making it faster

The verifier's time is spread thin: for linear models and networks, 47% in the one large multiplication, 12% in hashing for challenges, 11% in decoding points, and 8% in arithmetic on scalars.

| change | gain | kept |
| --- | --- | --- |
| Add eight pairs of points in one call with IFMA, with 10 carries in place of 14 | 10% of a multiplication of 4,096 points, in both the best and the median of 15 alternating runs. We had expected 35% | yes |
| Pick Pippenger's buckets in assembly | 5% in the best of 25, and 13% in the median | yes |
| Size the verifier's lists beforehand, and reuse them | 18 MB allocated for a linear score became 11. The time was lost in the noise | yes |
| Keep the sums that gates need in one array | for 1,000 trees, 27% of the prover's profile became 11%. The total moved less than its noise | yes |
| Fold the bits and take the next cross term in one pass, on several cores | none that we could measure on this machine | yes, since only that lets a long chunk use more cores |
| Arithmetic on scalars with IFMA | about 7%, by counting instructions | not built |
| Take the decoded ciphertexts from the row proof | at most 6%, by the profile | not built: the statement would have two copies to keep equal |

Over half of a small hospital's time is fixed: the masks and the last argument. Masks could be made in idle time. We left that, since a score's hospitals take about 3 of its 10 CPU-seconds.

## How we know that it holds

The prototype's first version passed any counts, and its tests missed that, because they only gave false inputs to an honest prover. So our tests have a second prover, written on whole
vectors from the definitions, that can put any scalar anywhere. It makes 43 forgeries. For the 15 that exploit an order or a weight, the test first shows that the forgery **passes** a
verifier with that one mistake, so that we know the attack is real.

- One of the first forgeries that we ran made the verifier panic: it passed on a missing equation when the last sumcheck failed. Every honest test had passed.
- We then planted 34 faults, such as a check left out, a claim with the weight 0, or a blinder of 0. **Eight survived.** Our forgeries spoiled both sides of a sumcheck at once, so either
  claim alone caught them; one did not put its error where we thought; and nothing looked at the masks' own blinders. With those mended, all 34 are caught.
- Lies are caught as the theory says. Of 300 whole proofs, 141 passed with 12 lies scattered at stride 16 (138.3 expected), 49 with 6 in a front of stride 4 (53.4), 77 with 12 in one
  stride (75), and none with a whole stride false. Each verdict was exactly whether a lie was in the sample.
- The simulator of the argument for hiding is a test too. It passes for an enrolment and ciphertexts that are random points.
- A dense verifier in Python, which follows the protocol's text and shares no code, gave the same result on the 80 vectors that spell out their circuits. Its author also wrote the text, so that finds
  slips and not gaps. It is not in the repository.
- Fuzzing found nothing, in 1.2 million changed proofs and 10,000 whole proofs of odd sizes.

## What got weaker

- The bound, unless the stride is 1. And t members together can foresee the coin.
- The prover reads tables at addresses that depend on each record's row and outcome. The old one did not.
- A single lane is no longer proved, but only their total, by the row proof. Lanes are never decrypted.
