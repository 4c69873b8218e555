# Which syncs safety needs

## The problem

With every sync delayed by 200 ms, a block took 4 s or more ([slow-members.md](2027-01-04-slow-members.md)). Reading CometBFT showed why.
A block waited for the disk 16 times in turn:

| step | before | now |
| --- | --- | --- |
| the proposal, the prevote and the precommit, each | 4: the log of votes, the signer's file, its folder, and the log again | 1 |
| the decided block | 4: the block, a mark in the log, the block's results, and consensus's state | 1 |
| a block that is adopted while catching up | 4 | one for a whole run of them |
| a new pack of blobs | 2: the file, and then its folder | both at once |

Most of these only put writes to different files in order. A start opened three LevelDB databases and one of Pebble,
and rewrote the log. A new Pebble database takes 25 syncs in turn, since it goes through each earlier format.

## Options

| option | why not |
| --- | --- |
| Sync the signer's file and the log at the same moment | A crash can keep the first and not the second. The member could then neither repeat its vote nor cast another, and all twelve might be in that state. |
| Put CometBFT's databases into one LevelDB, and sync only the block | The member's own state could still reach the disk ahead of a block's results, and CometBFT does not start from that. |
| Do not sync a decided block, since a quorum's locks would decide it again | Until they had, the members would confirm the block before it as current. An answer could go back in time. |
| **Keep everything in the member's one database** | Chosen. Pebble has one log, and a crash keeps a beginning of it. Order then costs nothing, and a sync is needed only before somebody is told something. |

The price is one liberty with CometBFT. It will use a log of votes that is set before it starts, but does not export the field,
so we set it by reflection. A start fails with a plain error if the field ever changes.

## The crash arguments

- **Nobody signs twice.** CometBFT gives each signed message to the log's `WriteSync` before it handles or sends it. That call
  stores the signer's memory and all that was heard, in one synced write. A signature that a crash takes before then never left.
- **No lock is forgotten.** The block and the prevotes behind a precommit are in that same write, or an earlier one. The next
  height writes over them only after the block that ended this one, so a crash that keeps the overwriting keeps the block.
  Liars could fill the log with noise. At 128 MiB it stops, and the signer keeps to its last lock by itself.
- **A start always finds a state that CometBFT knows.** Its writes and ours are in the order in which it would have synced them.
- **Nothing confirmed is lost.** A member syncs after it has run a block, and before it signs the checkpoint or acts on it.
- **Catching up hides nothing.** If f+1 members are at height h, block h is decided, and each honest member that voted for it had
  the earlier ones on disk. So a member that is behind syncs the number h−1 once, and runs the blocks up to there with no sync.
  After a crash it claims that height in every poll until it is there again.
- **A new database is whole or absent.** It is made aside with no sync, its files are synced together, and it is moved into place.
- **A pack's file and its entry** are both synced before anyone is told of a blob. Neither needs to come first.

`TestAllLosePowerAndForgetNothingThatTheyHaveSaid` runs four real nodes on disks that keep only what was synced, and cuts the power
of all at a random sync, nine times. It fails if we take out either the signer's sync or the block's. It does not reach the run
of blocks with no sync, which rests on the argument alone.

The log's marks, its mending at each start, its pruning and the background sync of the archive are all gone.

## What it gave

Each row is one run of the command in [slow-members.md](2027-01-04-slow-members.md), on six cores of a shared 32-core machine. Times are medians, in seconds.

| seed | code | outcome | until saved | sealed | published | drained after the last fault |
| --- | --- | --- | --- | --- | --- | --- |
| 19 | before | **34 of 55 scored; 7 broken twice** | 26.1 | 39.5 | 11.1 | never |
| 19 | fewer syncs | all scored, nothing broken | 4.6 | 9.7 | 3.5 | 37 |
| 19 | and votes withheld for blobs | all scored, nothing broken | 5.1 | 18.5 | 3.9 | 39 |
| 16 | before | all scored, nothing broken | 13.1 | 16.9 | 8.2 | 38 |
| 16 | both, with a simulation on the same cores | all scored, nothing broken | 4.0 | 36.4 | 4.1 | 56 |
| 16 | both | all scored, nothing broken | 5.0 | 30.6 | 3.9 | 44 |

A four-member test ran beside the first row and the last. The steps that wait only for blocks are two to six times shorter.

Two things were not as we expected. On cores of its own, seed 16 passed even before, so its earlier failure owed something to the
machine's load. And it did not drain sooner afterwards, since the wait for a seal grew. We have not found out why. Three wiped members now
withhold their votes for a while, the runs with that also have the changes for overload, and every sandbox is traced.
The limit is 60 s, so the margin is thin.

## What the delay is not

`strace` is a large part of these runs, whatever the delay. In spite of `--seccomp-bpf`, version 6.1 slows every call of a thread
that has not synced: a `getppid` on such a thread took 92 µs under the command, and 0.45 µs without it. The one `strace` process
took 70% of a core, and a run spent about as long in the kernel as outside it.

The player of faults is slowed too. It syncs an old disk's files one by one as it puts them back, so in seed 19 a rollback
of 1.5 s kept members down for 14 to 20 s, and more than f were away at once. We changed neither.
