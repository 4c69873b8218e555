# S6: with noise, a member's restart could hold a score for ever

**Status:** fixed in pass 1

**Found by:** the review of commit ba3a578 that began the correctness passes.

## How it showed
One member of four was down, and another restarted after it had vouched for the counts. A minute later the tally was still decrypting.

## Cause
Members sent nothing more to a peer that had vouched for the counts. After a restart that peer lacked the noise's coin, so it could not
make its share again for a member that had missed it.

## Fix
A member repeats its share of the coin to every peer until the tally is published.

## Tests
`e2e.TestAScorePublishesThoughAMemberRestartsAfterItHasDecrypted`, which failed without the fix.

## Cost
About 130 bytes a second for each peer and each tally that is decrypting.

## What was tried and failed
Nothing.

## Attempts to break the fix
A hostile reading tried, on paper, a restart before and after the coin, a resharing meanwhile, and 100 members with a long queue. It found nothing.
The test passed again.
