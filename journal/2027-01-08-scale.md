# The scale of a real network

## The question for a machine of its own
The targets for `standing.json`, `network-250.json`, `wide-default.json` and an old ledger are waits on one idle machine of 32 cores.
Ours has a load of 100 to 400 from other work, so it gives counts and CPU times, and no waits. One borrowed machine of 32 cores answers: do the waits hold, and if not, which step takes the time?
It was held for 43 minutes. [The figures](../docs/performance.md#scale) are from it. Those below are from the busy one, unless they say otherwise.

## Enrolment
`standing.json` has 1.9 billion values, and each is read twice: by the command, and by the node. Its largest hospital has 30 sets of 157,000 records, and so 435 pairs to compare.
Each row is CPU time on six of those sets, in one run before and one after. The load differed, so only the large ratios are firm.

| change | before | after |
| --- | --- | --- |
| reading: the Parquet reader's pipe uses its buffer again, and the command writes no values or packs | 335 ns a value | 177 |
| look-alikes: keyed hashes of 64 bits, sorted by their first bits, in place of maps of SHA-256 | 280 ms a pair | 78 |
| overlap by ids: the same, and an id is hashed once | 74 ms a pair | 18 |
| telling a set from the sample: odds and ranks by kind, and not by record | 2.1 s | 1.3 |

Sets are also read and compared side by side, within the hospital's cores and 512 MiB of files. That was not timed alone, and nor was verifying a team's card once for 30 invitations.
A collision of 64 bits could keep a hospital out, so any overlap is counted again under another seed.

**Not built.** Keeping each set's sorted hashes would make pairs nearly free, but a pair is compared on the features that both have, so a set could need one list for every other.
Comparing is still quadratic in a hospital's challenges. Enrolments still go in one block at a time, each judged against a ledger that has the last.
**A wrong guess** was that a tenth of the records would show the cost. On four busy cores that went only from 176 to 137 s, since it is mostly 1,200 enrolments' blocks and reads.

## Twenty million records
Three limits stood behind the one that was named: 2^24 in the proof, 2^24 for a set so that 4,096 of them can be decrypted, and an hour's grace for a proof.
Pages now grow so that no table has many more than 1,024, which keeps every proof within a report and changes no smaller set. The panel's total was bounded already. Packs go to their file as they are made.
An enrolment is still 192 KiB, so 20 million records may have about 135 features of 16 bits.

## A shortlist
| option | |
| --- | --- |
| the rules take the teams with the most merit at the close | a rush's last scores are pending then, one may be held for ever, and merit ignores cohorts, so it is not the board's order |
| the organiser names them, in an entry | built. The command proposes the leaders, and warns of pending scores and ties |

An organiser's key cannot be replaced, so after 30 days the final runs for all. That was first missed.
10,000 finalists needed no change but the limit. They were run on five hospitals only. A block's work grows with finalists times hospitals, and every read of the challenge carries the teams' names.

## An audit that goes on
A log of all writes would have let the record be rebuilt with no knowledge of its fields, at about 60 kB a score by estimate. The state is smaller, and its root checks it.
What the record learns only by watching is listed by hand, and a test fails for any field that is not accounted for. It caught one within minutes.
It is an option, since an audit that skips old evidence no longer shows that members hold it.

## 250 hospitals
A tally's entries take about 90 kB of blocks, which are compressed. A member's profile has no single cause: proofs are 31%, intake 13%, system calls 10%, allocation 9%, and hashing 5%.
The p99 is eleven tallies of 27 CPU-s on 32 cores. Of a receipt of 8.9 MB, 4.7 are ciphertexts and row proofs, 3.1 proofs of inference, 0.6 the state and 0.4 coins. All three targets therefore need smaller reports, which was not tried.

A run that was starved of cores showed what grows with the wait itself. A hospital parsed its settings four times a second, a quarter of its CPU, which is mended.
Heartbeats were 6% of a member or more, and commitments were asked for four times each. Those two stay. That run broke promise 7, by sealing nothing for two minutes.

## An old ledger
The benchmark could not pass 200,000 scores, since its one challenge was full. At 500,000 a lost disk took 108 and 101 s, of which 60 were [a bug](bugs/W469-a-large-snapshot-is-begun-five-times.md).
After the fix there was time only for 250,000. The snapshot that was kept at 500,000 took 23 to 30 s and the blobs 17, so about 45 s is to be expected.
The soak's samples each forced a collection, so that member held 1.1 GiB, and another 1.8, nearly all of it garbage within their bound.
