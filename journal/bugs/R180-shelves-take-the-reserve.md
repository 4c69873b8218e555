# R180: a backlog's scratch files could take the reserve of a member's disk

**Status:** fixed in pass 3

**Found by:** a hostile reading of the fix of R101.

## How it showed
A hostile reading of [R101](R101-a-long-queue-outside-the-budget.md)'s shelves found it. On a disk of 200 MiB with 24 free, a shelf took 8, though the member keeps a tenth free to finish what is saved.
By arithmetic, 100 of the widest tallies take some 800 MiB with 12 members, and would leave any smaller reserve with 16 MiB. A member that then cannot write a report or a set of shares stops. That stop was not run.

## Cause
A shelf left only the 16 MiB that any scratch file must, and admission counts no shelves.

## Fix
A shelf writes nothing that would leave less than the reserve. That stays in memory, as it did before there were shelves.

## Tests
`tallies.TestAShelfLeavesTheDisksReserveAlone` was seen to fail without the fix.

## Cost
A member whose disk is down to its reserve holds a sealed backlog outside its budget. Shelves can still use, until their tallies are published, room that admission meant for other tallies' reports. Those then draw on the reserve.

## What was tried and failed
Nothing.

## Attempts to break the fix
An independent review found nothing. By reading, a shelf measures the folder that its file is in, what is not written stays in memory and is tried again at the next `put`, and nothing waits for room.
Shelves that write at the same moment can each take one sum or share of the reserve. The test ran three times on its small disk, and passed. No member was run with a full disk.

A third reader found nothing, by reading. What the disk refuses keeps its bytes and its place, so it can still be read. Nothing new was run.
