# The proofs' kernels

## The problem

Proofs and their checks are about half of a score's CPU, and take twice as long with AVX2 alone, which is what ordinary machines have. The aim was to halve both.
**We missed that.** A hospital's report takes 0.81 to 0.84 of what it did, and a member's checks 0.71 to 0.88. Only with AVX-512 and no IFMA is it near the aim.

## The result

`tools/inturns.py` had `adf70680` and `4a0df53f` take turns on one core, a report or a score at a time. The terms are the template's, with ten classes and the rush's mix of models.
Hospitals had three rounds. Members had ten, in batches of 16, and got every report's roots. The machine was a busy Emerald Rapids, whose speed moved by 1.7 times between runs, so trust only the ratios.
Each cell has the old ms, the new ms, and the ratio with that of the worst round.

| | IFMA | AVX-512 without it | AVX2 alone |
| --- | --- | --- | --- |
| a mean hospital of the rush | 90, 76; 0.84, 0.87 | 185, 126; 0.68, 0.70 | 187, 155; 0.83, 0.84 |
| a member there | 169, 148; 0.88, 0.99 | 335, 199; 0.59, 0.64 | 378, 268; 0.71, 0.84 |
| a mean hospital of 40 with 200 to 4,000 records | 41, 34; 0.84, 0.84 | 98, 66; 0.67, 0.67 | 94, 76; 0.81, 0.82 |
| a member there | 99, 80; 0.81, 0.90 | 206, 126; 0.61, 0.67 | 214, 154; 0.72, 0.80 |

A hospital's figure includes making the roots, and a member's leaves out receiving them. A team has no roots, so it gains only what the kernels give, and its check was not timed apart.

## What each change gains by itself

New time over old, with IFMA, AVX-512 and AVX2. Hospitals had one round, so differences under 3% are in doubt.

| change | hospital | member | price |
| --- | --- | --- | --- |
| `b48127be` and `3b590e32`: doubles in AVX-512, look-ups in registers, conversions in lanes, and roots | 0.99, 0.81, 0.99 | 0.85, 0.64, 0.75 | Roots cost a hospital 2%, and add four fifths to what is sent |
| `51ee7020`: whole answers | 0.88, 0.88, 0.89 | 0.97, 0.93, 1.02 | Reports are longer, as below |
| `452846ad`: look-ups of seven bits | 0.95 with AVX2 | | Its tables are a seventh larger |
| `486050f9`: one pass for each group of windows | | 0.97 with IFMA, together with adding adjustments in lanes. For 28,000 terms alone, 0.85, 1.0, 0.95 | A multiplication takes up to 8 MB |
| `723559c1`: halving the factors of the opening's tables | 0.5 to 0.6 of making those, once for each width | | |
| `4a0df53f`: weighing one or two pages by themselves | 3.2 or 1.5 ms less with AVX2 | | |
| `50171db9`: batches of 32 while a member is starved | | With AVX2 a score took 255 ms in batches of 8, 247 in 16, 245 as 32 and 8, and 229 in one | |

**Whole answers** are chosen by the hospital's own sample: the answer is whole if it takes at most 64 bytes for each sampled record. A switch by the panel's width would have needed a new fact on the ledger, and
would have treated a wide panel's largest hospital as its smallest. By counting, a score's reports grow by 9% at 40 hospitals, 1.9% at 250 and 0.4% at 1,000. The costs that members vouch for are as they were.

**Seven bits.** AVX2 picks among 32-bit words slowly, but its shuffle of bytes serves 32 lanes. So a table holds its entries' encodings byte by byte, and 64 entries take fewer instructions than 32 did.

## The roofline, and what is left

With AVX2 an addition is seven products of 179 operations on four lanes. On three ports that is 104 cycles, or 50 ns at this machine's nominal clock, and it took 55 to 65.

| with AVX2, from profiles | curve | field work | the model | the rest |
| --- | --- | --- | --- | --- |
| a hospital | 50% | 22% | 8% | 20% |
| a member | 70% | 12% | | 18% |

- **A hospital** makes about a million additions, of which the opening's values are two fifths, and the sample's bits a quarter. To reach half of the old time by the curve alone, each would have to be five times quicker.
- **The shape is at a flat optimum.** An entry of a strip costs a hospital 7.5 µs, and a point that it sends costs all parties 44. Narrower strips or shorter pages then gain 0% to 5%, for a quarter more bytes.
- **A member** multiplies about 60,000 points, of which half are ciphertexts. Their factors have 253 bits, so each takes at least 24 additions, and they take 26 to 33. That bounds it at about 72 ms, or a fifth of the old time.
  Going far below today takes fewer points or fewer checkers.
- **Garbage** is still 14 MB for a score in the checks, from some sixty places of which none is a twentieth. It costs about 3%, so we left it.

## What failed, or was only counted

| candidate | result |
| --- | --- |
| Asking the cache for the next buckets during an addition, two rows at a time | 1.00, within 4% |
| Leaving the rounders in a product's carries, which saves 10 of 245 instructions | 0.99 to 1.01 |
| Batches of 48 on every thread of a starved member | Its commit said a tenth off the multiplications, by counting. A burst then showed a member's peak at 895 MiB for 820, and this could decode three times as many reports at once. We did not show that it was the cause |
| Putting off the proofs' own points until the remainder | Not built. One batch for a whole tally bounds its gain at 7% of a member, with the row proofs' part, and it holds megabytes for each remainder |
| Additions in affine coordinates, with shared inversions | Not built. 5.7 products for 7, so about 8% of a hospital, for three new kernels whose formulas have exceptions |
| One opening for a hospital's concurrent tallies | Not built. At most 23% of a hospital, and only in a queue. Each receipt would hold other teams' claims, under a new argument |
| Challenges of 128 bits, so that the folded vector is short | It lowers the soundness of each round |
| Look-ups of eight bits | Not built. The look-up grows by about what the additions lose |
| Fewer, longer blocks in narrow strips; skipping the row proof's zeros; one encryption where prover and node each make it | Not built. About 1% each |

## Time slots and the timing attacks

The opening's estimate has the halving only where there is one, and a forest's folding is allowed more, since it took up to 1.27 of its scaled estimate both before and after.
Otherwise committing and folding took 0.7 to 1.15 of theirs on all three kinds of processor. Time a Skylake server before trusting that for AVX-512, since its clock drops.

The attacks ran once at `98082372`, on three busy cores. Each figure is the best of four ways of guessing the hospital. Chance gives 6 of 30, and the test fails at 15.

| attack | IFMA | AVX2 |
| --- | --- | --- |
| many trees; deep trees; sprawling trees | 9; 9; 8 | 11; 10; 9 |
| a trait that costs each slotted step 300 ms | 11 | 10 |
| the same with no slots, which must be found out | 30 | 30 |

The four attacks on unproved models were right 1, 2, 1 and 2 times in 10, where chance gives 2.
