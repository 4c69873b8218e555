# The group and the proof

At the peak of a rush every member checks 470 reports a second, each of 200 ciphertexts. That is the largest cost in the
system, so this entry is mostly about the verifier. The limits were 130 units to verify a report in a batch of 40, 400 to
make one, and 19,000 bytes. A unit is one variable-base multiplication by `filippo.io/edwards25519`.

All figures are for one core of a shared 32-core machine (AMD EPYC, 2.6 GHz) that was often busy. The unit itself moved
between 40 and 72 µs, so compare figures only within a table.

## Which proof

The choice was made with throwaway prototypes before this code was written. These are their figures, for 200 counts:

| | prove, ms | verify, ms | bytes |
| --- | --- | --- | --- |
| a 0-or-1 proof for each of 16 bits (measured) | 720 | 560 | 614,000 |
| aggregated Bulletproofs, in a batch (estimated) | 510 | 4.7 | 13,900 |
| Bulletproofs++, in a batch (estimated) | 75 | 3.2 | 13,700 |
| the row proof, in a batch (measured) | 9.0 | 3.0 | 18,752 |
| no proof: only encrypt, or decode and multiply (measured) | 5.7 | 2.7 | 12,800 |

The row proof is close to the floor on both sides. Its price is that it has not been peer reviewed, which
[the protocol](../docs/reference/protocol.md) says at the top. Bulletproofs++ is the published fallback.

The layout is the number of rows that gives the shortest proof, found by trying each. A slot has one bound, so lanes of
bounds q and q + 1 cannot share one. A test over 677 sizes of test set up to 2^20, around the awkward ones, puts the
largest 10-class report at 18,816 bytes. With 50,000 records it is 17,568. Bounds that are all different are the bad case:
one row, and 32 bytes for each bit.

## Our own point type

`gtank/ristretto255` hides the coordinates that a bucket method needs, so we keep our own on the library's field, and use
gtank's as the oracle in tests. The zero value is the identity, because all-zero coordinates would compare equal to every
point. `==` on points does not compile.

The first working version, in portable Go, took 226 units to prove and 62 to verify. That met the limits, but at 4.2 ms a
report the rush would still take two cores of every member. Decoding (5.5 µs a point) and the large multiplication (5.1 µs
a point) were nearly all of it, and both are field multiplications on independent values.

## Eight field elements at once

We considered sending each point's square root as a hint. It would add 14 KB to a report in transit and a second path to
the same verdict, and would not help the multiplication. We did not build it.

Instead `internal/crypto/group/field8` multiplies eight field elements at once with AVX-512 IFMA. Decoding gives each point a
lane. The multiplication gives each of eight windows a lane and its own buckets, so lanes never collide. Best of seven runs:

| | portable | in lanes |
| --- | --- | --- |
| decode, µs a point | 3.53 | 0.46 |
| multiply 512 points, µs a point | 7.03 | 1.38 |
| multiply 20,000 points, µs a point | 3.50 | 0.90 |
| verify one report alone, ms | 5.80 | 1.05 |
| in a batch of 8, ms a report | 4.17 | 0.79 |
| in a batch of 40, ms a report | 3.61 | 0.82 |
| 40 with one bad, ms a report | 6.06 | 1.32 |
| 40, all bad, ms a report | 14.5 | 3.87 |

In one run with a unit of 41 to 45 µs, 200 counts of 20 bits took 0.81 ms to verify (19 units) and 11.5 to 13.4 ms to prove
(about 290 units). In WebAssembly under Node a report took 46 ms, so a browser needs about two seconds for a receipt.

Two things follow for the rest of the system. With lanes a batch of 8 is as good as one of 40, so a member should not wait
to fill a batch. And a processor without IFMA is four times slower, so any figure for the whole system must say which it had.

**A wrong guess.** We picked the window by counting multiplications, which gave 11 bits. The profile then showed as much
time in fetching buckets as in multiplying: they took 1.5 MB, and the core's cache holds 1. Over 80 runs each, side by side
on a very busy machine, in µs a report:

| | best | median |
| --- | --- | --- |
| 11 bits | 756 | 1,090 |
| 8 bits | 750 | 1,049 |
| 11 bits, with prefetching | 728 | 967 |
| 8 bits, with prefetching (kept) | 709 | 866 |

**The risk** is that two members disagree because they took different paths. So the assembly is tested against `math/big`
with limbs at the edges of their range, both paths are tested against gtank's, and the decoders are fuzzed against each
other. The assembly never sees a secret. Proving could use it too, but a hospital spends longer running the model than
proving, and we would rather leave secrets with a reviewed library.

Later we added AVX2, and changed our minds about secrets: see [arithmetic.md](2027-01-04-arithmetic.md).

## Finding bad reports

A failed batch is halved, and the second half's sum comes from a subtraction. A report that ends up alone has its three
equations checked one by one with no randomness, so its reason is the same at every member. One bad report makes a batch
1.6 times as slow. Forty make it nearly five times as slow, which is worse than checking each alone would have been if we had
known. We accept that, because reports are signed and only enrolled hospitals can cause it.

## What the checks found

- **Changing the code on purpose.** Of 18 deliberate bugs the tests caught 14. The four that survived all set blinding
  values to zero: r\*, the p_i, the β_i, and the default seed. Every proof still verified, and the last would have let anyone
  test guesses of the counts. Tests of what a verifier refuses say nothing about hiding. A test now looks at the prover's
  secrets directly, and catches all four.
- **The report of all zero bytes.** We expected the first equation to refuse it. It does not, since 0 = 0, and with no anchors
  and no totals the report is valid in any context. It is a true statement (every count is 0, with randomness 0), so we accept
  it, and the protocol says that the signature and not the proof names the sender.
- **A second verifier,** a throwaway in Python on plain integers that follows the protocol page, gave the expected result for
  all 95 vectors. It had the same author, so it checks the page against the code, and is no independent review.
- **Constant time.** In the code that handles bits and table look-ups, the compiled branches are on lines whose loops, indices
  and shifts are public. Welch's t between all-zero and random secrets was −0.28 for proving (8,000 runs), −0.55 for a table
  multiplication and 0.00 for a subset sum (200,000 each). The variable-time multiplication, as a control, gave −23. This was
  one machine and one compiler. Secrets are not wiped from memory, which Go cannot promise.
