# L132: the checker took a liar for honest if its lie came while one block was being decided

**Status:** fixed in pass 2

**Found by:** a run under load and faults.

## How it showed
Seed 3906401151 of the attacks on consensus, with 22 members and a load of about 500, broke promise 18: "member-10 was honest, and is on record" for two votes.

## Cause
The fault was the checker's. The member had been made to lie, and the two votes on record are from its flood: prevotes in a round that the height never reached, with one timestamp.
A block has the time at which the one before it was decided. Block 45 took 27 s, and the member began to lie 12 s after that time, but the checker allowed only 5 s.

## Fix
The checker also accepts a lie that began before the block with its record was decided, which the next block's time shows. For a block that takes under 5 s nothing changes.

## Tests
`checker.TestEachBreachIsFoundAndNothingElse` has two more cases. "a lie in a slow block" was seen to fail without the fix. "framed before it lied" holds that a member which lies only later is still found framed.
The workload is kept, unchanged, and passed when it was run again. This changes a fault test's check, which someone else has read: see below.

## Cost
None.

## What was tried and failed
Nothing.

## Attempts to break the fix
Someone else checked the change against the earlier text. **The mistake was real:** a block's time is the median of the votes for the one before, which members enforce, so it bounds nothing that the block holds.
The next block's time is that of the votes for this one, and no pause after it adds to that. With the old check, only "a lie in a slow block" fails. The workload of that seed was not run again for this.

**But the change was weaker in one place.** With no next block it went by the end of the run, so a record in the last block was excused by any later lie. The old check caught that.
It now keeps the 5 s there. The new case "framed in the last block" passes with the old check, was seen to fail with the changed one, and passes now.
What is still let through is a node that is framed in a block, and begins to lie before that same block is decided. The ledger does not show when a block was proposed.

Both planted bugs of promise 18 were caught, and the run with no bug had no finding, before this mending and after it.

A third reader checked that mending. A lie is excused if it began before a bound, and a later bound excuses no fewer. So with a next block, the later of the two bounds excuses just what either did.
In the last block only the 5 s are left, which is the first check again. It is at least as strict as the check that it replaced, in every case.
