# Restores on the ledger (pass 3)

## The problem

A hospital with no memory must learn that the ledger may have forked, or it spends a forgotten budget again ([P60](bugs/P60-lost-folder-in-a-fork.md)). Each member made its own note of a restore, and
took others' notes on the word of f+1. Six batches of fixes to that hearsay each brought new bugs, and [P101](bugs/P101-a-member-misses-a-restore.md), [P134](bugs/P134-notes-that-differ.md) and
[P135](bugs/P135-a-liar-and-a-survivor-that-was-away.md) were open in it.

## Options

| option | why, or why not |
| --- | --- |
| Each new folder says so on the ledger, and the rules count the originals that answer | Every lost disk would need a block before the member served. A liar could open that count at will, and an original's word after a fork is worth less than before it. |
| A ballot of f+1 that lapses, as P101 sketched | It needs a time to lapse, a quorum's denial, and reads that wait. A late member's word opens a second ballot. |
| Signed notes, passed between members | It adds to the hearsay. |
| **Each member posts its note, and the ledger keeps what f+1 notes reach** | Chosen. Nothing lapses and nothing is denied, since the record never passes an honest note. |

## The design

1. A member *suspects* a restore if it starts among no more original folders than a quorum leaves out. That test is unchanged. One that had to rebuild while the ledger went on makes it again before it votes.
2. Once it has caught up, it notes the height and the number of challenges, on its disk. If a newer backup comes late, the note follows its blocks ([P150](bugs/P150-a-newer-backup-that-starts-late.md)).
3. It posts that note once the ledger has gone on, or all its peers have answered, or enough of them are original. A block made sooner could fork the ledger just before a late survivor would have mended it.
4. The note is *settled* once the record reaches it, or once it is on the ledger and enough folders of this history are original ([P210](bugs/P210-a-survivor-lets-a-member-off.md)). Until then the member tells it to hospitals, and a copy stays a copy.

Hospitals ask as before, and a member answers them from the ledger, after a read index.

**No fork is missed, with no liar.** A quorum signed the lost block, so any quorum that goes on without it has f+1 of its signers, all on copies or empty folders. Each of them stays a copy until a record is made,
so each finds too few originals, and makes a note at or above the fork. Any quorum that a hospital asks thus has f+1 who tell of it, and their notes make the record. From then on it is part of the state, which no liar
and no lost disk can change. A later restore from older backups loses it, but is recorded in its turn.

**None is made up within f faults.** Too few originals among a quorum means f+1 copies and liars. So no honest member has a note, f notes reach nothing, and all honest members give hospitals the same answer.

**Nobody waits for f dead members.** Once the others have posted, the record reaches all but f of their notes. The rest of that quorum are then original, which is enough to settle those f.

## What is left

- P101's false restore, and P135's liar beside a survivor that was away. Each takes more than f faults, and their files say why no rule mends them. [P142](bugs/P142-a-quorum-on-empty-folders.md) is unchanged.
- By reading, P135's faults have a little more time. While a member is absent and the ledger is quiet, which is five minutes at most, the notes are only on their members' disks.
- By reading, a liar can widen a true restore up to the latest honest note. That is later than the others only if the member began to vote before its peers had settled, and names more only if a challenge was admitted meanwhile.
- By reading, a member that is restarted in the seconds before its note is settled notes the height of that start. If f+1 do, the record names the challenges up to there.
- By reading, a member votes a moment before it makes its note. One that is killed in between, and starts again among enough originals, such as a survivor, makes none. The design before it had the same gap.

## Cost

One kind of entry, one record, and a few blocks after each restore. A member whose note is not settled asks each peer once a second. The questions that every member asked once a minute, for ever, are gone.
`disaster.go` went from 349 lines to 243, and the rule has 79. A member's answer to a peer has no list of names any more. An answer to a hospital about restores takes a read index.
A restore that an earlier build noted is not carried over. The old golden ledger replayed unchanged, since the new record is absent until a note is posted. It was made again, with a restore in it.

## Tests that changed

The stand-ins of the tests in package `recovery` told of restores in their answers, which have no such field now. So the restores of those tests are on the ledger, and their liars post notes.

