# The tree walker, restored

## The problem

With ten hospitals, a burst of unproved models had fallen from 21,300 to 11,500 scores an hour. A hospital's CPU for a forest had risen from 126 to 467 ms, and for other models not at all.
We had blamed [taking out the evaluator of ordinary models](bugs/P10-models-in-the-hospitals-process.md). But the faster commit never had that. It had [a walker of trees](2027-01-04-forests.md) *inside the sandbox*,
which that evaluator replaced, and which nobody put back.

## The choice

The walker is back, in the child, so a fault in it ends one child. The runtime still loads each forest, and the walker takes over only if both give the same bits on 128 made-up records.
`go test -run - -bench Forest ./internal/eval/sandbox`, two runs on a busy Zen 5, for 100 trees of depth 6:

| | the runtime | the walker |
| --- | --- | --- |
| ns a record, 10 classes | 5,594; 5,757 | 391; 470 |
| ns a record, 2 classes | 4,698; 5,019 | 321; 340 |
| loading, ms, 10 classes | 8.7; 8.9 | 18.0; 19.2 |
| the cost from which the slot and the padding follow, ns | 5,730 | 902 |

A forest is padded to its cost, so the last row is the gain: a sixth of the CPU for each record, and 10 ms more for each run. A hospital with under 1,400 records loses by it.

## What was wrong with the old walker

| fault | now |
| --- | --- |
| A child reads denormal numbers as 0, and so does the runtime there. The walker compared their bits, so a feature of 1e-40 took the other branch at a threshold of 0. The made-up records have none | a key is made from x + 0. `TestTreesReadDenormalNumbersAsTheRuntimeDoesInAChild` fails without that |
| A forest that the walker declines, as for one threshold of NaN, kept the cores and the tier that it got for an eighth of its cost | it queues again at the runtime's cost |
| Making the keys was not charged, and on 500 features it is most of the time | 2.5 ns for each way in which a feature can be tested |
| A crash of the walker while loading would have failed every record | the model is loaded again without it |

On ten shapes of forest the walker took 0.34 to 1.05 times its cost with AVX-512, and 0.48 to 0.89 without. A slot has 1.5. `make test-timed` repeats that.

## Not done

The cost does not fall for shallow trees, which AVX-512 walks in vectors, and which take a third of it. The runtime's own loading is half of a small hospital's time, and is the price of the trial.
