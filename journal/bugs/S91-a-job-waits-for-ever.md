# S91: a job that never got its vouches kept other teams' jobs out for good

**Status:** fixed in pass 2

**Found by:** an attempt to break the fix of S65.

## How it showed
In an attempt on [S65](S65-one-member-starts-a-job.md), whose fix caused it. Two of four members had room for a job that took every hospital's whole budget for training.
It never ran, and never ended. Every other team's job was refused for the budget until its team chose to stop it. The same holds for its room in the members' memory, and on the disks of those that had vouched.

## Cause
A job takes all those when it starts, and nothing bounded its wait. An offer of a submission is dropped after 20 s.

## Fix
The rules stop a job that has waited for five minutes, and give its budget back. Its status says why. The time is counted as for all timers, so an outage of the ledger is no part of it.

## Tests
`ledger.TestAJobThatNoQuorumHasRoomForHoldsNothingForEver`, seen to fail without the fix.

## Cost
`Job` has one more field, and there is one more cause of a stop. The ledger makes blocks while a job waits, and each block reads the jobs that have not ended.
A job that was stopped so counts among its team's five for the day, which bounds how often this can be done, and needs another title to be sent again.

## What was tried and failed
Nothing.

## Attempts to break the fix
One lying proposer could run the wait out: see [S100](S100-one-proposer-stops-a-job.md). The rest was by reading. A job that waits has only its round 0, which nobody is asked for and which cannot be sealed, so no sum comes before the refund.
A job that has ended leaves the agenda, and a hospital that leaves it loses its seat, so nothing is given back twice. A hospital keeps no count of its own for training, and takes the ledger's.
An outage of the ledger adds half a second to the wait. If the ledger runs for five minutes while fewer than a quorum vouch, the job stops, as the documents say; without a full disk, that takes more than f faults.
A later reading went through a stop, a revocation and a change of policy during the wait, and the last vouch in the block that ends it. Each refunds once, or lets the job run. It ran no new case.
