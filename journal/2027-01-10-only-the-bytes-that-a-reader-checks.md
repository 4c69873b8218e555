# Only the bytes that a reader checks

**The problem.** Only a reader with the model can check a proof of inference, its coin or the feature commitments, yet every receipt held them. And a member kept a toss's nine shares in each report that it served.

## The result

Real consortiums of twelve ran `d62c38d0` and the new code on one seed, with ten classes and the template's terms, and `tallyboard receipt` fetched each receipt. The machine could not start 988 hospitals beside its other work.
So the last column is 100 hospitals with as many records and as large a sample each as 1,000 would have.

| | 40 hospitals | 250 | 100 small ones |
| --- | --- | --- | --- |
| without the model, MB: a linear model, old; new | 1.52; 1.01 | 7.97; 6.02 | 3.03; 2.43 |
| a forest | 2.09; 1.01 | 8.48; 6.02 | 3.14; 2.43 |
| new over old, against a target of 0.7 | 0.66, 0.48 | **0.76, 0.71** | **0.80, 0.78** |
| a member's packs, over the reports | 1.00 | 0.97 | 0.98 |
| its whole folder's growth, against 1.15 | **1.18** | 1.10 | **1.20** |

**Wide panels miss the target, and are near their floor.** A receipt without proofs of inference has 24 kB for each hospital, of which 320 ciphertexts take 20.5. Such a reader checks them all. A small hospital's proof of inference was only a fifth of its report.
Packs hold a set of shares too, without which sharing a toss saves 3% to 4%. The rest of a folder's growth, in these runs of 8 to 20 scores, was the database's log, which compaction had yet to take. No long run was measured.

**A team's check did not get cheaper.** At 250 hospitals, fetching and checking took 0.3 to 0.5 s on four cores and 0.7 to 0.8 s of CPU, old and new alike, but for one try of 2.9 s. Nine tenths of the check is the proofs' arithmetic, as at a member.

| tried, or weighed | result |
| --- | --- |
| Batches of 64 and 128, for 32 | Between 7% dearer and 15% cheaper in three rounds, with no gain for a linear model. Not kept |
| Sending the points' square roots | Not built. A fifth off a team's CPU, for four fifths more bytes. On a team's own machine and line that loses time |
| Fewer copies of the receipt | Not built. About 4%, by the profile |
| Fetching the panel's records beside the reports | Kept. It saves a round trip by reading, and was not timed |

## Leaving a proof out

The hospital signs those proofs by their hash. A reader must still be able to hold what is left to the hash in the seal.

| how | why, or why not |
| --- | --- |
| Two blobs, of which the sealed one names the other | Every fetch, vouch, accusation, scrub and backup would have to learn of the second. A member could hold a sealed report without its proof. |
| One blob, named by a hash of its two parts' hashes | Old blobs are named by plain SHA-256. Wherever both are allowed, the short text that is hashed last passes for the blob. |
| No tie to the seal, but only to the hospital's signature and the sum | A reader would check less than it did. |
| **The proofs first, and SHA-256's state after them in their place** | Chosen. A blob keeps its one plain name, so no store or link changed. It rests on the compression function having no collision, as SHA-256's own proof does. |

The signed part's length ends the blob. Without it, a hospital with a key of small order could make one ending read as two reports.
The coin's proof went with the proof of inference, since its check needs the commitment with which that begins. Its path stayed, because a reader checks its form.

A client asks for the proofs only if it holds the model. `receipt` also asks if the file that it replaces has them: our own guide fetched a receipt again, and could then no longer check it with the model.

## A toss once

Reports of one block begin with nine of the same twelve shares. One write to a pack now holds each once, before its frames. That needs no index, and damage there costs one write's reports at most.
A blob for each toss would have needed hospitals to agree on the nine. References across writes would have needed a table for each open pack.

## The whole receipt stays the default

At first every client left the proofs out unless it held the model. That broke `receipt` followed by `verify --model`, which released guides show: four of our own tests and an example failed on it.
It also took a guess at what the reader would hold later, and two bugs came of that. So a reader now asks for the smaller one, with `--without-inference`, and `audit` always does.
