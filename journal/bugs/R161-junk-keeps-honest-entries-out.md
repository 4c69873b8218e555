# R161: three liars' junk kept honest entries out of blocks, and so stopped all scores

**Status:** fixed in pass 3

**Found by:** a measurement of disks under attack.

## How it showed
The [measurement of disks under attack](../2027-01-05-floods-again.md#pass-3-disks-under-each-attack) found it, with real members. Three liars sent each of the others junk of its own as entries, within their rates.

| members | junk | a score with the three dead | under the junk | with the fix |
| --- | --- | --- | --- | --- |
| 12 | 26 bytes, 400 a second | 2.7 s | none in 90 s | 0.9 to 3.4 s |
| 10 | 200 KiB, twice a second | 4 s at most | up to 89 s | 3.9 s at most |

The last column has five scores and twelve. Each cell is one run, on four cores of a busy machine. The earlier tests of junk had four members, whose turns come often enough to keep up with one liar.

## Cause
A member proposed the entries that it held in the order in which they had come. Junk that only it holds leaves only in its own turn, 1,024 entries or 1.5 MiB at a time, and came faster than that.
So honest entries waited behind it at every member. Small junk never ran up a debt large enough to have it tried. By arithmetic the mempool then fills, and takes no honest entry at all.

## Fix
- When not all that waits fits in a block, those who brought it share the block equally. A peer has a part for its own entries and one for those that it passes on, and each key that posts to this member has one.
- A mempool that a block leaves three quarters full is emptied. Honest senders offer their entries again, as they do when one that is late empties it.

## Tests
`consensus.TestALiarsBacklogKeepsNoHonestEntryOut` was seen to fail without either half. `consensus.TestNoSizeOfEntryIsAlwaysPassedOver` and `submitter.TestALiarHasOnlyItsOwnPartsOfABlock` are of the new parts.
The runs with real members are not kept as tests, since they are about time.

## Cost
A proposer with a backlog hashes all of it, up to 64 MiB. That was not timed. A backlog is no longer ordered by age, but for each bringer's own entries. An entry that was dropped comes again in a second or two, or a large one among many members in up to 20.
Blocks are as full of junk as before, and come faster: [R163](R163-refused-entries-on-the-disk.md).

## What was tried and failed
Two ways were thought through, and not built. Trying each entry first does not stop copies of a good one, and would leave an honest member's stale vouches waiting for its own turn.
A bound on what each peer has waiting must allow one largest entry, and three liars' two accounts then fill a block.

## Attempts to break the fix
Its author's were by reading. Nothing that members must agree on has changed, and no block is judged differently. A liar that passes an honest entry on first puts it in its own part at that member, but not at its author's.
An organiser's made-up teams each get a part, which was not tried. A mempool is emptied only after a block, so the ledger goes on however often that happens.

A second, hostile attempt did not break it, and found the older [R200](R200-a-removal-beside-an-offer.md) beside it. Each run was one, of 12 real members on four cores of a busy machine.
- *Lying proposers.* Three members filled their own blocks with junk alone, and each sent every other 400 entries of 300 bytes a second. In 48 s, 89 proposals were drawn from a backlog, and mempools were emptied 24 times.
  Six scores were right, and took 0.8 to 2.4 s, against 0.6 to 1.1 without the liars. The member that was watched reached 458 MiB.
- *An honest burst.* `burst.json`, with 10 hospitals, 20,000 records and a tenth of its reads, had all its 384 good submissions scored rightly. No proposer had a backlog and no mempool was emptied, so the fix did nothing.
  The fullest block had 288 entries of 1,024, and the largest a quarter of the bytes that it may.
- *By reading.* The emptying takes the mempool's lock, and forgets its cache, so a dropped entry can come again. Nothing is confirmed before a block holds it, and a lying proposer could always choose the order.
  Three liars' rates fill a mempool about every 12 s, and a sender repeats itself in two. Hundreds of hospitals, and more than 12 members, were not run.
