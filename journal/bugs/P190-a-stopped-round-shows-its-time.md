# P190: a round whose job was stopped showed the time that its padding hides

**Status:** fixed in pass 3

**Found by:** an independent attempt to break the fix of P170.

## How it showed
In an attempt on [P170](P170-timing-of-training-rounds.md), with a hospital's own code and no nodes. A network of 100 units had 40,000 records, of which none, a fifth or all were varied.
A whole round took 279 ms of processor time on each. One that was stopped after 5 ms kept its core for 179, 187 and 209 ms, and the varied records took longer than the equal ones in 15 of 15 tries.
A team can stop its job at any time, which costs no budget. At a hospital with no other core free, its next model's report would show that time. No team's view was measured.

## Cause
The padding ended with its task, but the gradient could not be interrupted. Hidden units still branch.

## Fix
A gradient that is stopped begins no further record, and gives no counts.

## Tests
`hospital.TestAStoppedRoundGoesNoFurtherThroughItsRecords`, seen to fail without the fix. Four literals in `training`'s tests now name their fields, and are otherwise as they were.

## Cost
None was seen.

## What was tried and failed
Padding on to the slot's end was not built. It would have held a core, and a hospital that is shutting down, for up to 25 s.

## Attempts to break the fix
By its author only. The three sets now keep the core for 5.3, 5.3 and 5.2 ms. By reading, a stop can still meet the drawing of noise, which takes under a millisecond and is not interrupted.

An independent review found nothing, by reading. A gradient is cut short only once its task has ended, and then the round returns an error before anything is encrypted. No part of it is kept, and a restart begins it again.
