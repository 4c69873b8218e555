# W410: members on different processors found different grids for a number

**Status:** fixed in pass 3

**Found by:** a search for wrong figures.

## How it showed
Of 1,345 challenges, 18 had other terms in a build with `GOAMD64=v3`, which fuses products as one for arm64 does. All were of a number with a negative `min` and no sample.
Members approve the terms that they work out from the file, so two kinds of build would have approved two different challenges.

## Cause
A point of the grid that is 0 came to a tiny number, such as -1.1e-14, where a product and a sum were rounded once. Which ranges have such a point depends on the table's size: from -10 to 100 it came with the default of 100 points.

## Fix
The two products that go into a number's grid are rounded before they are added. The usual build for amd64 gives the grids that it gave, and all 1,345 are now the same in both builds.

## Tests
`challenge.TestEveryProcessorFindsTheSameGridForANumber` was seen to fail without the fix, with `GOAMD64=v3`. In the usual build for amd64 it cannot fail.

## Cost
None.

## What was tried and failed
Nothing.

## Attempts to break the fix
Its author's. Compiled for arm64, the code that chooses rows fuses only a halving, which is exact, and that for default scales only products that are exact. With a sample, a number's grid also takes `math.Cbrt`,
whose last bit may follow the processor. That changed none of those terms. Nothing was run on arm64.

A hostile reading listed the fused instructions in `binning`, `challenge` and `target` with `GOAMD64=v3`. None is in `ValueGrid` or the functions that it calls there. It compared no more terms, and did not try `math.Cbrt`.

In pass 4, 30,000 grids were found from samples, and so through `math.Cbrt`, with and without `GOAMD64=v3`. The samples were whole numbers, tenths, even and skewed, and half had a negative `min`. No grid differed. Nothing was run on arm64.
