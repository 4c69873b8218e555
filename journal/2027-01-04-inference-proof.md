# Proving inference

> **Superseded.** The proof described here was replaced by [the spot check](2027-01-04-spot-check.md).

This is the first engine, which proved every record. [A spot check](2027-01-04-spot-check.md) has replaced it.

## The problem

The row proof shows that a report's counts are possible. A hospital could still encrypt possible but false ones. We wanted
a proof that they are one integer model's results on every committed record, with no trusted set-up, and set these targets
for one core and 50,000 records of 32 features. The protocol is in [docs/reference/protocol.md](../docs/reference/protocol/inference.md#the-proof-of-inference).

All figures are from a shared 32-core Zen 5 machine whose load was mostly between 100 and 300. One binary gave anything from
0.57 to 1.0 s for the same proof, so we give ranges. **None is from a quiet machine, or from one that really lacks IFMA.**

| | prove, target | with IFMA | AVX2 | verify in 40, target | with IFMA | AVX2 | size, target | size |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| logistic, 64 bins | 1 s | 0.57–1.06 | **0.98–1.8** | 15 ms | 4.9–6.3 | 13.6–15.2 | 60 KB | 35 |
| 10-class linear | 6 s | 1.0–1.6 | 2.9–3.0 | 30 ms | 5.8–7.4 | 13–19 | 120 KB | 54 |
| 32-64-10 network | 40 s | 7.0–7.9 | 16 | 50 ms | 12–18 | 32 | 200 KB | 86 |
| enrolment | | 1.4 | | | 8–9 | | | 67 |

Logistic regression without IFMA is at its target only in its best runs. With no assembly at all it took 3.3 s and 36 ms, and
under WebAssembly 260 ms to verify. A proof checked alone costs 21 ms (80 for the network), nearly all for generators that a
batch shares. Committing takes 0.4 s, once.

## A library first

We measured gnark 0.14 (Groth16 on BN254) before writing the prover, on one core. We were generous: the
circuit had the weights built in, used gnark's look-up range checks, and counted only the right predictions, with no opening
of a commitment to the records, no histogram and no ciphertexts.

| | records | constraints | set-up | prove, µs a record | 50,000 records, scaled | ours, µs a record |
| --- | --- | --- | --- | --- | --- | --- |
| logistic | 5,000 | 46,114 | 42 s | 343 | 17 s | 11–21 |
| 10-class linear | 1,000 | 72,313 | 47 s | 2,607 | 130 s | 20–32 |
| network | 200 | 116,229 | 56 s | 18,374 | 920 s | 140–160 |

It verifies in 2 or 3 ms, but misses every proving target by 17 times or more, needs a trusted set-up for each circuit, and
is not constant time. It was three times as fast as we had guessed. We did not measure its PLONK, which needs a set-up too.

## The design

Our first sketch committed to bytes and checked them with logUp look-ups, under sumchecks with committed messages. We did not
build it, for three reasons that came from counting:

- **Secrets.** Committing to bytes is quick with buckets, and counting look-ups with a histogram. Both index memory by
  secrets. Bits can be committed in constant time, four to an addition, and need no look-ups.
- **Memory.** One sumcheck over the network's 3,000 bits a record, at 500,000 records, would hold 24 GB after its first round.
- **Review.** Every message of every sumcheck would need its own mask, and its own part in the argument.

So we fold. Each chunk of records is added, times a challenge, to one running chunk. That costs two additions of scalars a bit
and no multiplication, and memory follows the square root of the records. Starting from a random chunk makes the result
uniform, so all that follows needs no zero knowledge and no constant time. The price is a commitment to that random chunk, and
two points for each chunk in the proof. Chunks of 128 records would have made the logistic proof about 65 KB; we use 256 at that size.

One engine proves any circuit of bits and products, so a kind of model is only a few constraints. A ReLU is a number in two's
complement and one product. Shifting it is free, and nothing needs clamping, because widths come from interval arithmetic.
A tree costs a bit for each leaf and one comparison for each level, not for each split.

**A mistake caught on paper.** Our first order of messages drew the constraints' weights together with the counts' weights,
before each chunk's weighted count was committed. Those commitments could then absorb an error in one chunk and its opposite
in another. The counts now come first, and a test carries out the attack with foreseen challenges.

## Trees, and the largest sizes

| | records | prove | memory | size |
| --- | --- | --- | --- | --- |
| 50 trees of depth 6 | 50,000 | 59 s, one core; 40 ms to verify | | 219 KB |
| 100 trees of depth 6, with the limit lifted | 50,000 | 154 s, one core | 1,336 MiB | 219 KB |
| logistic | 500,000 | 4.1 s, one core; 15 ms to verify | 248 MiB | 160 KB |
| 32-64-10 network | 500,000 | 15 s, 6 workers | 587 MiB | 411 KB |
| 32-256-10 network | 500,000 | 32 s, 32 workers on 18 cores | 1,374 MiB | 1.3 MB |
| 50 trees of depth 6 | 500,000 | 112 s, 10 workers | 1,389 MiB | 1.1 MB |

Memory is the whole process's peak, records included. The last two rows are near the limit of 12,000 bits and products a
record, which is there to keep it under 2 GiB. The wide network took 1,669 MiB until the two sumchecks shared their vectors.
Chunks stop growing at 512 records, so past about 500,000 records a proof grows in proportion to them.

Chunks are folded in turn, so a small circuit gains little from more cores: logistic regression on 500,000 records went from
5.5 s to 3.6 with four, on a machine with none to spare.

## Where the time goes

For logistic regression with IFMA, in the first version: folding 31%, the inner-product argument 25%, committing to the mask 11%
and to the bits 7%, computing the wires three times 13%, and the prover's check of its own proof about 3%. So the part that grows
with the square root of the records is about as large as the part that grows with them. We had expected the bits' commitments to lead.

Sliding windows for folding the generators took that argument from 172 to 94 ms (452 to 263 with AVX2). Folding after two, three
or four rounds gave 90, 94 and 123 ms (349, 263 and 298), and we kept three. We left out assembly for the folding sums, and
keeping the wires between passes: we estimated 5 to 10% for each.

## How it was checked

- **Cheating provers.** The real prover, without its checks, on lying wires; and a second, slow prover whose chunks hold any
  scalars and which lies at each step. Each must fail for the expected reason.
- **Circuits.** A false witness fails against a weak circuit too, if the cheat is clumsy. So for small random models a search
  tries every value of every number, and must find exactly one solution.
- **Hiding.** The simulator of the document is a test, and its proofs pass.
- **Planted bugs.** We made 31, one at a time, and ran the tests without the frozen vectors. Six survived: a constraint with
  weight α^0 (its test was wrong, and could not fail), one of the three equations on the counts, two blinders of 0 that other
  randomness covered up, and points or scalars left out of the transcript at both ends. Each now has a test that catches it.
- **Timing.** Welch's t between all-zero and random secrets, in 20,000 runs without the slowest tenth: −1.4, −0.7 and 1.7 for
  the wires of a logistic model, a network and trees; −0.2 and 0.5 for the folding sums; −1.5 for committing to bits; and
  −14.7 for a variable-time control. On a machine this noisy, that rules out only large leaks.
