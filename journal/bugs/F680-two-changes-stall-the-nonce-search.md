# F680: two changes of members stalled the search for a nonce

**Status:** fixed

**Found by:** an independent reading of the fix of [F540](F540-the-nonce-search-never-starts.md).

## How it showed
In a test of one start, two members were replaced shortly before a third lost its disk. A block held its nonce, the ledger made no more, and the member never found that block. After one replacement it did.

## Cause
The search begins 64 blocks back, and stopped at the first block that it could not prove. Only the votes of the last two rosters prove one.

## Fix
When the search is stuck, it skips such blocks as it does those that a peer lacks. Each peer still has a height of its own for that, and only the present members' votes make a nonce count.

Beginning at the last change would be shorter, but a change that keeps the voters leaves older blocks that do count.

## Cost
Only while the search is stuck: up to 64 blocks that prove nothing, from each peer for each search.

## Tests
`recovery.TestANonceIsFoundAboveBlocksOfEarlierMembers`, seen to fail. It was not run on real members.
