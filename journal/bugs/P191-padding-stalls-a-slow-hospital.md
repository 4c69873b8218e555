# P191: a round's padding alone could make a slow hospital absent

**Status:** fixed in pass 3

**Found by:** an independent attempt to break the fix of P170.

## How it showed
In an attempt on [P170](P170-timing-of-training-rounds.md), whose fix brought it. Six real hospitals had default timers, and a build that took their machine for three times slower. One had a million training records,
and the job had 666 hidden units. That hospital was stalled after 62 s, and the job took 108 s. With no padding it had not been stalled, and the job took 56 s. Both ran on busy cores, but that slot is 76 s on idle ones too.
No such machine was at hand.

## Cause
The slot was multiplied by the machine's slowness. That is measured on vector instructions, which a gradient does not use, and it has no bound.

## Fix
Slowness stretches a round's slot to half of the stall time at most. A short stall time never cuts the slot below what a usual machine has.

## Tests
`hospital.TestPaddingAloneStallsNoSlowHospital`, seen to fail without the fix.

## Cost
A machine that is as slow on integers can outlast the slot of the very largest rounds, and then shows the number of its extensions.

## What was tried and failed
Nothing.

## Attempts to break the fix
By its author only. The same nodes then finished the job in 52 s, and the hospital was not stalled. Other programs still stretch the padding: the largest round needs over 40% of a core, where it needed a quarter before P170.

An independent review found nothing, by reading. Slowness is never under 1, so no slot has grown, and a round that outlasts its slot still ends. The new tests set only least times.
