# The streams and the quicker blocks, checked

An independent test of the speed work since `c9a26380`: duties on the stream of reports, whole reports and their roots, commitments in the saving block, the calm,
entries to the next proposers, a submission without a poll, records that are not read again, whole answers and the new kernels.
They could break promises 1 to 7, 14 to 16, 18, 20, 22, 28, 29, 33, 34, 37, 39, 161, 283, 303, 314, 318, 349, 2500, 2501, 2600, 2601 and 2700.

**No score was wrong, lost or changed in any run.** Reading found four faults, and the runs none of them. Each now has a test that failed before its fix.

## Faults

| where two things met | what followed | now |
| --- | --- | --- |
| A call begins with the first number of any subject (`392ca3cc`), and the ledger gives most refusals before it looks at the number. | A refusal voided only that number. What an earlier call had signed with the present one could be saved after the team was told no, against promise 16. The test passes on that commit's parent. The old tests missed it because their ledger's day is not today, so every call read its number again. | The present number is made void. |
| A follower may wait for seconds, as it does when the line has failed, and each stream numbers its requests from 0. | The ended feed took the answer to the request that had its number on the next stream. That request was never answered, and kept its slot. A coin is asked for once, so four feeds could cost it four shares of twelve. | A stream's end drops its feed. |
| A hospital asks for duties without credit, and a member reads nothing past twice the credit. | With both credits in use, which among 988 hospitals is four requests, it got no duties, and no answer to a ping, until one was answered. | Such short requests have four slots more. |
| A lease runs out after f+1 proposers, since one is honest and would have held the sign of life. Entries went only to the next f+1. | The first of those may have chosen its entries already, and the rest be liars. The repeat comes up to 1.5 s later, and terms may set a silence of 2 s. This was reasoned, and not played on real nodes: the test shows only who is sent the entry. | Only a member's own entries go to so few. |

## Runs

Each ran once, on four cores of a machine whose load was over 100, and all but the half burst shared those cores with another run. No time here is a benchmark.

| run | at | result |
| --- | --- | --- |
| the outside check, seed 61820: `power-cuts`, `crashes-in-recovery`, `one-patient-at-a-time`, `false-fragments` | `592c4b85` | 305 scores and 125 faults; all 27,607 checks held |
| saved workloads 761275014, 2216913147 and 483821205 | `592c4b85` | 167 scores and 121 lies on record; nothing broken |
| fresh seeds 3322965772 and 3823035037, 3233156385 with `--changing` and 3645161183 with `--derail` | `7dc33251`, after the fixes | 218 scores and 68 lies on record; nothing broken |
| `power-cuts` and `false-announcements`, seed 33253 | `7dc33251` | 103 scores and 56 faults held in the first. **The second failed,** since the check itself was broken: see below |
| `false-announcements`, `lying-hospitals` and `lying-member`, with that seed and the check mended | `7dc33251`, and the liars of `1cc3534f` | all held. The last outlasted its runner's time limit, and was judged from its history. It told only 7 lies about duties |
| a burst with three members who cheat, mislead and censor in turn, and hospitals that are cut off, wiped or commit twice; seed 37171 | `7dc33251` | 68 scores, all right. **Promise 20 was broken:** it drained in 87 s |
| a burst with a wiped, a rolled back and a bluffing member, two cheating hospitals, and then all members killed; seed 37172 | `7dc33251` | 68 scores, all right. **Promise 20 was broken:** it drained in 94 s, and the first score took over 60 s |
| the last, with half the submissions | `7dc33251` | 34 scores; nothing broken |
| the short tests of roots, vectors, look-ups and forgeries, with IFMA, AVX-512 alone, AVX2 alone and none | `7dc33251` | all passed |

The bursts are `burst-template.json` with 16 hospitals and 160,000 records, lines of 20 Mbit/s, syncs of 10 ms and two withdrawals. 50 submissions come at once, and 20 more in 30 s.
A counter in a scratch build showed that members took roots out of fragments 17,683 times in those three.

The two failures were too large for their cores. They used 362 and 382 CPU-s, which is 90 and 96 s of all four, and promise 20 allowed 89 and 88 s from the start.
That explains the lateness, but no run on more cores confirmed it. Neither broke promise 7.
Even the half burst gave a team no score for 40 s, though the first was published after 22 s, just before the members were killed.

## Tests that were changed

| test | verdict |
| --- | --- |
| `TestForgeriesOfAHalvedAnswerAreRefused` | As strict. It names the earlier format so as to keep halving, which is the code that a small sample still runs. A new test has the same attacks on a whole answer. |
| `TestEachLaneLooksUpItsOwnEntry` | Stricter: five groups of lanes, every shift, and a third kind of processor. It still compares exact coordinates. |
| `TestAStepOfAProofTakesTheCoresThatItCanUse` | As strict. One value follows the new rule, and a new row keeps a step that takes only two cores. |
| the five that called `Duties`, and the test of a saved submission | As strict. That of a member's memory still passes if no call gets through, as it did before. |
| the order of batches | It follows the new rule. |
| the window | The test of an absent hospital is now given the checks that a rush brings, and must keep up from the 9th review and not the 33rd. Without checks the window grows by one tally of 40 seats in a review, where it grew by eight. |
| the uplink's, `TestASyncedWriteWaitsForTheDiskOnce`, `TestARowSaysWhatItLacksAndTheResultLacksNothing` | As strict: no limit or assertion changed. |
| the lab's bluffer (`be9b8163`) | It echoes more than before, though a block later where it was sent no vouch. |

**The outside check had become weaker.** Its fronts still looked for the call `Duties`. So its lying members told hospitals the truth, no announcement was forged, and a request to follow was taken for a report.
They now lie on the stream (`1cc3534f`). Its other scenarios with fronts have not run since.

No test of streams or blocks was deleted, but for one that was renamed and made stricter.

## Read, and found sound

- A member still syncs a group before it vouches, and takes no report as checked because it is on its disk.
- A toss that a hospital remembers serves only commitments with a path to its root, and a root is fixed only after a block's last entry.
- A root is squared before it is used, and its sign cancels.
- Of a proved set, all that the commitment reads is in memory but the features, which it checks. A damaged label fails the proof.

## Left open, and not tried

- The lab's `mislead` never gives a hospital stale duties, and did not before. Its `censor` drops no sign of life.
- The checker counts a vouch anywhere in the saving block, so it would not see a save in mid-block that came before its quorum. Only the ledger's tests hold promise 2501.
- Late reports are on the oldest tallies, so they are now checked first. Each hospital may send four a second. What several liars' costly ones take from new scores was not measured.
- A withdrawn patient's label is read after the proof, and not checked again. A disk would have to change it between the commitment and that reading.
- Nothing ran with more than 16 hospitals, on several machines, through an upgrade, or on the old commit for comparison. Losses of power had four members. The kernels' assembly was not read.

## Found by the whole suite

- An idle hospital heard its duties every 5 s, so it never pinged the members that it follows, and after half a minute their pages showed it as silent. It showed only where the browser's test ran slowly. A stream is now pinged when it has been quiet either way.
- The test of resizing needs a score that spans a handover, and once had none, as scores take half a second. A hospital is now paused through its first change, so that there is always one. Nobody else has read that change.
