# W180: a model that was trained with noise was refused by `submit`

**Status:** fixed in pass 2

**Found by:** a hostile reading.

## How it showed
A hostile reading trained on scikit-learn's breast cancer data, on real nodes, in a challenge with the default settings. With the template's ε of 2, a network of 16 units ended
"ready for `tallyboard submit`", which refused it: "rounding could make the file and its integer model differ, by 1 in a score". The hospitals' budgets had been spent by then.
In the clear, on the two small data sets of training.md, these are the least ε at which all of five models could be proved:

| | breast cancer, softmax | its network | digits, softmax | its network |
| --- | --- | --- | --- | --- |
| before | 2 | 8 | 8 | only without noise |
| after | 0.5, the least tried | 2 | 1 | 2 |

## Cause
Noise makes weights large. The bound on what `float32` can do to their sums then passed the limit of drift. It also charged a Clip for arithmetic that only tracing does, and took its result to be three
times as large as it can be. No test tried to prove a model with noise.

## Fix
The file adds up each layer in `float64`. The bound allows a `float64` Gemm 2^−37 for each operation, which covers tracing's own rounding too. A Clip costs no more than that, and a cast from `float32` to `float64` costs nothing.
The limits of drift and the rule for integer models are as they were. What was left is [W181](W181-weights-that-noise-has-swamped.md).

## Tests
`export.TestAModelThatWasTrainedWithNoiseCanBeProved`, seen to fail without the fix. `export.TestSumsInFloat64AndClipsHideNoSecondFace` has five files that must still be refused, and passes either way.
The three models that first showed it were written again from their rounds, submitted, and proved.

**Tests that changed.** `export.TestTheBytesNeverChange` and the golden ledger's `training.json` each have the hash of the new file, and the same checks.

## Cost
A job gives other bytes than before, so a file from an earlier build no longer matches its receipt; `train wait` writes it again. Its weights take twice the room.

## What was tried and failed
A tighter bound for Clip alone only halved the drift. The whole file cannot be in `float64`, since a Clip of that type is not admitted.

## Attempts to break the fix
A hostile reading broke it with four files, which were run in ONNX Runtime: see [W190](W190-float64-and-clips-hid-a-second-face.md), whose fix narrows the smaller charges. Cancellation in `float64`, casts back and forth, and overflow
gave nothing more in 20,000 random files. The golden ledger's new hash is what its unchanged receipt gives, which `go test ./internal/lab/golden` works out afresh.
