# Bugs

Each bug that got past its author: how it was found, and the fix.

## From a hostile reading of recovery and floods

All were found by reading the member, the hospital and CometBFT's own start-up code. Each test named here failed before its fix.

| what could happen | shown by | fix |
| --- | --- | --- |
| **One stranger stopped the service.** With 150 addresses, each promising 1.5 MiB and sending nothing, the largest holder of memory was a member's own stream of notes. It was evicted and could not come back. | `TestAStrangerWithManyAddressesCannotCutMembersOff` | Strangers have a pool of their own. |
| **A member could forget its lock.** CometBFT replays its log of votes only from a mark, and writes none after a snapshot, a bulk fetch, or a kill just after a block is stored. It logs that and goes on, free to help a second block at that height. | `TestARestoredMemberCanReplayItsVotes` | Each start rewrites the log with the mark, and without any torn end. |
| **A round could hang.** A member that had recalled a lock signed nothing when another block was proposed, and a round with exactly a quorum up needs every vote. | `TestARecalledLockLeavesAVoteForEveryProposal` | It rejects the proposal, and so votes for no block. |
| **One liar could fill a restored member's disk.** Early blocks were stored before their hash chain was checked, at up to 33 MB each. | `TestNoBlockFromALiarReachesTheDisk` | They are read twice, and stored only the second time. Each source also has a time limit. |
| **The public record could be lost.** A member that restored a snapshot threw its own archive away, though it might be the last to hold the early blocks. Restarting each in turn on a long ledger would do it. | `TestAMemberKeepsItsBlocksThroughASnapshot` | It keeps the old database, copies the blocks in the background, and fetches only those that it missed. The test still failed: a kill lost blocks that Pebble had only buffered. So the archive is also synced in the background. |
| **A vouched blob could be overwritten** when a member started again inside its process: a slow write by the old store landed at the new store's offset. | `TestNoWriteOutlivesItsStore` | Closing a store waits for its calls. |
| **That restart could end the process,** since a request still held the database's lock. A late signature could also take hold of it for good. | `TestAFolderOpensAgainThoughAReaderWasSlow`, `TestAClosedReplicaLetsGoOfItsDatabase` | The member waits for the files to close, and a closed replica takes no signature. |
| **A false report that differed for each member was never recorded,** since no f+1 had the same evidence. | `TestAFalseReportThatDiffersForEachMemberGoesOnRecord` | Members fetch and check each other's evidence, and may join an accusation after bringing their own. |
| **A full disk was no clean stop.** A member ended in a panic from CometBFT. A hospital ran each model again and again, and said that it was working. | `TestAFullDiskStopsANodeUntilThereIsRoom`, on a tmpfs in a user namespace | Both exit, and say what to do. |

Two folders' entries were never synced: that of a restored snapshot, before the old ledger is removed, and those of CometBFT's
databases. They are now. No test here can drop unsynced writes, so these two rest on reading alone.

Two guesses were wrong. Torn ends on CometBFT's log, LevelDB's journals and Pebble's did no harm even before the fixes. And
CometBFT's cache of ordered entries looked like a way to block an entry for good, but every entry has a nonce.

Pruning had never run. `make test-pruning` now does: four members made some 2,450 blocks, all were killed and started, and one
was restored. It passed, in 402 s on a shared 32-core machine.

Closed since:

