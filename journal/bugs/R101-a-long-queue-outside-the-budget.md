# R101: a long queue still holds memory outside a member's budget

**Status:** open only for a member that has warned that its bound is too small, or whose large room is full. Everything is charged to the budget, but tallies' states cannot be evicted.

**Found by:** an attack on the list of bounds.

## How it showed
The [third attack on the list of bounds](../2027-01-05-floods-again.md) found it by reading. In a test, 20 tallies that were sealed at once held 3.1 MiB, with the budget set to 1 MiB.

It was then run with 12 members as processes on three cores. One team sent 20 models to a challenge of 100 classes, whose 10,000 counts are the most that a score can have.
Five hospitals reported and the sixth was dead, with `silence` at 30 minutes. Its revocation sealed all 20. Nine members passed 1 GiB, and one reached 1,254 MiB.

## Cause
These sizes are by arithmetic.

- A sealed tally held its sum decoded until it was published, at about 400 bytes for each count, and 200 more for each count of each share. Checking the shares took as much again, for all tallies at once.
  It now holds 80 and 32. That is about 90 MiB for one team's 20 widest tallies with 12 members, and as much again for each further team or day in the queue.
- A pending tally holds about 600 bytes for each report. That is 46 MiB for 2,000 tallies with 40 hospitals, and 1.1 GiB with 988.
- A sum that is larger than its room takes the whole room, and whatever more it needs. The turns are in no room.
- A report is charged its own size while it is checked. Its statement and its decoded points took about five times that in a profile. Each thread that checks proofs of inference took about 19 MiB more.

## Fix
Of the first part only. A sealed tally keeps its sum and its shares encoded. It decodes them in a turn, once to make its share, and once when enough shares have come.
No turn waits for a peer. So a tally that cannot be decrypted keeps none, and every member makes all its shares whatever order the others go in.

In the same run no member then passed 816 MiB. That peak came while the reports arrived, as it had before, and no member's peak rose past 744 after the seal. Each run was made once.

## Tests
`tallies.TestABacklogThatIsSealedAtOnceStaysWithinTheCapacity` was seen to fail without the fix, and now holds 1.2 MiB. It has lost its mark, and keeps its limit and its workload.
`tallies.TestALongerBacklogThatIsSealedAtOnceStaysWithinTheCapacity` shows what is left, and is marked as expected to fail.
`tallies.TestTalliesThatCannotBeDecryptedHoldUpNoOther` has one line of turns, with tallies that lack a report, lack shares, or have a false one. The run with 12 members takes 12 GiB, and is not kept as a test.

## Cost
Each sum is decoded once more. If a share was false, the good ones that came with it are checked twice.
Wide tallies are decrypted one at a time, in rotation among challenges and teams, so one whose counts take long to find delays the other wide ones by that long. With 12 members, wide is over 910 counts. None of this was timed.

## What was tried and failed
Two ways to bound the rest were thought through, and not built. If members decrypt only the first few tallies on the agenda, one that cannot be decrypted holds up every other.
If shares give way in a pool, that can fill with sets that are all incomplete, and a place for a whole set is again kept by a tally that cannot be decrypted. The other three parts were not attempted.

## Attempts to break the fix
By its author. A build with a pool of 150 KiB, a room of one byte and one line of turns for all passed 13 tests of `e2e`, with lying members and hospitals, kills, a replaced member, widened noise and training.
One of those had the nodes built with `-race`.

A hostile reading found no wrong or unchecked share, no false accusation and no deadlock. No turn waits for the room or a slot, and a new sharing of the key starts the attempt afresh.
- `tallies.TestFalseSharesKeepNoTurn` has a liar send false shares without end for a tally that is one short, with one line of turns. It is accused, and another tally decrypts. In one run, a false share that came after t good ones was accused too.
- Sums whose points are all the identity encode and decode, so they can be unpacked.
- The search for counts was timed once, alone. A round of 2,000 parameters keeps its turn for 0.4 s if a hospital with 2^20 records lies as far as it can, and for 6.4 s if the largest panel all does.
  10,000 counts with about the widest noise of 40 hospitals take 1.3 s.
- By reading, a member whose turn comes over 3 s after a tally is published checks none of its shares. A false share that went to that member alone stays off the record, as it did for any slow member before.

