# Arithmetic without IFMA

> **Superseded in part.** The arithmetic without IFMA was [written again](2027-01-04-cheaper-proofs.md).

## The problem

Our fast path needed AVX-512 IFMA, and many servers have none: AMD's before Zen 4, for one. On 32 such cores `desk.json`
saturated the machine. Each of 12 members and the client spent about 0.3 CPU-s a score on 40 reports, and each of 40 hospitals
15 ms on its proof, where a whole score may take about 5 CPU-s. A member's profile had 32% in the bucket method, 21% in
decoding, and 6% in shares and opening.

All figures here are from a shared 32-core Zen 5 machine that was very busy, with IFMA turned off by
`GODEBUG=cpu.avx512ifma=off` unless they say otherwise. **None is from a processor that really lacks IFMA.** Old and new ran
side by side, and single runs differed by a factor of two, so we give the best run and, where it matters, the median. A unit is
one variable-base multiplication by the library, 46 µs at best and about 90 µs at the median.

## The result

Best of 12 runs, in ms, for 200 counts in a report and 130 in a sum:

| | before | with AVX2 | gain, best and median | with IFMA, before | after |
| --- | --- | --- | --- | --- | --- |
| check a report in a batch of 40 | 3.66 (79 units) | 1.70 (37 units) | 2.2 and 2.2 | 0.86 | 0.97 |
| make a report | 13.9 (300 units) | 6.3 (135 units) | 2.2 and 2.2 | 14.4 | 3.0 |
| make a share | 7.3 | 3.9 | 1.8 and 1.6 | 6.4 | 1.5 |
| check nine shares | 12.2 | 5.4 | 2.3 and 2.0 | 2.4 | 2.3 |
| check claimed counts | 6.2 | 3.8 | 1.6 and 1.5 | 1.5 | 1.6 |
| sum | 2.4 | 2.2 | none | 2.4 | 2.0 |
| open | 2.8 | 2.8 | none | 2.8 | 2.9 |

Checking with IFMA looks slower in the first row. We suspected the new layout of the workspace, but 32 runs in shuffled order
on pinned cores gave 0.80 ms before and 0.74 after, and another layout 0.77. It is noise.

## The field

Scalar code with MULX and ADX would have needed a second point type and its own bucket method. We did not build it. With AVX2,
all the code above `field8` could stay, if an element kept its shape.

AVX2 multiplies 32 bits by 32, which calls for ten limbs where IFMA has five. But splitting five limbs on the way in and joining
them on the way out adds few instructions to the carries that a product needs anyway. So both paths keep the same limbs within
the same bounds, the same tests run on both, and the only new code is one file of assembly. A chain of squarings stays in
ten limbs throughout. In ns for one field element, best and median:

| | multiply | square |
| --- | --- | --- |
| the library | 14.2, 20.5 | 10.8, 15.9 |
| AVX2, integers (kept) | 6.9, 9.0 | 4.0, 4.9 |
| the same, with half the loads | 6.5, 8.9 | |
| AVX2, five limbs as doubles, with fused multiply-add | 5.4, 6.9 | |

**A wrong guess.** From counting instructions we expected the product to be three times as fast as the library's, and blamed
the shortfall on its 100 loads. Halving them changed next to nothing. Time follows the number of vector operations.

Doubles need fewer operations, and the prototype was right on the product that we compared. It would save perhaps a sixth of a
check. But it is exact only in one rounding mode and for limbs below 2^51.5, which is less than the library promises, and we
would not give secrets to floating-point instructions, so we would have kept both. We left it out. [A later form, with six limbs, replaced the integers](2027-01-04-cheaper-proofs.md#without-ifma).

## The bucket method

Decoding went from 3.6 to 1.2 µs a point. For the large multiplication, in µs a point, best of nine:

| points | portable | windows of 7 bits | 8 bits | 11 bits |
| --- | --- | --- | --- | --- |
| 590, about one report | 7.4 | 4.0 | **3.6** | 8.4 |
| 2,000 | 5.4 | 2.9 | **2.6** | 3.7 |
| 4,000 | 4.9 | 2.9 | **2.3** | 2.8 |
| 8,000 | 4.4 | 2.8 | 2.2 | **2.2** |
| 16,000 | 4.3 | | | **2.0** |

With IFMA, 11 bits lose to the cache. With AVX2 the arithmetic is slow enough to hide the fetches, so the width is again chosen
by counting multiplications, which picks those in bold. Digits were signed already.

These we reasoned about and did not build:

- **Affine buckets with a shared inversion** take six multiplications for our seven, and only on another form of the curve,
  whose formulas have exceptions.
- **Weights of 128 bits.** Each weight holds a factor 1/(x − i), which is full size however short x is. Summing by row first
  makes the inner weights short, but a row has too few points for buckets, and we counted more additions than now.
- **One weight for both halves of a ciphertext** saves digits, about 3% of a check, and no additions.
- **Merging generators.** The column generators were merged across a batch already. The other four are under 1% of the points.
- **Square roots sent beside a report** would remove decoding, which is now 38% of a check, or about 0.3 CPU-s a score over 12
  members. They would add three quarters to each report in transit, and a second way to a verdict. This is the largest saving
  left, if cores are ever scarcer than bandwidth.

## Secrets in lanes

Proving was 40 × 15 ms a score, so we gave up keeping secrets out of our assembly. It has no branch or address that depends on
data. A row of a fixed-base table has eight entries, so with one in each lane, eight look-ups are one permutation in registers.
For a share and for the mask's commitment each lane has its own table, and all of it is read under masks.

Points are encoded eight at a time. Encoding doubled points with one shared inversion would be quicker still, but encoding is
now a tenth of proving, and the lanes also serve sums, which cannot be halved first.

The compiled branches in this code are all on public loops and indices. Welch's t between all-zero and random scalars, without
the slowest tenth of the runs:

| | AVX2 | IFMA |
| --- | --- | --- |
| table multiplications, 20,000 runs | −1.5 | −0.1 |
| variable-base multiplications, 8,000 runs | 1.4 | −0.8 |
| the variable-time multiplication, as a control | −69 | −59 |

## Batches and cores

With AVX2 a report costs 2.6 ms alone, 1.8 in a batch of 8 and 1.6 in one of 40; with IFMA, 1.1, 0.75 and 0.75. By the table of
widths, a batch of four has most of that gain. A member waited 5 ms for company, in which at two scores a second it can expect
0.4 more reports. It now waits 25 ms, for two more, which by these figures saves about a sixth and adds 20 ms to a score. We
have not measured that on a whole consortium.

A receipt's 40 reports take about 65 ms on one core. Four cores would save some 45 ms of a wait of seconds, and use a tenth more
CPU, which is the scarce thing. The check stays on one core. Summing and opening stay portable too: together they are about 5 ms
of the 80 that a member spends on a score's arithmetic.

## How it was checked

Both sets of assembly run against `math/big`, with limbs at the edges of their range. Every routine on many points runs against
gtank's ristretto255, and `make test` runs those tests and the frozen vectors with IFMA, if the processor has it, and with AVX2.
The vectors also run with no assembly.
