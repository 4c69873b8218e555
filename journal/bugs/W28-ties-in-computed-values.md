# W28: some random graphs differed from their integer models

**Status:** fixed in pass 1

**Found by:** the review of commit ba3a578 that began the correctness passes.

## How it showed
Three of 87,222 random graphs differed, each with a comparison or a tree that tests a computed value. They were not kept. A search aimed at such tests found 9 more in 12,000, which differed on 3% to 100% of the records.

## Cause
Ties. A ReLU, a saturated tanh or a tree gives one value for a whole region of records. If that value is on a later threshold, as in `Relu(a) > a`, a rounding error decides for the whole region.
The bound on drift allows only for a threshold that moves a little, and so passed these.

## Fix
A model is not proved if a comparison, or a tree, tests what an activation, another tree or a comparison of sums gave. Features, exact tests of them, and sums of those can still be tested. The model's own label is not such a test.

A sum of features can still fall exactly on a threshold, and so go either way. That is the close call that the documents describe. With coarse features and round weights it can hold for many records.

## Tests
`quantize.TestRandomGraphsAgreeWithTheirIntegerModels` was seen to fail without the fix. With it, none of the 21,219 that were proved, of 40,000, differed on more than 2% of the records.
The usual entries that `make test` tries are still proved. `make provable` was not run.

`FuzzSizes` ran for 200 s and over 15,000 inputs, and passed. Its one timeout named no input, and came just as its time ran out.

## Cost
Trees stacked on other models' outputs, or on a network's hidden layer, are no longer proved.

## What was tried and failed
Nothing.

## Attempts to break the fix
The part of `make provable` that needs neither PyTorch nor CatBoost was run: all 25 kinds of model are still proved, on each of four tables and both scales. A hostile reading of the rule found no way around it.
