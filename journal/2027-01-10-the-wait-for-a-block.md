# The wait for a block

In the rush, a seal follows the last report by 0.7 s and a coin takes 0.39 s, where the network alone would allow 0.2 and 0.22. Most of each is the wait for one entry to be ordered. Nothing was changed, for these reasons.

At 80 ms between sites, an entry takes one hop to the proposer, waits half a block on average, and then takes a block: 40 + 80 + 160 = 280 ms. That is this engine's floor.
The rush measured 315 ms, and a light load on one machine 310, with blocks of 200 ms and a p50 of 1.35 s. So ordering has 35 ms left to give.

These were worked out on paper, and none was built:

| option | would gain | why not |
| --- | --- | --- |
| send a coin's share with the first round's precommit | 45 ms of the noise's coin, and none of the sample's, since a hospital waits for the state's proof | safe only with the height in the toss's name, which a recovery can use again |
| prevote before the sync | 30 to 50 ms | after a loss of power a member could vote twice |
| propose during the last block's sync | 10 to 15 ms | needs a fork of the engine |
| hold a block for a vouch that is due | 150 ms of a lone score, and 30 ms at 3.3 scores a second | loses at 7 a second, which is the peak |
| a coin off the ledger | 300 ms | a member that has lost its disk gives a second coin, and there are 40 times the shares |
| seal before the proofs are checked | the check's time | a false report would need a second seal, and so a second sum |
| a seal from a quorum's direct signatures | little | its reader still waits for the certificate |
