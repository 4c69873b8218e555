# Coming back on an old or empty disk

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
comes from those peers too: see [bugs.md](bugs.md#from-a-hostile-reading-of-handovers-and-training).

Three things that we had not expected:

- **The record could vanish.** If every member is restored in turn, nobody has the early blocks, and no audit can run.
  So members archive blocks themselves, without votes, and a restored one fetches them in the background. That also lets
  consensus forget all but its last 500.
- **CometBFT's evidence stops a restored member,** because it is checked against a block from before the snapshot.
  Blocks now carry none.
- **A paused member can stay behind for ever.** Consensus passes on old blocks one at a time, at about two round trips
  each. So a member fetches them itself ([slow-members.md](slow-members.md)), and one that is 128 blocks behind and not
  closing the gap starts again from a snapshot, inside the same process.

## Bodies

The bodies grow with the ledger's age whatever we do, so a member does not wait for them before it votes. It waits for
the ledger and its key share. It fetches any body that a request needs before it answers, and all the others in the
background, newest first. The same pass runs at each start and every six hours, and is what notices a damaged one.