Two planted bugs in the checker's `bugs.toml` had to follow this change, and an independent review found that they are the same bugs. That of promise 7 still changes the one comparison which lets decryption go ahead, so it waits for every member.
That of promise 8 still has every member but the first share and never decrypt. Those members now check no shares either, which that promise does not rest on. The reader did not run them.

## Narrowed in pass 3
The sections above are as pass 2 left them.

- **Sums and shares.** A sealed tally keeps its sum, shares and counts on a *shelf*. All shelves share a pool, and one that gives way moves to a scratch file. Nothing is dropped and nothing waits, so members still need no common order.
  What is read back is checked against its hash, and the attempt begins again if that fails. If the disk has no room, the bytes stay in memory.
- **A slow peer** could have kept 1,024 of the widest shares in its queue, which now takes 8 MiB of them. Shares are sent again at slightly random times, so that it is not always the same ones that are dropped.
- **Each report** leaves about 250 bytes, by a profile of 2,000, with the index of its pack. Its entries in a total are now charged to the pool. Tallies share one copy of their panel, a commitment is forgotten once the ledger has it,
  and a review no longer keeps every tally's vouches until it ends.
- **The queue.** A challenge's first scores may wait for 250,000 reports, and one team's for a quarter of that or of the 2,000. Beyond that a team is told to try again, and no quota is taken.
  Second scores do not count, so a hospital's claims shut nobody out.

These were seen to fail with their part switched off: `tallies.TestTheSumsAndSharesOfALongerBacklogWaitOnTheDisk` (1,235 KiB, against 223 to 328), `tallies.TestTheQueueOfAWidePanelIsShorterAndNoOneTeamFillsIt`
and `mesh.TestAPausedPeersQueueHoldsFewWideSharesAndStillTakesOtherMessages`. `shelf_test.go` has a damaged file, a missing folder and a liar's shares of every size. The smaller notes have no test of their own.
`tally.TestAPackedSumTakesTheSameSharesAndDecryptsTheSame` follows the new form of `Pack`, and also refuses other contents.

Four members as processes had 45 tallies of 10,000 counts sealed at once, while one was paused and another was killed and started again. All 45 were exact within 46 s. The members had reached 812 to 878 MiB
while the reports arrived, and no peak rose by more than 1 MiB after the seal. That was run once, and not with the old code.
A build in which every shelf was on the disk passed 20 tests of `e2e`, with lying members and hospitals, lost disks, a replaced member, widened noise, coins and training. The shorter queue was not run on real nodes.

**Cost.** With 988 hospitals a challenge holds 253 first scores where it held 2,000, and a team 63. With up to 125 nothing changes but that a team may have 500. Four teams whose models never finish can fill a queue,
which on the widest panel takes them four days; one could before, in a hundred. A backlog takes scratch disk and a descriptor for each sealed tally, and a lost share is sent again up to a quarter of a second later.

**What is left,** all by arithmetic. The notes take up to about 100 MiB for a challenge, and 500 second scores on 988 hospitals 120 more. One sum with noise over hundreds of hospitals, and the checks under way, are as they were.
The budget has 10 MiB to spare, so no bound that the required queue fits in would close this without taking from the large room. The marked test still fails, at 529 KiB. Over 250 of those are its own record of what was sent, and its own ledger,
so a full fix could not pass it as it stands.

## Attempts to break that, in pass 3
A hostile reading by another found two faults, both fixed: [S150](S150-a-few-teams-fill-a-wide-queue.md) and [R180](R180-shelves-take-the-reserve.md).
Since the first, scores that never end can again fill a wide panel's queue to 2,000, with some 500 to 600 MiB of notes by arithmetic. That takes 32 teams four days, or 100 one.
It found no wrong count, lost share or endless decryption. The scratch files hold ciphertexts, shares and a cohort's totals, and nothing of one hospital in the clear.

- **The workloads,** by arithmetic. Those with 900 or 988 hospitals send 105 submissions at most, against limits of 277 and 253, and a team can send 20 of its 63. Those with 40 keep their 2,000.
  At the required 5,000 a day, 988 hospitals that publish nothing fill the queue in 73 minutes, where they took 10 hours. Teams are then told to try again, which can cost one a deadline. Nothing saved is touched.
