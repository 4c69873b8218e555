# Three syncs in a block

## The problem

The fixes for damaged and rolled-back disks each added a sync that had to come after another: a note after the database's log, and a witness after both.
A block then waited for nine in turn, and a score for about 45. With one of four members down and 0.3 s a sync at another, a score took 26 s, where version 2 took 7.

A trace of every sync, each held for 80 ms, showed which are really in turn. CometBFT's stores and its signer add none, since they share our one log.

| in turn | version 3 | now |
| --- | --- | --- |
| the proposal | log, note | none |
| a prevote | log, note | both at once |
| a precommit | log, note, witness | all at once |
| the decided block | log, note | both at once |
| beside the blocks | the model, five at the hospital, the reports, the shares | the model, [one at the hospital](2027-01-10-one-sync-before-a-report.md), the reports |

A lone score takes four or five blocks until its seal: one with the first vouch, the saving, the commitments, perhaps an empty one, and the seal. So this design has 15 to 18.

## What each change gains

The figure is the slope of the median wait between syncs of 0 and 30 ms. Each run had 4 members, 6 hospitals, 80 ms between sites and 11 scores in 18 s, on four cores of a busy machine. Old and new ran in turn, and every score was checked.

| | median wait with quick disks, s | at 30 ms | syncs in turn |
| --- | --- | --- | --- |
| version 3's syncs, with no withdrawals | 0.98, 1.06, 0.98 | 2.39, 2.38, 2.35 | 46 |
| the log and its note at once | | 2.01, 1.92, 2.04 | 33 |
| and the witness with them | | 1.72, 1.78, 1.72 | 24 |
| and no sync for a proposal | 1.02, 1.02, 1.07 | 1.67, 1.61, 1.70 | 22 |
| and the hospital's one sync; from here with withdrawals, and in later runs | 1.04, 0.97, 0.98 | 1.55, 1.56, 1.52 | 19 |
| and a team gets the shares while they are synced | 1.09, 1.03, 1.18 | 1.51, 1.45, 1.54 | 14 to 17 |

The last row's machine was busier, which slowed its quick runs. The 17 is against the row above's. A single run is good to about two syncs, so the smaller steps rest on the trace.
`tallyboard submit --wait` goes on until the score is published. With no distance and 100 ms a sync, its slope was 19, in one run.

The score with a member down now takes 7.9 and 8.6 s, in two runs. With 1.5 s a sync at all four it takes 42 s, with or without withdrawals. Version 3 took 141 s without, and had no score after 440 s with them.

These delays wait side by side. A disk that takes its flushes strictly one by one gains only the proposal's. There are still seven syncs for a block, and the log's bytes are written twice.

## Why each crash is safe

Two files that are synced at once can be left in any mix. The witness and the note exist to say that the database is behind them, so a loss of power would pass for damage, and at all members it would stop the ledger.
So each carries a copy of the one write that it may be ahead by. Nobody is told of a write until every sync has ended.

| the note's newest slot | its copy | the log | a start finds |
| --- | --- | --- | --- |
| old or torn | any | any | the note before, which the log holds |
| new | torn | any | a note for all before this write, which was synced earlier |
| new | whole | old, torn or new | the write, which it puts in the log again and syncs |

| the witness | the database | a start finds |
| --- | --- | --- |
| a torn copy | old | no vote, and none has left. The other slot has the precommit before |
| a torn copy | new | the vote. It raises the witness before gossip can pass that on |
| a whole copy | new | nothing amiss |
| a whole copy | exactly the write before, by a random name | the vote and the prevotes that it rests on, which it stores again. So the lock is kept |
| a whole copy | anything older | a rollback |
| its head has the vote | old | a rollback. The head is written only after both syncs, and before the vote leaves |

The syncs go in turn, as before, whenever a copy could not mend the database: for a write of over 1 MiB, a log's first, a precommit with over 64 KiB, or one that follows an unsynced block or page.

The guard is the same: no rollback that the witness misses takes a precommit. One case differs. A snapshot from between a prevote and its precommit, restored after a loss of power that took the head's last write, is now mended where it was noticed.
The member may then have forgotten a checkpoint and the next prevote, as it always could with a snapshot from a moment later.

A proposal binds nobody. After a crash a member may propose another block in the same round, which costs that round at most, and the rules take no two proposals for a lie.

`TestALogAndItsNoteMayTearInAnyWay` and `TestAWitnessAndItsDatabaseMayTearInAnyWay` go through those tables, the second with every mix of sectors and every earlier database.
`TestAllLosePowerAndForgetNothingThatTheyHaveSaid` now has witnesses, and keeps a random few of the syncs under way. Without the witness's copy it fails at once. No real disk had its power cut.

## What lost

None of these was built. They lost on the argument.

| option | syncs saved in a score | why it lost |
| --- | --- | --- |
| One counter in the witness, in place of the note | none | A lost log or a cut manifest can take writes from the middle, and leave the counter right. |
| A witness that lags by one vote | as the copy | It misses a disk that loses just its last write. |
| A witness that is ahead, with no copy | as the copy | The member knows that it may be locked, but not on which prevotes. If all lose power, nobody proposes that block again. |
| No sync for a decided block, which a quorum's precommits already hold | 5 | Shares could leave for a seal that no disk shows as decided. A recovery would give it up unawares, and the tally could be summed twice. |
| Propose the next block while the last is synced | 3, and none if a sync outlasts a hop | It takes a second latest state in the replica that only consensus may see: about 100 lines, for 3% of a wait at 10 ms. |
| Send a prevote before its sync, and sit out that round after a crash | 4 or 5 | A bare quorum then stands still until it skips rounds, after every kill. |

With the last two a score would wait for about ten. That is the floor with these guards: a precommit in each block, a decision that is acted on, and the three files.

## Beside that

- **A member does not run without its witness.** It used to warn and go on, at the start or later. The file is now written whole at each start, so it needs no room afterwards.
- **Flushed logs leave the note.** Pebble keeps a few to write over, and one flipped bit there made a sound folder an old copy. Turning that reuse off would be simpler, but makes every sync extend a file.

## Wrong guesses

- We took the count for a property of the design. Between 40 and 80 ms a sync with no distance, version 3's slope until publication was 99 in one run, since the memo's block and a stored certificate then got in the way.
- The first form of the note's copy dropped a slot whose copy was torn. Such a slot still vouches for all before it, and so catches more.
