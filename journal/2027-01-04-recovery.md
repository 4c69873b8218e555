# Coming back on an old or empty disk

> **Superseded in part.** A snapshot is now [copied in order](2027-01-04-snapshots.md).

## The problem

A member cannot tell whether its disk is the one that it left. CometBFT keeps the last vote in a file, so a restored
backup signs again where it has signed before. And a member that replays the ledger from its start takes longer to
come back every day.

## Not voting twice

| option | why not |
| --- | --- |
| CometBFT's `double_sign_check_height` | It panics after an ordinary quick restart. |
| Refuse to sign until the ledger is two blocks past a quorum's tip | It never ends when the ledger needs this member: after all twelve restart, or with three others down. It would also apply to every restart, since an old disk looks like any other. |
| Refuse a height unless enough peers say that they are below it | We got as far as the signer's code. CometBFT never retries a refused vote, so a late answer loses the round for good; and blocking in the signer holds the lock that processing a commit needs. |
| **Ask peers for this member's own last vote** | Chosen. |

A vote is signed, so a peer can leave it out but cannot invent it. The signer refuses everything up to the latest vote
that any peer shows, and keeps to a block that it finds it had precommitted. It then votes at the very next step, so it
holds nothing up. On an intact disk the answers change nothing.

What is left: a vote that reached only peers who do not answer, or who have restarted too, is forgotten for good. The
member then counts as one of the f for that one height.

## Snapshots

CometBFT's state sync needs its RPC server and a light client, and takes the order of proposers, which no header covers,
on one peer's word. We had certificates and a state tree whose root does not depend on history, so a snapshot is just the
records, in parts that each carry a Merkle proof. A liar cannot add one byte, and the root shows that none is missing.
Consensus's own state comes from f+1 peers that agree byte for byte. The checkpoint first came with a certificate, and now
comes from those peers too: see [bugs.md](2027-01-04-bugs.md#from-a-hostile-reading-of-handovers-and-training).

Three things that we had not expected:

- **The record could vanish.** If every member is restored in turn, nobody has the early blocks, and no audit can run.
  So members archive blocks themselves, without votes, and a restored one fetches them in the background. That also lets
  consensus forget all but its last 500.
- **CometBFT's evidence stops a restored member,** because it is checked against a block from before the snapshot.
  Blocks now carry none.
- **A paused member can stay behind for ever.** Consensus passes on old blocks one at a time, at about two round trips
  each. So a member fetches them itself ([slow-members.md](2027-01-04-slow-members.md)), and one that is 128 blocks behind and not
  closing the gap starts again from a snapshot, inside the same process.

## Blobs

The blobs grow with the ledger's age whatever we do, so at first a member did not wait for them. But its old vouches still
count on the ledger, and an operator who saw it voting would go on to empty the next disk.

| option | why not |
| --- | --- |
| Wait for every blob | It takes longer every day. |
| Wait at every start, for whatever is missing | A member that was down for seconds in a rush would hold its vote back when it is most needed. |
| Stay out of consensus meanwhile | It learns from the ledger which blobs there are, and would fall behind again as it fetched. |
| **Follow the ledger, and withhold the votes until the open and the last 5,000 tallies are back** | Chosen, for a disk that proves old or empty. |

A disk proves so if a peer recalls a vote that it lacks, if it has no block and the ledger has, or if it needs a snapshot from over
ten minutes later. A file records that until the work is done, since the next start could not tell. An ordinary restart waits for
no blob. An old disk passes for an intact one only if no peer recalls the member's votes and it is not far behind.

Thirty-two tallies are fetched at once, each blob from a peer drawn at random, and from the next after 0.3 s. What could have stopped the ledger:

- **CometBFT asks for a vote once.** The signer keeps the last two that it withheld and casts them afterwards, through its usual checks.
- **All may be rebuilding.** So it waits for no new block, and members give each other blobs before they answer anyone else.
- **Nobody may give a blob.** A pass ends after 10 s in which no tally was completed. If a quorum then answers and another pass gains
  nothing, the member says so and goes on. A silent peer can so cost it 20 s. There are four passes at most.

The older blobs come in the background, newest first, or at once if a request needs them. The same pass runs at each start and every
six hours, and is what notices a damaged one. When it has found all, and the early blocks are back, the member says that it is whole.

We have run this with dozens of tallies, and not with 5,000. A set of shares is checked against the sum, so a rebuild checks every
report again, and costs about what checking them cost the first time.

## False shares that differ

A lie goes on record when f+1 members name the same evidence, and a liar can send each a different false share. For reports,
members fetch each other's evidence while the tally collects. For shares there was no time: the tally is published a block later.
Putting the share itself on the ledger would not do, since the rules cannot check it without the sum. So an accusation over a share
now outlives the tally, and the agenda lists it as a dispute for two minutes. Each member checks it once, and one member may have four open
with another, which bounds the sums that liars can ask for. Our first version let disputes lapse in every block. The fuzz test refused
that, since an idle ledger would have stopped with a timer running. Shares that come after t good ones are now checked too.
