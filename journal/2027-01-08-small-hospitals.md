# What each of many small hospitals costs

## The problem
[The first pass](2027-01-08-scale.md) left `network-250.json` at 27 CPU-s a tally, `wide-default.json` at about 85 GiB, and `standing.json` at 50 GiB of disk.
Of the 27, members had about 12.6, provers 8, hospitals' nodes 4 and clients 1.2. Outside the proofs no function had over 5%, and parsing a tiny answer took 30 µs. So caches and wakes were the suspects.

## Method
The machine's load was 100 to 500. So each change was given to half of the nodes of one run, by a bit of their number, and the halves were compared.
A bit that switched nothing gave halves within 1% for hospitals, and 3% for members. Each row is one run of 22 scores on 250 hospitals of `wide-default.json`'s sizes.

| change | CPU | memory | |
| --- | --- | --- | --- |
| huge pages for a member's heap | −8% | +2% | kept |
| one thread for the node of a hospital with one core | −14% | −0.7 MB | kept |
| the same for its prover | −13% | −2 MB | kept |
| a prover's garbage 5 MB, and not 10 | +17% | −4 MB | not kept |
| 20 MB | −8% | +6 MB | not kept |
| half of the node's garbage | +8% | −2 MB | not kept |

Not timed alone: no profile of memory that nobody can fetch, a rehearsal that is not kept (1.8 MB, but late ones cost twice as much), one wake for all regular looks at files, and no second request for a coin while no member has answered.

**One thread would have leaked.** A model compiled beside another's time slot ends later by that one's true time, and work in the node would hold up its own slot's timer. So compiling takes the core, and such a slot brings a second thread.

**The target is still missed.** On an idle machine `4b2d501b` gave a p99 of 10.5 s and 1.79 CPU-s a member, against 11.3 and 2.0 on another seed.
It has the first three rows, and also `6a8bfdd3`, whose smaller reports cost small provers 26% more beside its parent.

## A thousand nodes
One short run of 988 hospitals, before `6a8bfdd3`, had 14 scores pending. Provers held 30 to 33 GiB, nodes 18.5, members 9 and the rest about 5, so 65 in all.
It got about ten cores, and scored nothing in 165 s. Nodes that mostly waited took four of those cores, over a quarter of that in Go's monitor thread. Reading requests and answering pings took 15% of a member, and so did collecting, on a share of 1 GiB.

## Not built
| | why |
| --- | --- |
| the provers' tables in a file that all map | It would save 12 GiB at 1,000 nodes on one machine, and nothing at a real hospital. |
| whole reports up to 32 kB | About a tenth of a member's CPU, but 0.3 s a score on 10 Mbit/s. An operator can say `whole_reports`. |
| a second score that keeps the first's proof of inference | By estimate a third of its cost, but a new kind of report. At 250 hospitals second scores already go one at a time, and none ran during the burst. |
| anything for the killed proposer | It cost 11 rounds in 40 s. Most of the burst was saved in 0.6 s, and then waited for cores. |

## The disk of `standing.json`
Its 20 million records have 1.9 billion values, which are 7.6 GiB in the hospitals' own files. A node kept each as read, as an integer, as that integer's value and in a pack.
A sandbox now converts the integers, unless they include truths. On 18% of the records, the copies peaked at 3.3 GiB against 5.2. In proportion, and with the members' evidence, the whole run takes 32 GiB against 44.
The copy as read serves only to compare sets. Without it a new challenge would need every old file again.

## Comparing sets
All pairs that share the same columns, or that have ids, are now counted in one merge. A set is read once for each different list of shared columns: at most six times in `standing.json`, and not 29.
Side by side on 18% of its records, enrolling took 55 s against 99, with the smaller copies too. It is still quadratic if every pair shares other columns, and so is the cheap merge of respelt ids.

## A lost disk
At 500,000 scores, with four members on four shared cores, it took 534 and 131 s, and showed [a bug](bugs/W660-a-slow-disk-cuts-off-honest-snapshots.md).
A sender looked up each node of the tree by itself. One iterator takes 1.7 CPU-s for 100,000 scores, against 5. Blobs still come one in a call, which took 41 to 76 s there.

## A member's cores
`make bench-cores` holds back the reports of 120 scores, and lets them go together at a member that is a consortium by itself. So it leaves out fragments, and the others' vouches and shares.
