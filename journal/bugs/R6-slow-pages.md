# R6: one member held an audit up for as long as it liked

**Status:** fixed in pass 1

**Found by:** the review of commit ba3a578 that began the correctness passes.

## How it showed
A liar gave one true block every 18 s, and the client never left it. It could also fill the client's disk with false blocks.

## Cause
Only the end of the hash chain proves a block, so all pages came from one member, and none was checked until the last.

## Fix
Pages are fetched from the last to the first, each with the hash before it. So each is proved as it comes, and is asked for like any other answer: another member is
asked if the first is slow. A page that stops short of 1 MiB is false.

## Tests
`TestOneMemberCannotHoldAnAuditUp`, which failed before the fix.

## Cost
`GetBlocks` has a field more each way, and an audit's pages have 1 MiB where they had 4.

## What was tried and failed
Nothing. A least size for a page would not have been enough, since a liar can fill one with junk.

## Attempts to break the fix
A hostile reading considered pages that are empty, short, too long, or begin with a false hash, and found no break. But an honest page of empty blocks was refused: see [L7](L7-null-detail.md).
