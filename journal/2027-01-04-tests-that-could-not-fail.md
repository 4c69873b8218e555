# Tests that could not fail

Some tests of the fixes for wrong answers had never been seen to fail, and some attacks had been run only by hand. All runs here were on a busy machine.

## The coin's timing

[The attack on the coin's request](2027-01-04-proved-by-default.md#time-slots) guessed at chance with time slots and without. It keeps its two attacks and its limit of 15 right guesses in 30, and has two more.
In those, a rogue hospital takes 300 ms longer over each step when it has the trait, once within a slot that has room for it, and once with no slots. The test fails unless the last is found out.

| right guesses of 30, where chance gives 6 | last to ask | slowest to prove |
| --- | --- | --- |
| a slow trait, with no slots | 30, 30 | 30, 30 |
| the same, with slots | 6, 5 | 6, 8 |
| 200 real trees, before the fix below | **19**, 11 | 6, 7 |
| the same, after it | 4 | 7 |

**The first run found a real leak, in one of the old attacks.** A hospital scales its slots by how quickly it proves on made-up records. The group's arithmetic had just become quicker, so the scale fell to a half.
It was applied to the model's evaluation too, which had not. Every slot for the commitment was missed: it was 42 ms, for work of 54 to 82 ms, so the request showed that time in steps of a quarter.
The evaluation's part of a slot is now never scaled below its estimate. That makes this slot about 95 ms.

## Twenty large circuits

[That attack](2027-01-04-attack-from-outside.md) is now in `make test-attacks`, and goes on until three of the hostile models are scored. Four members and five hospitals shared four cores, one run each.

| | an honest team's median wait, before and during | a member's peak, while they are admitted | and while they are checked |
| --- | --- | --- | --- |
| as it was | 514, 698 ms | 875 MiB | **1,053 MiB** |
| now | 477, 735 ms | 491 MiB | 762 MiB |

The cache held two such models of 116 MB from their admission, long before any report needed them. And a report held its model while it waited for its batch, whatever the cache let go.
A large model is now not cached at admission, and reports on large models are checked one tally at a time. The price is compiling each once more.

## Each fix taken out

We took 31 parts of the fixes out, one at a time, and ran the tests that should notice.

| fix | parts taken out | noticed |
| --- | --- | --- |
| a score that would be far off | either limit; the refusal in `model check`; that in `submit` | 4 of 4 |
| repeated ids, and corrected final records | each | 2 of 2 |
| a forked ledger | the hash; the height; a hospital's stop; what a hospital keeps on disk; what a command keeps | 5 of 5, four of them by waiting for a refusal that never came |
| signers who have handed over, and clamped cuts | the caution; the handovers that `verify` remembers; the clamp | 3 of 3, the second by a check that we added first |
| overruns and setting aside | the cost of a batch; the claim; its count as progress; its end; the bar on splits; revocation; both kinds of yielding; the hospital's own demotion; the bar after a seal; the excused duties | **9 of 11** |
| wrong clocks | the stamp; hearing the others; the quorum; CometBFT's tolerance; no stamp before its block; `doctor` | 6 of 6, three of them by a ledger that stopped |

Nothing noticed when a new claim no longer counted as progress. A scenario now does. The other is a hospital's move of an overrun to the last lane, which the ledger's record of its claim repeats a block later. We left that untested.

Wrong clocks are now also tested with each member in a process of its own, where the readings travel by gossip. Only the clock that the member asks is wrong there, and not CometBFT's own.
A clock that is wrong on all members also lets a test pass a challenge's close at once, with no race against a real one.

## The ways to get a spot check wrong

| way | test |
| --- | --- |
| a constraint with the weight 1; the order of messages; padding; several groupings | `inference.ForgeriesAreRefused`, whose forger changes its own messages. For the first two, each attack is shown to fool a verifier with that mistake |
| two coins | `ledger.NoSampleIsDrawnUnlessTheThresholdIsOverTwiceTheLiars`, `proving.ACoinIsProvedOnlyByAQuorum`, `e2e.ASnapshotGivesNoSecondCoin` |
| a point that the hospital chooses | A request has no field for one. `coin.EveryPartOfTheNameCounts`, and the vectors with another purpose or context |
| a coin for a tally that is not saved | `tallies.AMemberAnswersForOneCommitment` |
| punishing an unanswered coin | `e2e.AHospitalThatRestartsGetsTheSameCoin`, in which the silence is short |
| reuse across tallies | `inference.AProofCannotBeMoved` |
| layouts and samples by integer rules | the vectors, also in `make test-portable` |
| an evaluator that differs from the circuit | `compile.FuzzCircuitAgainstEvaluator` |
