# X20: after the fixes, documents still described what had been taken out

**Status:** fixed

**Found by:** a reading of the documents against the code.

## How it showed
The documents were read as a whole against the code, its `--help` and the other files here.
- The threat model and two explanations said that four members check a proof of inference, and that a busy one may skip it. A quorum checks it.
- The specification allowed a threshold below the quorum, and lacked the state key `commitments/`.
- The spot check's example allowed for one team's tries, and so gave a bound of 5,228 records where a score says 6,824.
- `submit --help` said that only a model of two classes is tried, and the page on models took a score without a proof for the usual case.
- No guide said that an approval lapses, and the team's did not say that a figure can be left out or clipped.
- Promises that the fixes had made were in neither list.

## Cause
Each fix mended the pages that were nearest to it.

## Fix
Those statements are mended, and figures from before the fixes say so. The promises are 280 to 293, and D120 to D138. None was weakened.

## Tests
`TestTheSpecificationHasEveryStateKeyAndLabel` was seen to fail with `commitments/` taken out again. No test reads the other prose. `go test ./internal` checks the links, and `e2e.TestGuides` the commands. The tutorial's scores and the examples on
SUPPORT and on survival were run again, and their pages have that output.

## Cost
None.

## What was tried and failed
Nothing. The equations of the specification and the published rule for integer models were read, but not held against the code. Of the figures in
bounds.md, only those that are named constants were.

## Attempts to break the fix
A second verifier was written in Python, from the specification's text and with its own arithmetic, after a reading of our code. It was not kept. It has the row proof, deals and key generation, sums, noise,
shares, the coin, and the proof of inference with the circuits of integer models. It gave the stated verdict on all 322 vectors, and the stated reason on the 194 that name one from the specification. The strides and the bounds agree too.
The digests, a report's constraints and training's step were held against the code by reading. The rule for integer models and a record's gradient were not.

Each stored receipt then had the fields of its records changed, dropped, doubled or added, as a lying quorum could sign them. None of those 39,515 receipts crashed the verifier or held it up.
With a time after the year 9999, a score cannot be written as JSON, and the browser's verifier gives no verdict.

## A date after the year 9999
A row of the year 10000 was described without an error, and then could not be written. Only a lying quorum can sign one. A row that is dated outside the years 1970 to 9999 is now refused, where every score is built.
`score.TestAScoreOfAnyDateIsRefusedOrCanBeWritten` was seen to fail without that. The browser's verifier has the same code, and was not run.
