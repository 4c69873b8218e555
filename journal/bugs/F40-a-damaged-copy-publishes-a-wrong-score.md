# F40: a damaged copy of the records publishes a wrong score

**Status:** fixed

**Found by:** an independent test of disks.

## How it showed
With part of a node's or a worker's decoded copy of some images zeroed on disk, the same model was published with other counts. The hospital stayed ready.

## Cause
No copy had a checksum.

## Fix
A set takes a CRC-32C of each file as it is made. It is checked after every run and every gradient, and after the set is sent to a worker. On a mismatch nothing is sent: the node reads the operator's files again, and a worker drops the set and is sent it again.
Damage that comes and goes between two checks is not seen.

## Cost
One more reading of a set's files for each report, and two with a proof. Sets that fit in memory have none. It was not timed.
A proof has since come to [check the features as it reads them](../2027-01-10-the-two-ends-of-a-score.md), and needs neither.

## Tests
`recordset.TestDamageToAnyFileOfASetIsFoundOnTheNodeAndOnAWorker` and `worker.TestNothingThatFollowsFromADamagedCopyLeaves`.
