# L132: the checker took a liar for honest if its lie came while one block was being decided

**Status:** fixed in pass 2

## How it showed
Seed 3906401151 of the attacks on consensus, with 22 members and a load of about 500, broke promise 18: "member-10 was honest, and is on record" for two votes.

## Cause
The fault was the checker's. The member had been made to lie, and the two votes on record are from its flood: prevotes in a round that the height never reached, with one timestamp.
A block has the time at which the one before it was decided. Block 45 took 27 s, and the member began to lie 12 s after that time, but the checker allowed only 5 s.

## Fix
The checker also accepts a lie that began before the block with its record was decided, which the next block's time shows. For a block that takes under 5 s nothing changes.

## Tests
`checker.TestEachBreachIsFoundAndNothingElse` has two more cases. "a lie in a slow block" was seen to fail without the fix. "framed before it lied" holds that a member which lies only later is still found framed.
The workload is kept, unchanged, and passed when it was run again. This changes a fault test's check, and nobody but its author has read that yet.

## Cost
None.

## What was tried and failed
Nothing.

## Attempts to break the fix
None yet.
