# P980: a mask's cost ignores its regions and rows

**Status:** fixed.

**Found by:** an attack as a team, on records whose sides vary.

## How it showed
A model that only compares each voxel with zero gives a map of labels. A real child took this many times its bound, which is 1.5 times the cost. Each is the least of three runs, in processor time at a load of 330 to 500.

| sides | 1 region | 3 | 13 | 32 |
| --- | --- | --- | --- | --- |
| 512 × 512 | 0.9 | 1.1 | 1.9 | 3.2 |
| 256 × 256 × 4 | 0.9 | 1.1 | 2.8 | 6.3 |
| 512 × 512 × 1 | 1.4 | 1.8 | 3.9 | 11 |

So a light, honest model overruns on many organs. And a run that is over its bound gets no padding, so a team's uneven steps show, and it can put its model at the edge of an overrun, which is one public bit.
A sine of huge numbers took 2% to 14% longer on the greatest scans than on the least, which is within this machine's noise. No bit was read on nodes.

## Cause
`Outputs.ReadingCost` charged 3 ns for each element of the output. `segment.Pack` goes through each voxel once for each region, and each row of each region is a word to store and send.

## Fix
The cost also has 2 ns for each voxel of each region, 10 for each of its words, and 30 for each word of the grid. Those were measured at 1.2, 7 and 25.

## Tests
`sandbox.TestAMasksCostCoversPackingEveryRegionAndRow` fails without the fix.
