# Opening a sum

## The problem

Every member opens every tally. At the peak of a rush that is about 12 a second, each of 100 to 130 counts that are mostly under
2^21. An early prototype took 19 ms just to combine nine shares of 200 counts, before any logarithm.

Times here are for one core of a shared 32-core machine that was busy, on which one variable-base multiplication took 70 to
80 µs. They moved by a quarter or more between runs.

## Combining shares

Lagrange's coefficients are 253-bit scalars, but as fractions they are tiny. Over all 220 ways to pick 9 members of 12, the
common denominator is at most 275.

| for one count, nine shares | members 0 to 8 | a scattered nine |
| --- | --- | --- |
| full scalars | | 163 µs |
| small integers, then one full multiplication to divide | 7.5 µs | 79 µs |
| small integers, and no division | 7.5 µs | 13 µs |

We first built the middle row, expecting the division not to matter. It was most of the cost: 130 counts opened in 2.4 ms from
the first nine members, whose denominator is 1, and in 10 ms from a scattered nine. Only 20 of the 220 sets have denominator 1,
and a member opens from whichever nine arrive first.

So we do not divide. The table of logarithms is built on 11!·G instead of G. Every denominator that up to 12 members can give
divides 11! (we went through all 4,095 sets), so one more small multiplication brings a point to the table's scale. Any other
denominator falls back to a full multiplication, and large sets fall back to full scalars. Opening now takes 3 to 4 ms from
the first nine and 3.3 to 4.7 ms from the scattered nine: the lucky case lost a millisecond, and the usual one gained six.

## Logarithms

Baby steps and giant steps, with three savings. Encoding a ristretto255 element takes a square root, so the table is keyed by
the y coordinate of four times the point, which is the same for all of an element's curve points. Those need only an inversion,
and 128 points share one. And y is the same for P and −P, so 2^17 entries cover 2^18 values at each step. A match on a
fingerprint is always confirmed by a multiplication, so a collision cannot give a wrong count.

The table takes 2 MB and 60 ms, on first use. With it, 130 counts near 2^21 take 3.9 ms, and one of 2^32 takes 10 ms. A
sum whose bounds pass 2^36 is refused before any share of it exists. The checker of a receipt takes no logarithms and builds no
table.

## The whole path

For 130 counts, 40 hospitals and 9 members of 12 (`BenchmarkOpening`):

| step | ms |
| --- | --- |
| sum | 2.5 to 3.6 |
| make a share | 7.2 to 9.0 |
| check nine shares in a batch | 3.1 to 4.6 |
| open | 3.0 to 4.7 |
| check claimed counts instead | 1.8 to 3.1 |

The checks ran on a processor with AVX-512, which the group's code uses; they are slower without it. Making the share is now the
largest part. It is 130 constant-time multiplications by the key share, and we left it to the library
(until [arithmetic.md](2027-01-04-arithmetic.md)).

## Smaller decisions

- **Types enforce the order.** Only a check makes a `Report`, only reports make a `Sum`, and only a `Sum` can be shared. They cannot
  know whether a cohort is sealed or large enough: that stays with the ledger.
- **A sum refuses two reports with one context.** We thought of comparing their first ciphertexts instead, but two hospitals could
  choose the same one on purpose, and their sealed tally could then never be summed.
- **A share's nonce is derived, not drawn.** A member that restarts publishes the same bytes under the same hash.
- **Weights for claimed counts are drawn after the claim.** The attack on foreseeable weights needs no serious lattice tool.
  Repeatedly taking the second largest of 32 weights from the largest finds wrong counts, within bounds of 2^32, that pass. A test
  does it in twenty lines.

## How it was checked

Opened sums are compared with plain sums over random members, thresholds and subsets. Each forgery of a share is first shown to
fool the careless checker that it is aimed at. We broke the code in nine ways, such as fixing the batch weights or leaving a
commitment out of a hash, and the tests caught each. A throwaway verifier in Python, sharing no code with the Go but with the same
author, gave the expected result on all 48 vectors; it did not check the reports' own proofs.
