# Wrong clocks

2027-01-04

## The problem

Six of twelve clocks ran two hours ahead for 30 s, and the ledger halted, beyond restarts. One member 90 s slow exited with a stack trace.
`doctor` passed. There were two causes. A block's time is the median of the times in the votes, and never goes back. And CometBFT refuses a block
whose time is over a minute ahead of the local clock, by a panic if the block is already decided.

## Options

| option | why not |
| --- | --- |
| Refuse to start with a wrong clock | Clocks jump while a member runs. |
| Sign no vote while the clock differs from a quorum's | With six against six nobody votes, so the ledger stops for as long as the clocks are wrong. CometBFT also asks for each vote only once, so the round would have to be revived. |
| Vote with the median of the members' clocks | With six against six the median is a toss-up, and a wrong toss is for good. |
| **Vote with the time that a quorum's clocks have reached** | Chosen. |

The two errors are not alike. A time that is too late is for good, and one that is too early mends itself. So a member takes the ninth latest of
twelve clocks. Up to eight may be ahead, or three behind or lying, with no effect. More than three that are behind hold the time back until they are set.

Peers' readings are carried forward by the monotonic clock, which setting the date does not move. So a jump of the own clock shows before the next
vote, with no round trip. A member whose own clock is within 5 s of the quorum's time uses its own, so nothing changes in ordinary running.

CometBFT's tolerance is turned off. It protects against nothing here, because a block's time lies between those of two honest votes, and it is what
turned a wrong time into a halt. If all clocks run ahead and are set back, the ledger now goes on making blocks, a millisecond apart.

## What we had wrong

The first plan was to refuse the vote, as the obvious reading of "a wild clock must not vote". What must not happen is only that its *time* votes.

## What is left

While the ledger's time stands still, each block counts for one millisecond of a hospital's silence, so an absent hospital holds scores up for far longer.
