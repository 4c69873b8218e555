# S33: a hospital with nearly 75% of a final can stall a later final on the same records

**Status:** fixed in pass 1

**Found by:** a hostile reading of the fix of S2.

## How it showed
One hospital of 41 held 75%, reported on the first final, and not on the later one. That never had a cohort, against promise 65.

## Cause
The first final's cohort becomes the first cell, and was not held to the rule of [S2](S2-one-hospital-ends-a-challenge.md) that such a cell can be split without its largest hospital.

## Fix
Every first final is held to that rule, as every test panel is. A later challenge can be admitted at any time, so it cannot matter whether there is one yet.

## Tests
`ledger.AHospitalJustWithinTheLimitCannotStallALaterFinal` and `AHospitalJustWithinTheLimitCannotStallAFinalThatIsAdmittedAfterwards`, both seen to fail first.

## Cost
A final of 2K hospitals or more leaves out one so large that no split could hide it, though nobody may ever reuse the records. Among ten that are otherwise equal, that is one with over 57%,
and among 41 one with over 72%. A test panel with the same sizes leaves it out too, and `challenge open` warns of both.

## What was tried and failed
At first only a final whose records were shared by the time of its seal was held to the rule, to spare the others that cost. That left the bug for a challenge that is admitted afterwards.
To refuse such a challenge would also have ended it, but its organiser could then do nothing about that.

## Attempts to break the fix
By reading: a first final now goes through the same code as a test panel's first cell, so it had the flaw of [P50](P50-a-specialist-stalls-a-challenge.md), and has that fix. Nothing else was found.
