# Members sign their own checkpoints

## The problem

Clients and hospitals must be able to check what one member tells them (rules 10 and 11). The usual way is
CometBFT's light client: a signed header, and a Merkle proof under its application hash. But a block's results are in
the *next* header. The path of a submission needs proof twice, when hospitals learn of the job and when the team gets
its receipt, so it would have five blocks in a row where three do the work.

## Options

| | delay after a block, at 80 ms round trips | what a checker must know |
| --- | --- | --- |
| The next CometBFT header | a whole block: three one-way trips and the commit timeout, about 220 ms | CometBFT's header hash, vote encoding and validator sets |
| Hospitals act on f+1 members' word, with no proof | none | nothing, but receipts still need something |
| **Each member signs (height, time, state root, history) after running a block** | one one-way trip, 40 ms | Ed25519 over one documented digest |

The figures are counts of trips, not measurements.

## The choice

Our own checkpoints, for one more signature and 11 small messages from each member for each block.

- The receipt checker imports nothing of CometBFT, so it is small enough for a browser, and for a second
  implementation written from the protocol document.
- A member signs after the block is synced to its disk. A certificate thus says that a quorum has *stored* the block,
  where a commit says only that a quorum voted for it.
- The state root still goes into CometBFT's header, so a member that computes a different one stops.

## Being current

A state proof shows that something was true, not that it still is. A lease ("I heard from a quorum within a second")
would let one client see a score and another, a moment later, not see it. So before a read, a member asks the others
for their heights, and answers once a quorum are at or below its own certified height. Any newer certificate would
share an honest member with that quorum.

The first idea was to wait for the (f+1)-th highest height reported. That is wrong with 12 members: the 9 who signed
and the 9 who answer may share only 6, of whom 3 may lie low, which leaves 3 where it needs 4.

Concurrent reads share one round trip. The main job needs none: a published score never changes, so a state proof of any
age will do.

## Refusals

A refusal cannot always be proved, since nothing is written. A client believes one only from f+1 members. To make
that final, a submission names the day whose quota it asks for: otherwise a lying member could keep a refused
submission and spend the team's quota on it tomorrow.
