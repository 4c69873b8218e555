# F651: more shuffled samples were taken for whole ones

**Status:** fixed

**Found by:** reading the fixes of F514 and F571, as leads of an independent test.

## How it showed
A shuffled sample was held to the check for whole records, which refuses true risks ([F514](F514-true-risks-on-a-shuffled-sample.md)), if it had named inputs, was of small images, or kept measures together with their squares or bands.

## Cause
Only plain tables were looked at, and any two columns that rise together counted as correlated.

## Fix
A small image's pixels are columns like a table's, and each named input is one column, of its means. Two columns count neither way if one is nearly a function of the other (Chatterjee's ξ over 0.85).

## Cost
Such a sample that is whole, and that neither its labels nor its correlations show to be so, gets the milder check of a shuffled one.
A large image alone is still taken to be whole, since a shuffle of patients' images changes no output. Columns that were shuffled as a group and are only loosely related, such as height and weight, cannot be told from whole ones; a `--sample` of real records avoids that.

## Tests
`trial.TestComputedColumnsDoNotShowThatRecordsAreWhole` and `trial.TestASampleOfImagesOrNamedInputsMayBeShuffledToo` were seen to fail without the fix.
