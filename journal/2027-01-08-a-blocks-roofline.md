# A block's roofline

## The limit
Twelve members are in three sites, 40 ms apart one way. A quorum needs all three sites, so a proposal and two rounds of votes take 120 ms. CometBFT begins a block only after the last.
An entry takes 27 ms on average to reach the proposer, waits half a block, and then takes one: 207 ms.

At the rush's peak on 23 machines, before the changes below, a block took 154 ms and a vouch 253 ms at one member. The steps were 41 ms to the proposal, 57 of prevotes, 45 of precommits, 7 to commit and 3.5 of pause.
Of a member's CPU, CometBFT with the commit took 5%, the mesh with its polls 7%, and the rules 3.5%. Votes' signatures were 0.55%, and on one machine under 2% of votes came twice.
So the guess that gossip, duplicates and repeated checks still cost much was wrong, and at most 0.1 s of a score's two blocks was to be had.

## What was tried
These are means in ms, on four cores of a machine with a load of 90 to 280, in alternating runs of 30 scores at emulated distance. The last two pairs had their folders in memory. No idle timing was made.

| | a block | a vouch |
| --- | --- | --- |
| before | 180, 198, 229; 181, 199 | 298, 326, 445; 296, 327 |
| links flush after 20 µs, not 2 ms; a pause of 1 ms, not 5; two messages fewer about steps | 176, 177, 187; 170, 172 | 295, 295, 317; 278, 285 |
| and time slices of 0.3 ms for the member's threads | 179, 205, 221 | 298, 344, 454 |

The first won every pair, for the same CPU. By arithmetic it is worth 7 to 9 ms, so the larger differences are noise. The second gained nothing and was reverted: the threads that check proofs already have a lower priority.

Reading the database was 1.7% of a member, so a state's memo now takes from the last one whatever the block left alone. That gain was not measured.

## Not built
- Four syncs are in turn: the proposal, two votes and the block. Merging the last with the next proposal's saves one, and needs a rule that a restarted member skips a turn.
- Signing the checkpoint with the precommit would save 40 ms before a proof. A certificate would then no longer show that a quorum has the block on disk.
- Blocks that overlap would cut the wait for the next from 60 ms to 20, and need another engine.

## Faults
With the proposer killed, another member paused and a third cheating, 100 small scores had a p50 of 1.8 s and a p99 of 3.2 s, and reads a p99 of 612 ms, in one run on those four cores.
A proposer that is known to be silent already costs only a round of empty votes, so nothing was changed.
