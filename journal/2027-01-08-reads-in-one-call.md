# Reads in one call

## The problem
So that one liar could not serve an old proof, a reader first asked f+1 members for their heights. A read was five calls, two polls in turn and up to 45 signatures.
Its p99 in the rush was 1,298 ms. At the peak the clients' machine was saturated, with 23% of its time in certificates.

## The options
| | read p99 at 80 ms | |
| --- | --- | --- |
| five calls | 595 to 657 ms, at 200 reads a second | |
| five calls and one poll, with a cache of signatures | 400 and 422 ms, likewise | a prototype |
| [the peers sign the poll](../docs/reference/protocol/checkpoints.md#confirmed-reads), over a root of the readers' nonces | 329 ms, likewise, on a very busy machine | built |
| and a confirmed absence is believed, endorsements are checked once, and so are a board's new rows | 231 ms at the rush's peak, on 23 machines, with the day's other changes | built |
| leases | one round trip | not built: freshness would rest on clocks |

The roofline is two round trips, or 160 ms. Polls overlap, since a reader otherwise waits for the running one first: a member's confirmation took 133 ms at the peak before, and 94 after.

With a poll every 30 ms, signing and checking answers took 1.8% of a member, and carrying them about as much again by estimate. The gap is now 60 ms for twelve members.
By arithmetic that saves 40% of those, and adds up to 30 ms.

## What was wrong at first
- The first specification signed no roster. Members who stay in office could then have confirmed the handover's own block.
- An independent reading found that it never compared the answer with a seen checkpoint at the same height, and that three members who hold nothing could send every reader the slow way.
- The confirmation is a field of a state proof, so a receipt could have carried one unchecked. The test that changes every field of a receipt tripped over it, and receipts now refuse it.

A stranger can still fill a question's 16 places with recent checkpoints. Readers with older ones then take the five calls, which remain for members of version 1 anyway.
