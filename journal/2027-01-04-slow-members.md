# Staying live when members are slow

Seeds 16 to 19 of `tallyboard bench faults` broke promises 7 and 20 on a shared 32-core machine at load averages of 500 and
more. Nothing was wrong or lost, but the system made a slow machine much slower than it had to be.

## What the logs of votes showed

Our first guess was that seed 16 had stopped for good at height 35, for want of a vote that a wiped member would not cast
again. It had not. All twelve were voting at height 38 when the run ended, and height 37 had taken five rounds.

In seeds 17 and 18, one block took nine rounds, and 36 and 38 s. A step, from a member's prevote to its precommit, took about
1.5 s, while the proposer had 0.5 s and 0.1 s more in each round. So each round failed until the timeout had crept up, and
at the next height it began again. Seed 19's surviving log shows the same steps and repeated rounds.

## Timeouts

| option | why not |
| --- | --- |
| Longer timeouts | Every dead proposer would cost more, on every machine. |
| Larger increments | Each block still fails its first rounds. |
| Keep the timeout of the round that succeeded | A dead proposer looks like a slow one, so the cost of one would grow. |
| **Measure a step, and give the proposer three** | Chosen. A step needs only a quorum, and no proposer. |

It is the median of the last three steps, so an outage changes nothing, and two quick rounds bring the timeouts back. They
stretch to at most 6 s. A lying proposer can lengthen the step of its own round, so two in a row can buy the next one some time.

## Catching up

CometBFT's block sync keeps a member from voting until it reaches the greatest height that any one peer claims, and waits
15 s for each peer that does not deliver. Wiped members sat in it for up to 30 s.

| option | why not |
| --- | --- |
| CometBFT's adaptive sync, as it is | It votes meanwhile, but fetches through the same pool, with the same waits. |
| Apply our archived blocks, and plant consensus anew | A second way to run blocks, with its own crash points, and a restart. |
| **Fetch blocks and their votes ourselves, and hand them to the running consensus** | Chosen. It is the entry that adaptive sync uses. |

A member asks one peer, and another every half second until a page takes it further. Each block is checked against a quorum's
votes, so a liar costs one page. It does this whenever it is three blocks behind, so a paused member no longer starts again
unless it needs a snapshot. The first block is left to consensus: while adopting that one, CometBFT announces a state for which its peers hang up.

## Why adopting blocks is safe

CometBFT calls adaptive sync experimental, and warns that a validator which votes while catching up may sign twice. A hostile
reading went through our code, and CometBFT 0.40.1, with that in mind. With block sync removed, the setting does no more
than start consensus and the mempool at once.

- **No undecided block gets in.** More than two thirds of the voters in the member's own state must have signed for that
  chain, the next height and those bytes, and the block must follow from that state. Consensus takes it on its own goroutine,
  and only if it is still the next. A liar can choose among valid votes, as it can by gossip.
- **No second signature.** Adopting signs nothing. The warning is about votes at heights that are already decided, which any slow
  member casts. Each passes the signer, which refuses to go back behind its file or, after a lost disk, behind the votes that
  peers recall and the height that they assure.
- **No lock is forgotten.** A lock is dropped only with its height, which the adopted block has decided.
- **A crash is like any other.** The block is stored and then run, in the order of an ordinary
  commit, and a start runs a stored block again. A stop that gives up waiting for a block makes
  CometBFT panic only after that block has run. These are from reading: no test kills a member at each of those points.

One risk is real. If a member loses its disk, and no peer that answers recalls its last vote or assures that height, it may
vote there again, and so counts among the f for that height. That was so before at the newest height. Block sync usually
hid it at the few heights just below.

The reading found two faults, each shown by a test that failed first:

| what could happen | fix |
| --- | --- |
| **A lying proposer could make a block that nobody could adopt or restore from.** Votes are for a block's bytes, and CometBFT accepts unknown fields and an empty last part. We encoded the block again, so honest members served bytes that matched no vote. Only gossip got a member past each such block. | Members serve the stored bytes. `TestADecidedBlockIsTakenHoweverItsProposerEncodedIt` |
| **2 MiB from a lying peer cost 500 MB of allocations,** since blocks and votes were decoded before anything was checked. | Votes are bounded in size and checked first. Only bytes that a quorum signed are decoded. `TestAnUndecidedBlockIsRefusedUnread` |

## Making it happen on purpose

The load had fallen by the time the fixes were ready, so passing proved little. We delayed every sync of the whole run instead:

    strace -f --seccomp-bpf -qq -o /dev/null -e trace=fsync,fdatasync -e inject=fsync,fdatasync:delay_exit=200000 \
        bin/tallyboard bench faults internal/lab/e2e/testdata/faults/17.json

| seed | members | each sync | before | after |
| --- | --- | --- | --- | --- |
| 17 | 4 | 200 ms | 0 of 56 scored; 7 and 20 broken | all scored, nothing broken |
| 18 | 4 | 200 ms | 25 of 48 scored | all scored, nothing broken |
| 17 | 4 | 300 ms | 0 of 56 scored; 7 and 20 broken | all scored, nothing broken |
| 16 | 12 | 200 ms | not run | **6 of 52 scored; 7 and 20 broken** |
| 19 | 12 | 200 ms | not run | **0 of 59 scored; 7 broken** |

Each is one run. At 300 ms a block took twelve rounds and 41 s before, and one round and 4.5 s after. The first run with both
fixes still failed there, since a start took 45 s: each new folder synced all the levels above it, one after another. They
are now synced together.

## What was left

With twelve members at 200 ms, blocks took 4 s or more. Four members were then restarted together, three on empty disks, and one
block took 38 s. [syncs.md](2027-01-04-syncs.md) goes on from here, and seeds 16 and 19 now pass.
