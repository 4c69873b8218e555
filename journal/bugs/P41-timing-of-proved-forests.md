# P41: the time of a proved forest named the hospital that held certain records

**Status:** fixed in pass 1

**Found by:** an attack as a team.

## How it showed
On real nodes with noise and required proofs, six trees of depth 250 tested 384 sums of the features. Records with a trait took many paths, and all others one.
The hospital with the trait was the last to ask for its coin in 12 of 20 tries, where chance gives 4. Any member sees that. It was the last in the public blocks in 7.

## Cause
The walk takes the same instructions on any records, but not the same addresses. With many columns, varied records missed the first cache, and took up to 1.8 times as long as equal ones.
The estimate left that out, so a team could put the end of the time slot between the two. And on a busy machine, which misses its slots, nothing hid the difference.

## Fix
If a tree and its forest's columns take 24 KiB or more, each block's walk is padded to a time that allows for the misses, and the estimate has that time.
The estimate also allows for a model with many values bringing its trees into the cache more often.

## Tests
`intmodel.TestEqualRecordsGetThroughALargeForestNoSoonerThanVariedOnes`, seen to fail without the fix. The attack is now a case of `e2e.TestTheCoinsRequestNamesNoHospital`,
in `make test-timed`, though it has not been run in that form. Run as it first was, with the fix it named the hospital in 3 of 20 tries, and in 2 from the blocks.

## Cost
Evaluating such a forest takes two to three times as long, and the attack's took more. Proving is unchanged. Forests of depth 6 on up to 64 features are not padded.

## What was tried and failed
Nothing. Forests that are not padded still take up to about 5% longer on varied records. The padding is a fixed time, so a much slower processor can exceed it.

## Attempts to break the fix
By reading, the padding ends whatever the clock does, and changes no result. The new timed case was then run once, on busy cores, and passed: its best guess was right in 7 of 30 tries, where chance gives 6.
It was not run without the fix.