| what could happen | shown by | fix |
| --- | --- | --- |
| **A wiped member voted and answered before it had any blob.** | `TestAWipedMemberNeitherVotesNorAnswersUntilItHasTheBlobs` | See [recovery.md](2027-01-04-recovery.md#blobs). |
| **A false share that differed for each member was never recorded.** | `TestAFalseShareThatDiffersForEachMemberGoesOnRecord` | See [recovery.md](2027-01-04-recovery.md#false-shares-that-differ). |
| **A recalled lock lasted for its whole height,** so a ledger with exactly a quorum up could stop if the others had locked another block. | `TestARecalledLockGivesWayOnlyToALaterQuorumOfPrevotes` | It gives way to a later quorum of prevotes. |
| A kill lost the archive's last quarter of a second, if a snapshot came next. | | The archive shares each block's one sync ([syncs.md](2027-01-04-syncs.md)). |
| A client did not learn of a handover from a receipt that it had checked. | `TestReceiptsOutliveTheirMembers` | Receipts and answers share one verifier. |

These tests were written with their fixes, and have not run without them.

Still open:

- One training job did not finish within 130 s of harsh faults. It has not been explained.

## The gaps that were left open

| what could happen | shown by | fix |
| --- | --- | --- |
| **A second snapshot cost a member blocks:** those after an earlier one whose gap it had not filled, and all of the replaced state's if it had not yet copied the one before. | `TestNoSnapshotCostsAMemberABlock`, in which it kept 5 of its 15 | It keeps every replaced state until that is copied, and a list of gaps. Each page of a gap can come from another peer. |
| **A hospital could choose its final's records after running every finalist.** | `final-frozen.txt` | See [final.md](2027-01-04-final.md#when-a-finals-records-are-frozen). |
| **A choice of finalist counted after the close,** in the first block of a ledger that had been quiet. | The same | The next block's time decides. |
| **An organiser could take a key as a team's** before its owner was admitted as a hospital or a member, or take a team's key under another name. | `cards.txt` | A team signs its card. Other cards need no signature, since an honest member has looked at each. |
| **A change that was overruled could not be made again,** its newcomer needed a new key, and no approval could be taken back. | `second-thoughts.txt` | An overruled ballot starts again, and a member can withdraw. Anyone can replay an entry, so each now bears a turn. One number for the whole ballot would have let a liar void the others' approvals on their way, so each member has its own. |
| **Columns that were uploaded and never enrolled were kept for ever,** since an endorsement had no end. | `TestOnlyColumnsThatCanNeverBeEnrolledAreDiscarded`, which was written with the fix | An endorsement names its last day, and they go once the ledger is past that. Each has a pack of its own, or junk could hide beside enrolled columns. |
| **Nothing tied columns to the salted hash of the records.** | `TestColumnsOpenOnlyToTheirOwnRecords`, likewise | Only in part: the audit on the premises makes the columns again. A public proof would need the hash of every record inside a circuit. It would also gain little, since a hospital chooses what it hashes, and nothing proves that models without a proof ran on that. |
| **One costly model could lengthen a hospital's stall time on every challenge, for good,** by up to an hour. A held tally or a finalist that was set aside stays owed, and the time for its proof applied to all panels. | Reading the rules for ways in which they combine; then `TestAProofThatIsNoLongerAwaitedExcusesNoOtherWait` | Only proofs that are still awaited count. |

That reading covered finals with proofs, subgroups, handovers, new keys, revocations and latecomers. It found no panic, no sum outside
rule 6, and no way to a finalist's result before the close. Class counts that are enrolled again under a new key can differ from the
first, which would take a proof across two keys to prevent, and is in the threat model.

Two of the fresh schedules that were run after these fixes failed. We replayed the first without them, and it failed there too.
In both, the simulation's twin of rule 6 wanted a cohort that left out a patch and a cell with one seat in common. Its sum, with those over the patch and the cell, would have given
that hospital's result, so the ledger was right to refuse it. The twin now takes only sets that do not overlap, and the seeds are kept.

## From a hostile reading of the syncs

We held each of [the crash arguments](2027-01-04-syncs.md#the-crash-arguments) against the code and CometBFT's own. Every signed message, and every
adopted block, does pass through the log's one synced call or its mark, and we found no way to lose what was confirmed or to sign
twice at one step. One argument had a gap, though it is older than the new log:

| what could happen | shown by | fix |
| --- | --- | --- |
| **A recalled lock was lost at the next restart.** A member on an empty disk recalled its lock from its peers, voted in a later round, and restarted at the same height. Its disk now had a later vote, so it took the lock for something that it knew, and was free to help a second block. | `TestARecalledLockOutlastsAnotherRestart`, which failed before the fix | A recalled lock is held against the last lock on the disk, and not the last vote. |

## From playing faults

| what happened | found by | fix |
| --- | --- | --- |
| **A silent member cost its callers thousands of sockets.** Calls share one HTTP/2 connection, but while there is none, Go's transport dials once for each call. | The first run of `desk-faults.json`, on a saturated machine. Six seconds after the proposer was cut off, the process that held the relays had used all its 20,000 files. `TestCallsToASilentMemberShareAFewDials` then showed 100 connections for 100 calls. | A link has at most four dials or connections at once. The relay also drops a caller that gives up during a cut. |
| **Retries fed an overload.** Each time that a client sent a submission again, that member relayed it, and all twelve admitted it, stored it and signed a new entry for it. A slow ledger so made more work for itself. | The second run of `desk-faults.json`, with a fifth of a machine whose load passed 1,000. Blocks came half a minute apart or more, and only some two dozen of 390 arrivals were scored while they came. One member's metrics showed 18,106 admissions. `TestRetriesThroughAnOutageLeaveNoBacklog` repeats it in small. | While a member's vouch for a submission is on its way, it does nothing more for that submission. |
| **Small entries kept a slow ledger slow.** A member signed a vouch every 30 ms whatever the ledger did: 400 entries a second from twelve, each sent again twice a second until ordered. Once blocks were over 2.5 s apart, the backlog could only grow. | The third run of `desk-faults.json`, again on a saturated machine. Admissions were down to 529, but nothing was scored after 100 s. The last block held its limit of 1,024 entries, of about 300 bytes each, and one member's vouches had waited 48 s on average. `TestVouchesGatherIntoFewEntriesWhileTheLedgerIsStopped` saw 57 entries for 57 submissions. | At most 32 of a member's vouches wait for a block. Later items gather into larger entries. |
| **Slow members failed round after round.** Timeouts began from their shortest at each height, so one block could take nine rounds and 38 s. | Seeds 16 to 19, on a saturated machine, and then with every sync delayed ([slow-members.md](2027-01-04-slow-members.md)). `TestTimeoutsFollowTheUsualStep` | Timeouts follow the time that a quorum takes to vote. |
| **A returning member did not vote for up to 30 s.** CometBFT's block sync waited 15 s for each peer that had claimed a height and not delivered. | Seeds 16 and 17. `TestALyingSourceOfBlocksIsPassedOver` guards its replacement. | It joins consensus at once, and fetches blocks from whichever peer answers. |
| **A start waited for over a hundred syncs in turn,** which was 45 s at 300 ms each. | Seed 17, with every sync delayed. | The levels above a new folder are synced together. |

## From a hostile reading of handovers and training

The two were built at the same time, and had never run together. Each test named here failed before its fix, but for one noted.

| what could happen | shown by | fix |
| --- | --- | --- |
| **The ledger could stop for good** after a member lost its disk in mid-round. It would not prevote twice, and CometBFT leaves that step only when a prevote arrives. It had them all already, so the others waited for its precommit. | `TestASnapshotIsRestoredAfterAllHaveRestarted` hung by chance, and the members' logs of votes showed why. `TestAMemberThatLostItsDiskInMidRoundEndsTheRound` brings it about. | A member that cannot prevote precommits no block. |
| **A replacement could stop the ledger.** A leaver that restarted within two blocks of its handover found itself retired and exited, though those blocks might need its vote. | `TestALeaverThatRestartsGivesItsLastVotes` | It stays until its own ledger, or f+1 members, show that it is not needed. |
| **A retired roster could forge a snapshot.** A restoring member took a certificate of any roster, adopted the false checkpoint, and never came up. | A source that signed with the founders' keys after a handover. That field is gone, so what is kept is `TestASnapshotUnderAFalseCheckpointIsPassedOver`, which has only run on the fix. | The checkpoint comes from f+1 present members. |
| **Nobody could give a snapshot after all had restarted,** if the quorum needed the member that asked: certificates live in memory. | `TestASnapshotIsRestoredAfterAllHaveRestarted` | The same fix, which needs no certificate. |
| **No trained model could be fetched after any handover.** The client asked for a state proof without the handovers that it had seen, and put that in the receipt. | `TestAJobGoesOnThroughAHandoverAndARevocation` | It asks for them all. |
| **A team that got a new key lost its models.** A job's id was checked against the team's present key. | `TestAJobsReceiptAfterChangesOfKeysAndMembers` | A job records the key that started it. |
| **A retired roster could vouch for a round** in a later roster's receipt, and so for its cohort. | The same test | No round may rest on an earlier roster than the head. |
| **A stolen key's job outlived its revocation,** and spent hospitals' budgets with no key left to stop it. | `TestARevokedTeamsJobStops` | Revoking a team stops its job, unless it has a successor. |
| **One job could strand another,** by splitting its hospitals' cells. It then waited for ever, and kept their budgets. | `TestAJobThatAnotherHasSplitGivesItsBudgetBack` | It stops, and gives them back. |
| **Teams could make a healthy hospital absent.** The waits for rounds that were dropped added up to a stall. | One of 10,000 simulated schedules, whose seed is kept; then `TestStoppedJobsMakeNoHospitalAbsent` | That wait is forgotten. |
| **A newcomer and f liars could keep members restarting,** by claiming a great height before the handover. | `TestOnlyMembersShowThatOneIsBehind` | Only members' heights count. |
| **The audit let an unopened challenge move to any key,** an older one or one that nobody had made. | `TestRecordLetsAnUnopenedChallengeMoveOnlyToALaterRostersKey` | Only to a later roster's. |

Models that were never saved stayed on disk for ever. Deleting one when its offer lapses would be wrong, since a liar can hold
vouches back and order them later that day. So its pack records each day for which it was offered, and it goes once the ledger is past them.

We found no way round a budget, K or rule 6, and none to seal or open a tally twice. The simulation now has a second kind of
schedule, with real resharing, overruled changes, liars replaced by liars, revocations and training. It holds each round against
the policies of that moment, and each hospital's account against the sums that it was in. After the fixes, 10,000 fresh
schedules of each kind passed, with 9,667 handovers and 20,462 rounds among them.

Tests that had been changed had a second, independent reading. Two had lost something. A test's shared function took "replayed" for success without
looking, and now reads the ledger. And the assertion that a stranger cannot open a replica had to go, since a newcomer is one, but
nothing had taken its place: `TestAStrangersReplicaCountsItselfForNothing` does.

## From running the whole suite, and from real partitions

| what happened | shown by | fix |
| --- | --- | --- |
| **A member that was restarted at once after a kill did not start.** The dying process still held the lock on its folder. | `TestARunOnSeveralMachinesCarriesOnAfterALossOfPower`, on a loaded machine | A start waits up to 5 s for the lock. |
| **An entry that got in was reported as a replay.** The client had asked several members, and the refusals of those who came too late outran the one acceptance. | `TestAFalseDealIsRecordedAndIsNoPartOfTheKey`, on a loaded machine | That refusal waits a second for the members that have not given it. |
| **The ledger stood still for 17 s after a 15 s partition had healed.** TCP was still backing off, and CometBFT pings once a minute. | 23 virtual machines, split six members against six | A link on which a member has been silent for 3 s is dialled again. Scores then resumed within 5 s, in a run at a lower load. |

## From running every test on two cores

Two fault tests failed. The run on several machines lost two members, in both of two runs, to the lock of a killed process
that had not yet ended; a node now waits for that. The test of a full disk was itself wrong. After its last assertion it took
the small disks away before it stopped the nodes, and a member that voted in that gap logged a failure of consensus. It now stops
each node first, and asserts all that it did before.

## A second reading of changed tests

| change | as strict as before? |
| --- | --- |
| When an outage starts (1824e56) | Stricter. It starts after the longer of 1 s and the time that the kill took, where it was their sum. Only a kill that took over 1 s gets more than the first version gave, and the member may have been alive until then. |
| The 75% test, and who is left out (7f5ee05) | Stricter. An exact program replaces a search that could miss, and both searches for a better cohort try more. Its own test has three sums, so we also held it once against every combination of five sums with coefficients up to 3: it agreed in all 3,000 cases, 2,053 of which had a hospital over the limit. |
| An absent board, and unreadable entries (77953a3) | Stricter: it wants a proof where any error passed, and fails on an entry that it skipped. |
| `grow` | Stricter than the version before, since "replayed" passes only with a proved read of the team. The first version refused that answer outright, which `Client.Post` is documented to give. So `grow` no longer notices a client that gives it needlessly, as ours did until the fix above. |
| The false sources of snapshots and blocks | Yes. The old lies and assertions are kept, and two lies are added. |
| The simulation's checker, for handovers and training | Yes. Each allowance needs a change of members, a revocation or a job, which the old schedules do not have. |
| The simulation's checker, for patches | **No.** In a block that made a patch or split a patched panel, each seal had only to match whole cells, which may be nobody. The block's first seal on a panel is now held to the best cohort again, and 3,000 fresh schedules of each kind passed. A later seal in such a block kept the weak bound, since the state between seals could not be seen. That was 218 of the 6,000 schedules. |

That checker has since been replaced. A block's outcome now shows the panel after each seal. The checker holds every seal to the best
cohort on the state before it, lets each step only divide cells and add one patch, and wants the last to be what the ledger stored.
We planted a bug by which a seal ignores patches if an earlier one in its block has made one. Over the same 2,000 schedules the old
checker passed all, and the new one failed 7. Two of those seeds are now always played, since the usual 200 never had such a seal.
Then 10,000 fresh schedules passed, with 474 such seals among them, and so did 4,000 with handovers and training, with 493.

A further reading then went through every change to a test or a checker since `164fc02`:

| change | as strict as before? |
| --- | --- |
| The simulation's checker, seal by seal (69070a8) | Stricter, but **not independent.** The best cohort came from `cohort.Choose`, the code under test, as it always had. With a bug by which a split takes K+1 hospitals, all 202 schedules passed. Each seal is now also held to a twin of rule 6, written from its description by brute force, and to every earlier cohort. That fails 19 of them. Which patches exist is still the ledger's word, and nothing here asks for a new one. |
| `wal_test`, removed with its log (e025979) | **No.** It showed that a start replays every message since the last block. The test of lost power asserted only the last signature and block, and nothing of a lock. It now wants each node locked as it was, and `TestARestartReplaysEveryMessageSinceTheLastBlockAndNoOther` is back in its place. Both fail if the replay is empty. |
| The signer's tests (e025979) | The same assertions. Their shared function now stores the signer's memory itself, so they no longer show that a vote is on disk before it leaves. The test of lost power shows that. |
| `TestAllMembersStartOnTornLogs` | Yes. The two patterns that went name files that no longer exist, and their contents are in the log that is still torn. |
| `TestAMemberThatLostItsDiskInMidRoundEndsTheRound` | Yes. It waits for the same steps, as consensus has taken them in. Without the abstention that it guards, it still hangs. |
| The tests of pruning and of `statedb` | Yes. They make the same assertions through new calls. `Sync` is gone, and `Archive` has its place among the writes that must outlast a loss of power. |
| The teardown of the test of a full disk (37e995b) | Yes. The nodes stop after the last assertion, and every log is still searched for a panic or a failure of consensus. |
| The cheating member's shares (0bd77f4), and the hospital's other model | Stricter. The old lie is still told on even tallies, and a harder one on odd ones. |
| Quotas that skip finalists, in the simulation and the audit | Yes. A finalist takes no quota, and counting it would have excused a false refusal. What is marked as one must be its team's one place in a final. |
| `OfferRef` in the history checker and the simulation | Stricter in the first, where a voucher must now agree on the proof that is due. The same in the second. |
| The gap that `TestAMemberKeepsItsBlocksThroughASnapshot` plants, the extra block in `TestAFinalHasItsOwnBoard`, and flipping a receipt's booleans | Yes. Each follows a change of format or rule, and keeps its assertions. |
| The twin's sets may not overlap (8727c6d) | Yes, says the twin's author, whose mistake it was. It asked for a cohort that rule 6 forbids, and still tries every cover that is allowed. |
| Tests that turn inference off | Yes. They compare with floating point, and ran without proofs before. |

A third reader took the second's own changes, and the last one after them. These verdicts are from reading.

| change | as strict as before? |
| --- | --- |
| Promise 20 (a0084bd) | Stricter. A team that never got its receipt now waits until the run's end, where its score's publication counted. The limits are the same. |
| Promise 14, for rounds (a0084bd) | Stricter. Rounds were exempt, and now only those of a job that some hospital stays out of are. |
| Promises 23 to 26 (a0084bd, 57d195a) | They only add. The code of 7 was divided for them, with the same spans and limits. 26 allows 2 s a round beyond the minute, and a run may stop sooner, so a job that is just late fails the run as "never trained" and breaks no promise. Seed 109 did that. |
| The twin of rule 6 (3f55646, 8727c6d) | Stricter, since the comparison with `cohort.Choose` is still made. The correction drops only cohorts that leave out two overlapping sets, which would expose the seats that they share. |
| `checkLock`, in the test of lost power (fac2c33) | It only adds. It compares the lock's round and not its block, and says nothing of a node that has left that height. |
| Promise 19's last receipts (2a4fe3b), changed after [a failed run](2027-01-04-width.md) | Yes for each member: the same receipts, one at a time, with 10 s a call and 60 s in all. A bad one now fails, where it was asked for again. It is **easier in two ways** that concern the checker's machine: its own verifying no longer uses up the minute, and with over 16 members only 16 send at once. That the checker was the cause of the failure is inferred. **So the change was taken back.** The runs at `09f4d52` and `9c75cb3` below had it. |

Three planted bugs had gone stale. Those for promises 1 and 11 no longer applied. The one for promise 5, which counts a report on one
vouch, was not caught. A quorum's vouches can land in the block of the seal, and then nothing is wrong on the ledger, which we take to be the
cause. Now the other members do not vouch at once, as in the bugs for promises 1 and 8. The checker and the workload are unchanged, and all three are caught.

**Lasting overload.** `churn.json`, seed 9, on an 8-core machine with a quarter of the cores that it is meant for,
ended with 218 of 459 scores pending and promises 7 and 20 broken. Nothing was wrong or lost. The machine was behind from the first
40 s, where five others with other seeds kept up, and at the end nothing was saved for 100 s. Blocks, vouches and polls took the cores that
checking and models needed, and quick hospitals spent the rest on tallies far down the queue. [overload.md](2027-01-04-overload.md) has the
measurements and the fix. The same file and seed now end on 8 cores, of another machine, with nothing pending and no promise broken.

The last fresh seeds of `tallyboard bench faults` all passed: 36 at `d181460` and 36 at `d5e2326`, each on 8 cores of its own. The
longest that anything waited after the last fault was 13 s.

At `d5e2326`, 22 virtual machines in three sites took 350 submissions in 140 s through real faults: one member cut off, three and then
two cut off one way, six against six, and losses of power that dropped unsynced writes on one member, three, all twelve and a machine of
hospitals. Nothing was wrong, lost or broken, every score covered all 40 hospitals, and nothing was waiting 0.3 s after the faults' end.

At `84877bb`, after consensus had moved into the member's one database, 23 virtual machines took 350 submissions from a new seed
through the same faults. Nothing was wrong, lost or broken, every score covered all 40 hospitals, and the longest wait was 17 s. So did
44 fresh seeds pass, each on 8 cores of its own, some with proofs of inference and training; the slowest drained in 11 s.
That run was held up by a bug of the benchmark's own: a player had missed the end of the run before, and kept its port. The driver now waits for each to leave.

## From the check of proofs, rebuilds, training and finals

All of this ran on six cores of a shared 32-core machine, beside runs of 1,000 nodes. Nothing was ever wrong or lost. **Two fault runs failed:**

| run | what failed | evidence |
| --- | --- | --- |
| Seed 109, now kept | Its job ended 113.6 s into the run, just after the 60 s that follow the last fault. Scores took 58 s to drain. | One hospital gave signs of life and no report for 60 s, and there was a gap of 13 s between two blocks. Another run on the same cores stood still for the same 40 s. The load was over 900, and soon afterwards each of those cores had 18 to 51 threads waiting. Sandboxes run at nice 10, and a little later one could not start within a minute. In a run of this seed with stack dumps, the hospitals that had a model to run were waiting for their sandboxes. So we take it that they were starved, but have no dump from the run that failed. It passed twice more, and is taken up [below](#seed-109-and-the-last-check). |
| Seed 19 | 14 of 55 scores were pending, and promises 7 and 20 were broken. | The whole machine stopped for ten minutes, at a load of over 2,000. The driver's progress line, which only a timer drives, stopped too, and so did three linkers. It passed when it was run again. |

The earlier job that did not finish in 130 s left nothing to look at, and is still unexplained. A run now fails if that happens.

The other kept seeds passed, as did 15 new ones. Of those, 11 had a training job and 4 proved inference. `make test-final` passed on four seeds.
Each of the 26 planted bugs was caught under its own number. That for promise 10 had gone stale, and crashed the members. Some runs could not
start or lost nodes, since the machine allowed no more processes or threads. They were started again.

## Seed 109, and the last check

The failed run's ledger and folders had been kept. They show at least six hospitals stopping together, about 48 s in, and going on after 15, 40 or 60 s,
with no warning in the logs that we read. Meanwhile blocks came four a second for over 10 s, and one of the six delivered a proved model, which needs no sandbox.
Each hospital had one core, so one stuck run held up all its work, and the round of training too.

**The cause** is that sandboxes and their forker ran at nice 10, with no floor. We started 120 threads that spin and nap, on the run's three cores, from 5 s on:

| code | scored, of 55 | drained after the last fault | the job |
| --- | --- | --- | --- |
| before, twice | **43 and 32; promise 20 broken** | never | not done |
| a starved run is repeated at the usual priority, after 3 s, twice | all | 23 and 40 s | done |
| after 1 s, as it is now, twice | all | 34 and 38 s | done |

Before, children waited 2 to 5 s for a core in order to run for 10 ms. [sandbox.md](2027-01-04-sandbox.md#making-way-but-not-for-ever) has the fix.
`TestARunThatGetsNoCoreIsRepeatedAtTheUsualPriority` failed first.

That is the same weakness, and not quite the same run. Ours was slow throughout, and we never saw one hospital stand still for a whole minute.
That minute is also the time for which a hospital waits for its forker, without a word, before it starts another, and even a finished run waited with it.
The forker no longer has a low priority. We read the sandbox's and the hospital's other waits, and found no lost wake-up.

Our first three tries, with such threads only from 35 s on, passed before the fix, since little work was left by then. The one that we repeated
after it drained in 19 s, where it had taken none. Members still check proofs at nice 8, with no floor, which was not enough to fail these runs.

All of the following ran at `09f4d52`, on a shared 32-core machine. **Nothing failed,** and nothing was run twice.

| runs | cores | longest drain |
| --- | --- | --- |
| The kept seeds: 13, 16, 17, 18, 19 and 109 | 6, two runs at a time | 1 s |
| Seeds 16 and 19, with [each sync delayed by 200 ms](2027-01-04-slow-members.md#making-it-happen-on-purpose) | 6 | 10 and 22 s |
| 40 fresh seeds, of which 20 had a training job and 19 proved inference | 6 to 8, two or three at a time | 12 s |
| `churn.json`, seed 9, since the fix changes who goes first under [overload](2027-01-04-overload.md): 459 of 459 scored, with a p99 of 25 s | 8 | 4 s |
| `make test-final`, seed 216821739 | 6, beside two runs | |

Subgroups had never met faults. `make test-final` now has them, and counts them again in the clear for every score and finalist. It also passed on seed 4101, just before that commit.

The fresh seeds were 1316028776, 3914752227, 4258885520, 137488703, 2392287664, 2634613719, 3539788085, 545163358, 393218933, 2753570057,
4201654383, 523238533, 2876245187, 3588151140, 3791331020, 2711767753, 1349996327, 934660519, 2434818043, 2457021969, 2457080489,
3547750285, 4089907540, 3790363904, 2022575451, 2687909032, 805805131, 234901876, 1933964790, 3614235884, 2536130631, 2090070168,
1262830790, 680864798, 426025823, 303600693, 1145514620, 3746335948, 608389465 and 3010853590.

On that same code, at `9c75cb3`, 23 virtual machines took 350 submissions from another new seed through the real partitions and losses of
power described above, this time with all twelve members losing power in one step. Nothing was wrong, lost or broken, every score covered
all 40 hospitals, and the longest wait was 15 s. Another 44 fresh seeds passed, each on 8 cores of its own, and the slowest drained in 15 s.
`desk-faults.json` passed, and drained in 23 s. A second reading of the subgroups' change to `make test-final` found that it only adds assertions.

## The flood test raced the quota

2027-01-04. `TestFloodsAreToldToWaitAndStarveNobody` failed once, on a machine under a load of 150: no model was ever told to try again. A member says that to
a team's 61st model, but refuses every model outright once the team's 20 are saved. On the starved machine the 20 were saved first. The member was right,
and the test depended on a race. It now pauses two of the four members until a model has been told to wait, and keeps every assertion.

## A snapshot gave a hospital a second coin

2027-01-04. A member kept the commitments that it had answered in the ledger's database, and restoring a snapshot replaces that database. So any member that fell
128 blocks behind forgot them, with its disk whole. [A hostile reading](2027-01-04-spot-check-review.md) found it, by asking what else replaces the place where they are kept.
They are now copied to the restored database before it takes over. `TestASnapshotGivesNoSecondCoin` failed before that, and passes after.

## A lost coin held a tally for ever

2027-01-04. Seeds 1285441611 and 176068762. A hospital that had once committed to false results could never report on that tally, and some tallies need it.
It now proves every record instead. [2027-01-04-history-check.md](2027-01-04-history-check.md) has the options, and all of that day's fault runs.

## The test of power loss could deadlock itself

2027-01-04. `TestAllLosePowerAndForgetNothingThatTheyHaveSaid` hung once under the race detector. Its goroutines showed the test holding its own lock while it
asked for consensus's, and consensus holding that one while a commit called back into the test. The test now reads the state of consensus first. No
assertion, limit or seed changed.
