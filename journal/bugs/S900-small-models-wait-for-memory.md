# S900: small models waited for large ones to cross a hospital's line

**Status:** fixed

**Found by:** a drawn fault workload, with seed 664904609.

## How it showed
Beside models of 9 MiB on 10 Mbit/s, small scores came 10 to 15 s late. With thirteen such models in 45 s, they waited up to 55 s.

## Cause
A model has its room in a hospital's memory from before it is fetched, and room is given strictly in order. Three such models fit. A fourth then held back every later one.

## Fix
Models of over 1 MiB have as much room again to themselves. In a run beside the old code's, small scores waited up to 14 s at a load of 400, and up to 3.3 s when the run had its four cores more to itself.

## Tests
`schedule.TestASmallModelWaitsForNoBulkyOnesRoom`.

## Cost
A hospital can hold 32 MiB more of files, and 40 ordinary models in place of 32.
