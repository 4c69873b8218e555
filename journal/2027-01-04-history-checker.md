# The history checker

The benchmark's first verdict came from our own client. That client passes over a member that is stale or wrong, which is its
job, and so hides just what a fault test is looking for. It also judged cohorts with the product's own `cohort.Exposed`. So
the checker was written from the documents alone, and the product's code was read only
afterwards, to plant bugs. [docs/promises.md](../docs/promises.md) has the result. All runs below were on a shared 32-core
machine, at load averages from 200 to 1,400.

## Choices

**Heights, and Porcupine only for the quota.** Every answer carries a checkpoint. So it is enough to show that each answer
equals the final ledger cut at its height, and that heights never fall in real time: a sort and one pass. A refusal carries no
height, so the quota needs a search. The first model had an operation for each sending, and one without an end for each that got
no answer. Good histories passed at once, but one bad history of 22 calls ran into the 20 s timeout, because sendings that change
nothing can come in any order. With one operation for each submission, all the made-up histories together take 0.25 s.

**Standstills, not waits.** A bound on each wait would be a speed test. The check is that something which waited was finished in
every 30 s in which a quorum was up.

**A sample of secrets.** A bug that leaks does so every time, so five models and three hospitals' outcomes will do.
Finding the outcomes one record at a time took 320 CPU seconds in a test of 5,000 records. Nearly all of it was ONNX Runtime's
threads spinning, in the call by which `bench/clear` asked for a model's output names. It now reads them from the file, and the
checker's tests take 1 s.

## What the documents got wrong or left out

- The threat model said that an absent hospital takes up to K−1 others with it. By rule 6 it is more when it holds over 75% of
  their records, and the whole cell when that has fewer than 2K. Corrected.
- Nothing says how soon a hospital that returns is counted on again. The checker allows 30 s.
- Rule 5's 10 s are the ledger's running time, to which a block adds at most 0.5 s. When blocks are slow that is far longer: in
  two runs on the busiest machine, hospitals that were dead for 25 s were never left out. That is safe, but is not one wait of 10 s.
- Nothing says whether the state proof from `Submit` or in a receipt is current. The checker takes it that neither is.
- The protocol alone was enough to verify state proofs, entries, boards and the chain of blocks at the first try.

## What it found

Of `tallyboard bench faults --seed N` for 1 to 21, sixteen were clean. So was a run on several hosts, one of which was
killed from outside. No run had anything wrong, lost or leaked. These five ran at load averages of 500 and more:

| seed | promise | evidence |
| --- | --- | --- |
| 16 | 7, 20 | Twelve members. One was wiped at 8 s and killed at 32 s, and three more were wiped at 36 s. All four then refused to sign at height 34, as they "may have signed here before". All were up by 98 s, and nothing was published from 39 s until the run ended at 165 s. |
| 17 | 7 | Four members. Nothing was published from 62 s to 100 s, though the last fault had ended at 49 s. |
| 18 | 7 | Four members. Nothing was saved or published from 6 s to 43 s, with at most one member at fault. |
| 19 | 7 | Twelve members. Nothing was published from 27 s to 62 s. |
| 13 | 15 | The checker's own mistake. A member answered 1.3 s into an outage in which it was itself to be dead: the kill had not landed. An outage now begins when the harm is known to be done. |

All five are kept as tests. [slow-members.md](2027-01-04-slow-members.md) has the causes of 16 to 19, and the fixes.

A second reading of the correction for seed 13 found it looser than it had to be. It added the time that a fault took to
the second of slack, and that time included wiping or copying a disk after the kill. An outage now begins a second after the
fault, as it first did, or when the process is gone if that is later.

## Planted bugs

The first attempt caught 14 of the 22 under their own number. The misses:

- **2** was reported as 3: tallies out of order stopped the checks that rest on them. That was a flaw in the checker, and is fixed.
- **1, 8 and 14** weakened a threshold that was met all the same, since on a slow ledger all the vouches share a block. No
  promise was broken. These bugs now also hold the other vouches back.
- **21** took the context out of the randomness, which is harmless, since each report has a fresh seed.
- **6, 9 and 12** were given faults and loads that we think ended before the slow ledger reached the bug. They now last longer.

All eight were then caught, and the run with no bug had no finding.

## Proofs of inference, rebuilds and training

Three things had been built that no run checked. One training job had not finished in 130 s of faults, and the run had passed.

| promise | option | why, or why not |
| --- | --- | --- |
| A proof is due | Ask admission | That is the code under test. The run's `wrong` does so already. |
| | **Go by the kind and size of model that was sent** | The document's limits are approximate, so a model near them is not judged. |
| A member rebuilds first | Ask it for old receipts | It fetches what a request needs, so one that has nothing gives them all. |
| | Read its gauges | They are its own word. |
| | **Search its disk at its first answer** | A report ends in a signature that nothing else holds. What arrives during the search can only excuse it. |
| A job goes on | One bound on the whole job | A round waits behind submissions, however many, and for a hospital that stalls. |
| | **A bound on each round from its turn, and one on the end once all is calm** | The second is only for runs with faults, since the others may be overloaded on purpose. |

A block's time can be far behind, after an outage. So to be sure that a report was made while its hospital cheated, we take the
time of the block after the seal, which the seal's own votes set.

Two older checks turned out weaker than their words. A team that never got its receipt passed promise 20, if the score was published in
time. And rounds were exempt from 14, since the checker did not read who a job's hospitals were. Both are closed.

A workload cannot have a closing time, so the final has a test of its own, `make test-final`. Twelve teams rush the close and choose, while
members and hospitals are killed, wiped and made to lie.
