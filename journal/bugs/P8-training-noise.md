# P8: a training round cost more privacy than was charged, and a liar could aim its noise

**Status:** fixed in pass 1

**Found by:** the review of commit ba3a578 that began the correctness passes.

## How it showed
Against one of five hospitals, a round cost 24,992,808 where 20,000,000 was charged. A report's range had room for 14σ of noise, and a liar could send its end.

## Cause
Noise was sized for K hospitals, each of which knows its own. A round's noise was in the same ciphertext as its gradient, so no coin could choose its sign.

## Fix
Noise is sized for K − 1. It has ciphertexts of its own, and a count's range holds only the gradient. The round's tally names σ as its `noise_width`, so it takes
the way of a score with noise: the same coin after the seal, the same signs for each hospital, and the same shares and receipts. Whoever builds a round's
statement refuses a width that is not its job's. The history checker works σ out again, and wants a coin for each round.

A client now fetches a round's reports in pages, as it does a score's. In one answer, the larger reports would have halved the widest job.

## Tests
`training.TestAJobKeepsItsEpsilonAgainstOneOfItsOwnHospitals`, `training.TestALiarCannotAimItsNoise` and `ledger.TestALiarThatSendsEveryBoundDoesNotSteerARound`
were seen to fail without the fix. In the last, the liar got all of its push. These need the fix to compile or to mean anything, and were not:
`e2e.TestEachRoundHasOneDrawOfNoiseWhoseSignsACoinPicks`, `jobreceipt.TestAJobsReceiptProvesItsNoiseAndItsCoins` and `training.TestVectorsOfARoundsNoise`.

Tests that changed: `training.TestAnyKHospitalsAddTheStatedNoise` holds four hospitals' noise to the same limits, where it took five, and adds each count to its noise
itself, since they now come apart. `trainingtest.Clear` does likewise. `TestALiarCannotAimItsNoise` lost its mark. The golden ledger was made again.

## Cost
With K = 5, σ is 12% larger. The table in docs/reference/training.md was measured again: digits at ε = 4 fell from 76.0 to 72.4.

A report with noise has twice the ciphertexts. For 330 parameters and 30 rounds, with 4 members and 10 hospitals on three cores, in three alternating runs:

| | before | after |
| --- | --- | --- |
| a round | 0.365, 0.370, 0.355 s | 0.368, 0.403, 0.426 s |
| CPU of the whole run, with its two scores | 12.1, 14.1, 12.4 s | 17.7, 19.2, 17.5 s |
| the receipt | 10.8 MB | 18.0 MB |

A member also holds each hospital's noise until the coin is known, which needed a bound: [S52](S52-many-jobs-fill-memory.md).

t members who collude could read a hospital's gradient with its own share of the noise. They can now read it with none, as they can its counts for a score.

A liar can still widen the noise, by sending 14σ with the coin's sign: 6.3 times among five hospitals. A score's bounded noise would leave it less,
but that is charged as a Gaussian only for a δ from 10⁻⁸ and at least 16 draws on a budget, and a job may have one round.

## What was tried and failed
Nothing.

## Attempts to break the fix
On real nodes, with a hospital that sent the most noise, members and hospitals were killed eight times at random moments of a job's rounds, two members at a time, so that no coin could be tossed.
The job went on each time, and each sum was the one draw with its coin's signs. That t members can read a gradient without its noise breaks no [listed promise](../../docs/promises.md):
the threat model assumes that fewer pool their shares, and the list has always said that they can read per-record results.

`TestALiarCannotAimItsNoise` had become less strict without a change to its text, since the offset that it subtracted still holds the noise's 14σ, and a count no longer does.
It passed with 14σ of room planted in each count's range. It now measures from the count of a zero gradient, and was seen to fail with that room. The other changed tests are as strict as they were.
A second reading agreed: the test now subtracts 14σ less, so it is stricter, and it failed again with that room planted.
