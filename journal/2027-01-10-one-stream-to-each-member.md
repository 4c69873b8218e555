# Between hospitals and members: one stream, whole reports, and the window

**The problem.** Beside the proofs a member spent 3.3 ms on a report, where reading, hashing and checking two signatures take 0.2. A third of its time in a rush was the kernel's, mostly in sending.
Of the 2.6 MB that it sent for a score, about 2 were fragments.

Unless said otherwise, runs had 12 members, 40 hospitals with 200,000 records, and 30 submissions at once, on five cores of a busy machine with IFMA, under the profiler. The same code's CPU time varied by up to 40%.
Every score was checked, and was right.

## Whole reports where the line has room

Fragments exist for narrow lines, and `whole_reports` left the choice to operators. A hospital now times its reports, and chooses for each. Whole copies also bring their points' square roots.

| in turn: `16b175ac`, and `98627d18` with the stream and whole reports | before | after |
| --- | --- | --- |
| a member's CPU for a report, ms | 7.5, 9.6, 6.3 | 7.2, 5.7, 5.5 |
| of which reading, answering and sending to peers | 0.88, 1.20, 0.75 | 0.55, 0.41, 0.42 |
| of which proofs, which the roots shorten | 3.45, 4.12, 3.07 | 3.20, 2.72, 2.65 |
| a hospital's node, ms | 21.7, 27.4, 18.1 | 22.8, 19.0, 18.2 |
| scores an hour | 2,248, 1,698, 2,606 | 2,186, 2,663, 2,711 |
| a member sends, MB a score; the largest hospital | 2.6; 0.11 | 0.6 to 0.75; 1.22 |
| a member's peak, MiB; a hospital's | 609 to 618; 104 to 106 | 607 to 627; 108 to 112 |

The second old run met a busy machine. The other pairs give a member 5% and 13%, and cost a hospital about 1 ms, of which the roots take 0.6.

| how to know the line | why not |
| --- | --- |
| Ask the kernel what it has sent | A proxy or a firewall that ends TCP looks wide. |
| A ping behind the report | Members send pongs unasked, on narrow lines above all. |
| Believe the fragments' times | A shaper lets a short burst through. So late copies put fragments in doubt, for longer each time. |
| Allow a second while members are busy, or starved | Built. A line of 10 Mbit/s then sent 0.53 MB a score, and one of 50 could have held a second's reports ahead of its commitments. |

In the simulation that guards it, 50 Mbit/s at 11.7 scores a second sends a quarter of its reports whole, and the last copy of each arrives within 133 ms, or 300 while members are starved. With roots added, one report in a thousand took longer than that. Fragments cost a hop and up to 25 ms instead.
No real line of that width has been run at that rate. On 24 machines 87% of reports went whole, so most scores still wait for some fragments' hop.

Starved members make every line seem narrow. With AVX2 alone about a third of their reports came in fragments and without roots, and square roots were 12% of their time. Those fragments now carry the roots. Their gain was not timed. On lines of 10 Mbit/s the largest hospital then sent 0.17 MB a score, and a member 4.0.

**A leak, caught in review.** The line was first charged when a report was planned. One that a withdrawal then stopped would have shown in how the next travelled.

## Duties on the stream

A feed now answers a request on the stream, and the `Duties` call is gone. **By itself that gained nothing measurable:** in one run, whose proofs were 6% slower, a member took 8.4 ms against 7.5.
Feeds were only 0.07 ms of a report. It keeps no link of HTTP/2 busy.

The stream's reader first checked duties itself, to save a wake-up. But after ten quiet seconds that takes a confirmed read, which on an overloaded ledger stopped four of twelve streams, and so every coin.