- **The refusal on real nodes,** in a build with a limit of 200 reports and every shelf on the disk. With one of five hospitals dead, all four members turned a 41st submission away, took no quota, and still confirmed a saved one.
  Two members were killed and started again, and the hospital came back. The client then got through by itself, and all 41 scores were exact. No panel of hundreds was run as processes.
- **Races.** All of `tallies` and `mesh` passed with `-race`, the first in 207 s on four busy cores, with no test over 43 s. Nothing hung.
- **The tests.** The changed one of `Pack` checks all that it did, and `totals_test.go` only had its helpers split. `TestTheSumsAndSharesOfALongerBacklogWaitOnTheDisk` held 273 to 441 KiB in 32 runs, against its 640.

**The marked test was wrong, and is replaced.** It counted its own ledger and its record of what was sent, which take about as much as its whole limit. Without those, its 20 tallies held 228 to 494 KiB against 256, which shows nothing for sure.
It now leaves those out, keeps its budget and its limit, and has 60 tallies. They held 979 KiB, of which a profile gave about 700 to the member's decrypters and 150 to its database and the test.

A third reader checked that test. It has the same budget and limit, and failed at 933, 1,005 and 1,017 KiB. With 20, 60 and 120 tallies it held 412, 881 and 1,691, and about the same two seconds later.
With the member made to start no decrypter, those were 38, 247 and 547. So it is no easier to pass, and shows about 8 KiB for each sealed tally that is in no budget. It does not show a member passing 1 GiB.
A fix of the decrypters alone would pass it only just, since the rest is near its limit of 256.

The queue's limit is looked at once in each review, so what arrives together can pass it, and a lying member's relays are not held to it. Both were so for the 2,000.

## In pass 4
A member reached 1,087 MiB in `wide-burst.json`, with 988 hospitals and no attack. No profile was taken, so how much of that is this bug's is not known.

## Tried again with version 2
It still shows. The marked test's 60 sealed tallies held 835, 923 and 1,134 KiB in three runs, against its limit of 256. No member was run as a process for this.

A profile of every allocation was taken before and after the seal, in the hope of one large part that could go on the shelf. There is none. The two profiles differ by 1,403 KiB, which is more than the test's own figure in that run, 1,095. The parts that can be named:

| held by | KiB |
| --- | --- |
| reading and checking the reports again, of which 128 are the cache of checked signatures | 417 |
| the decrypters: coins, shelves' indexes, scratch files and timers | 261 |
| starting them: each tally's state, and its record from the ledger | 180 |
| the runtime's records of goroutines | 153 |
| the database, as it follows the block | 156 |

No single line of the member's own code holds over 53 KiB. If the decrypters' own 261 were all on the shelf, the rest would still be about three times the limit, and some of it is caches that have bounds of their own.
So nothing was changed. A fix must stop keeping a state and a goroutine for each sealed tally, and yet let no tally that cannot be decrypted hold up another. That is a new design for decryption.

## Narrowed again: the notes on each report
Those were the part that could reach hundreds of MiB: by arithmetic 825 for a final of 10,000 on 250 hospitals, against 100 for the tallies themselves.
They are now charged with their tally's total. Once that has given way, the notes on a report go when the ledger counts it, and one byte says that it is on the disk. The sum read it from there anyway.
`tallies.TestATallyWhoseTotalHasGivenWayKeepsNoNotesOnCountedReports` was seen to fail without that. No member was run as a process for it. A team that waits for such a tally gets its reports only after the seal.

Left outside are some 10 KiB for each sealed tally, a sum that is larger than its room, and the checks under way. The marked test still fails.

## Narrowed again: the rest is charged
Each tally's state, the part of a sum beyond its room and each core's checks are now taken from the capacity, so the pools give way to them. A member works out from the ledger what its hospitals, its queue and its widest sum hold.
It warns at its start, and within a minute of any growth, if its bound is too small for that and for honest work. It does not refuse to start, which would turn a long queue into an outage.

`tallies.TestThePoolsGiveWayToTheStatesOfABacklog` was seen to fail without the charge. The marked test is unchanged and still fails: its 60 states alone are six times its capacity, which is such a member.
To pass it, a member would have to drop the states of sealed tallies and take them up again in an order that all share.