| test | now |
| --- | --- |
| `AMemberDeniesNoRestoreThatItsLatePeersCouldShow` (P111, P121) | It requires the right answer at once, after none, one and two restores, where it allowed "unsure". Its cases with too few originals are in `ANoteWaitsForTheLedgerToGoOnAndIsToldMeanwhile`. |
| `APeerThatLosesItsDiskTakesNothingBack` (P136), `APeerThatFallsSilentTakesNothingBack` (P140) | They are one test, `APeerThatLosesItsDiskOrFallsSilentTakesNothingBack`, which allows no "unsure". |
| `ALiarCannotMakeOneRestorePassForTwo` (P133) | `since` is gone. `ledger.TheLastRestoreIsWhatTheNotesOfMoreThanFMembersReach` holds the rule against a simple version, on notes whose two numbers are random. |
| `ASlowMemberTakesTheRestoreThatItsPeersHaveNoted` (P123) | The member is slow in its rebuild, and a liar notes the later challenge. |
| `FLiarsChangeNothingInAnHourOfQuestions` | The liars also post notes, twelve times in the hour. |
| those of P120, P122, P130 to P132, P141 and P142 | They have the same cases. Those of P130 to P132 also require that no note is posted. |
| those of P101, P134 and P135 | See their files. |
| `e2e.AMemberLearnsOfARestoreFromAPeerThatComesLate`, `e2e.AMemberThatRunsOnLearnsOfAFork`, `e2e.ASecondRestoreOfTheSameChallengesIsNotHidden` | They made a liar by changing its file `restore`, and waited for that file. The liar now lies in every answer, and they wait for a member's answer. The faults, and what they require of the hospital, are the same. |

The hospital's tests, and the other tests on real nodes, are unchanged.

## What was run

- The tests on real nodes about restores, forks and lost folders passed, before and after the fix of P150. The two heavy ones of the guide's restores ran only before it.
- Outside scenarios, all of which held. With seed 1, before that fix: *a-fork*, *most-disks-old*, *most-disks-very-old*, *most-disks-lost*, *survivor-hiccups* and *lost-disks*.
  With seed 2, after it: *a-fork*, *most-disks-old*, *most-disks-old-of-12*, *two-handovers* and *training-budgets*.
- Eight conditions of the member's code and the rule were spoilt in turn, and a test failed for each.
- Two runs on real nodes, before that fix, are not kept. Three of four were restored, a hospital with no folder retired its challenge, and a survivor that came over 10 s late still brought the lost score back.
  Among 12 with three dead, the other nine came to one record, and a hospital with no folder got it, also after one more lost disk.

## A second reading (pass 3)

It found [P210](bugs/P210-a-survivor-lets-a-member-off.md) and [P211](bugs/P211-a-newer-backup-and-slow-clocks.md), and none of the earlier bugs. These ran on real members, four unless it says otherwise, and are not kept:

| run | what was seen |
| --- | --- |
| A liar says that it is on a copy, tells hospitals of a restore, and posts over 140 notes. The others move one by one, one loses its disk, and all are killed. | A hospital with no folder enrolled, a score followed, and the audit passed. |
| The same liar after a true restore and a later challenge, with a lost disk and a kill of all. | The record did not change, and the audit passed. |
| A fork by three, and at once a replacement, of the dead member or of one with a note. | All settled, and the hospital retired. |
| A fork by three on a quiet ledger, four kills, each disk lost in turn, and then the survivor. | The hospital retired, before and after. |
| A fork with half of the clocks ahead, all ahead, all behind, and one wrong beside a dead member. | One note each at the first member, and the hospital retired. |
| A fork by nine of 12 on a quiet ledger, and a kill of all nine before their notes were settled. | All nine came to one record, and hospitals retired before and after. |

The rule reads no clock and no map, and a liar's notes take one place in the state, and its daily allowance in blocks.
Each test that changed was held against its earlier text, and none requires less. Cases that went were about fields that are gone. Those of P136 and P140 now begin with the restore on the ledger, so they say nothing of a witness that is lost before then;
P210's test and the fourth run above do. None of these runs was under load, and none pruned the ledger.

In P150's case, which is against the guide's order, the three members on older backups voted again at heights that the newer one held, and went on record as liars. They did so with the earlier design too.

## A third reading (pass 3)

That record is [L200](bugs/L200-a-late-backup-accuses-the-others.md), and its runs showed [L202](bugs/L202-a-fork-while-catching-up.md). After a true fork it remains, as [L201](bugs/L201-on-record-after-a-fork.md).
Attacks on the fixes of P210 and P211, under load and after pruning, found nothing: their files have the runs. None had over seven members, a handover, or a liar in consensus.

## Pass 4: what the fixed bugs' files admit

The fix, the cost and the attempts in the file of each fixed bug from L1 to L202 were read for a remainder that breaks a promise. One does, and is now open: [L220](bugs/L220-a-survivor-out-of-reach.md).
The others are stated costs, or were never shown. That reading covered no code but a member's start, and no other kind of bug.

A script also held the journal and [promises.md](../docs/promises.md) against the tests. Three files named a test that had gone, and now name the one in its place. All 185 tests that came with the first 90 bugs are here under their names.
Two of them would have skipped if their set-up had stopped working, and now fail: `e2e.TestABacklogOfSmallFilesFitsAHospitalsMemory` and `ledger.TestAnyDoubleVoteThatConsensusCountsGoesOnRecord`. Nothing else in them changed.