| left as it was | why |
| --- | --- |
| Models as calls | They take a member 0.01 ms a report, and a hospital 0.3. The calls already resume, and tell a narrow line from a liar. A hospital now keeps to one member, which spares handshakes. |
| Signs of life as calls | They must get through when the streams are stuck, or full of reports. |
| Four feeds | With three that only stood by, a liar could delay every score by just under their patience. |
| Pings | With their wake-ups they take a waiting hospital about 1 ms a second. Half as many would leave 1.5 s before it is called unreachable, and not 2.5. |
| A reading of consent before each copy | Sharing one would save about 1 ms a report, and make consent a millisecond slower. The memo is now opened once, which was 0.5 ms of it. |
| One signature for several commitments | It needs a rule, for 0.04 ms. Those of one block now share the check of its toss: 0.6 ms a report in a burst, against 0.9. |

## What a report costs now

| for each report | a member, on five cores: before; after | a hospital's node | the floor |
| --- | --- | --- | --- |
| reads, of files too | 28; 24 | 233; 197 | 2 and 24 |
| writes | 18; 14 | 79; 70 | 2 and 24 |
| threads woken | 35; 33 | 336; 316 | 2 and about 26 |
| packets sent | 21; 15 | 99; 93 | 2 and 24 |

These are the third pair's, for whole processes, so a member's have its consensus and its readers. At under one score a second, most go by time. They fell by a tenth or a quarter, and are far from the floor.
Signatures are as they were: a hospital makes two, and checks nine for an announcement and nine for each newer state; a member checks two.

In the rush on 24 machines, at `e905965a`, this path took a member 0.7 ms of the 5.05 for a report: 0.20 to read it, 0.26 to hash it, check its signature and lay out its statement, 0.08 for its commitment, 0.11 for fragments and 0.07 for answers and feeds.
That left about 115 kB of garbage. A hospital's node took 10 ms beside its computing: waking 2.0, consent 1.8, sending 1.6, reading 1.3, roots and planning 1.3, and 0.6 each for duties and the coin.

**Width still raises** a member's cost of reading, answering and feeding, as the waits grow: 0.34 to 0.46 ms with 40 hospitals, 0.41 and 0.61 with 160, and 0.60 with 200. Nothing ran with 250 or 1,000.
Sixteen at once on those 200 broke promise 7, with the ramp and without, and before the stream's reader was freed. Feeds failed 44 times in 134 s at one hospital. Each failure can have it remind all members of its certificate, and each ten seconds without news cost a confirmed read. **So that wait still makes work.**

## The window

**It is what held the idle hospitals back.** A starved member's window has six tallies and the seals of the last 6 s. With one hospital 28 s behind, the rest begin 22 s late, which is what nine in ten had by then. Those who followed a member that was not starved began sooner.
That is by arithmetic: the run kept no record of the window. It cost those scores nothing, since they waited for the slow hospital anyway. But it stood for 4 s after any starvation and sped up for 8, so members put off work that they had room for.

| one run each | 30 at once: p50; p99, s | a member, CPU-s a score | 90 in 70 s, at twice capacity: p50; p99 | a member's peak, MiB |
| --- | --- | --- | --- | --- |
| window and slack | 46.5; 46.7 | 0.307 | 54; 69 | 705 |
| no window | | | 81; 90 | 827 |
| neither | 43.9; 50.2 | 0.349 | | |
| a window that never opens by itself | 36.9; 50.4 | 0.345 | | |
| that, and no slack | 36.4; 50.9 | 0.368 | | |

All but the first row also check the oldest tally first, which stayed. **Neither can be deleted.** Where nodes share cores, quick hospitals take those that the slow ones need, and with neither, blocks take 1.7 ms a report, and not 1.0.
Behind the long queue the machine carried 2,426 scores an hour, against 2,235 in the short burst.

The window now grows with the member's own checks, and no longer by a ramp in time. At twice capacity that had 49 and 68 s, and the ramp 42 and 52 in a run whose hospitals computed 12% faster.
With 160 hospitals, eight at once, and its sizes scaled as if they were 988, the first scores came at 22 and 31 s and the last at 59 and 58. With the ramp all came together, at 42 and 57 s.
So order costs the last score up to a third on a shared machine, for more blocks and smaller batches. We chose it because a ledger that seals nothing for minutes breaks promise 7.
A burst that fits the first window, or whose first reports take many seconds, still ends all at once: 30 on these five cores do.
