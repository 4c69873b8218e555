# H2: a training job that was refused started by itself

**Status:** fixed

**Found by:** an independent test of partitions, on real nodes.

**Upgrade:** Under rules 3 a refusal is final, and a request that timed out cannot undo a later one. A program that signs its own requests keeps working, and gets this by setting `sequence`.

## How it showed
One member took a job while it was cut off. The others refused it, since the team's other job was running. When that was stopped and the link mended, the refused job ran, and spent every hospital's budget.

## Cause
The grounds for a refusal can pass, and a signed request stayed good for ten minutes. That held for every kind of request.

## Fix
A client passes a refusal on only once a proved read shows that the request is void: see [sequence numbers](../2027-01-09-sequence-numbers.md). If it cannot show that, it says that the outcome is unknown.

## Cost
Most refusals take a block and two to five reads. A team can void about 1,600 requests a day, and is then told that the outcome is unknown, with the members' words.

## Tests
`client.TestNoKindOfRequestCountsAfterItWasRefused`, which goes by the protocol's list of entries, `TestAStrangersSubmissionStaysRefusedOnceItIsInvited` and `ledger.TestASkipCountsOnlyInItsTurnAndFromAKeyThatMayAsk`.
