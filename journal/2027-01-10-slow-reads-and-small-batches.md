# Slow reads, and small batches

## The problem

At `9fc3c111` a whole rush had a p99 of 1,203 ms for reads, where its peak alone had 323. And in a burst with AVX2 alone, a member took 0.47 to 0.53 CPU-s for a score at `dc0105a1`, against 0.34 to 0.40 at `f992251e`, in turn on an idle machine.

## Reads

We filled a ledger with 4,314 scores on the template's terms, with 4 members and 5 hospitals, and let the benchmark's 16 readers make their 500 reads a second of it for 30 s. To stand in for new scores, each forgot its last five rows every 425 ms.
There was no delay between them and the members. The machine's load was 100 to 370, so bytes are firm, and times are not.

**A score of ten classes took 41 kB in a reader, and not [15](2027-01-10-a-national-deadline.md).** Each class kept a map with room for every metric. And four fifths of a status read went into figures that the same client already held.

| each adds to the one before | before | `3a731ab0`: no spare room | `835bfd31`: buffers are reused | `adce5c0c`: a status takes its board's score |
| --- | --- | --- | --- | --- |
| a score: held; its garbage, kB | 41; 675 | 17; 630 | 17; 354 | the same |
| its figures, ms | 1.29, 1.31, 1.00 | 1.16, 0.86, 1.25 | 0.82, 0.75, 0.92 | none for a status |
| the readers: live, MiB; garbage, MiB/s | 2,545; 358 | 1,139; 320 | 1,138; 229 | 1,150; 152 |
| on 4 cores, in turn: the p99, ms | 44, 663, 205, 1,453 | | | 28, 198, 29, 23 |
| cores used | 1.70, 1.77, 1.72, 1.49 | | | 1.31, 1.28, 1.17, 1.32 |
| on 2 cores: the p99, ms | 1,491, 2,465, 4,076 | 959 | 901 | 126, 907 |

The old readers kept up on four quiet cores, and lost seconds as soon as they had less. Marking their heap took up to 2.2 s in the run that filled the ledger. That fits a machine whose tunnels and host take a share, and a tail that grows with the boards.
**It does not prove the rush's cause,** since that run's samples were not kept. We did not test the members' priority with reads, nor the cap of eight, which by arithmetic binds only once a read takes 0.6 s.

A client still copies a board's group and finds its ties again for each batch of rows. That is 8% of the readers' CPU, and we left it.

## A member's batches

At a low priority, checks waited for a core, and a tally's reports gathered meanwhile. Since `abf42244` a check begins when its linger of 0.3 s ends, and in a burst a tally's reports come seconds apart.
`c3a499d9` lengthens the waits for hospitals that are at work to half of what the queue has waited, and 4 s at most. The last report ends them.

| 70 at once on 10 busy cores with AVX2 alone, one run each; for a member | `f992251e` | before | `c3a499d9` |
| --- | --- | --- | --- |
| reports checked; left to the others | 2,680; 0 | 2,083; 597 | 2,384; 420 |
| batches; remainders; stores | 111; 75; 358 | 615; 192; 494 | 201; 78; 256 |
| long multiplications, share of its CPU | 33% | 44% | 36% |
| CPU for a score, s | 0.328 | 0.323 | 0.331 |

**These runs show neither the loss nor a gain in CPU.** On so few cores members are always starved, so reserves stand by and make up for the small batches, and with longer waits they stood by less.
On 32 cores a check probably gets over a quarter of a core, so that nobody counts as starved. That is a guess. Counting half a core as starvation while tallies queue ran once here, beside other tests, which tells nothing.

An idle machine of 32 cores with AVX2 alone then decided it. These are `burst-template.json` with seed 712002, as two comparisons, each in turn.

| | `f992251e` | `dc0105a1` | longer waits, as `c3a499d9` | and half a core is starvation, as `586457b4` |
| --- | --- | --- | --- | --- |
| scores an hour | 9,094, 9,093, 10,453 | 7,159, 8,343, 8,549 | 7,731, 8,466, 9,155 | 9,048, 9,709, 9,195 |
| a member's CPU for a score, s | 0.398, 0.378, 0.339 | 0.525, 0.474, 0.476 | 0.475, 0.441, 0.414 | 0.330, 0.325, 0.339 |
| that over a hospital's, which no change touched | 2.29, 2.18, 2.26 | 3.02, 2.95, 3.00 | 2.70, 2.67, 2.64 | 1.96, 1.99, 1.99 |
| the median wait, s | 49, 53, 46 | 55, 53, 53 | 60, 53, 49 | 40, 39, 39 |

So the guess was right. The waits give a tenth, and the limit on starvation a quarter more, since members in reserve then stand by. Both stay. The second was not timed without the first.
Readers on the rush's machines then had [a p99 of 239 ms](2027-01-10-the-final-figures.md).

The longer waits have a price. Behind a queue of 8 s or more, a hospital that commits and then dies can hold up a vouch for 8 s, where it did for one.
