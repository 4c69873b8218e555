# Only the bytes that a reader checks

**The problem.** Only a reader with the model can check a proof of inference, its coin or the feature commitments, yet every receipt held them. And a member kept a toss's nine shares in each report that it served.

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
