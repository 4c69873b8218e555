# Noticing a fork

2027-01-04

## The problem

When a quorum of members was restored from backups, 25 scores that had been shown vanished. Clients, hospitals and `audit` all accepted
the new history as soon as it had grown past the height that they remembered. No ledger survives that, but it must not pass unnoticed.
For a hospital it is also a matter of privacy: the new history has forgotten cohorts that were decrypted and budget that was spent.

## Options

Each party now remembers the hash chain as well as the height. The question is how it learns that a newer checkpoint extends that one.

| option | cost | why not |
| --- | --- | --- |
| Fetch the blocks in between | 32 bytes a block at best, and a busy day has some 500,000 blocks | Too much for a team that returns after a week. |
| Keep past hashes in the state | one more record for each block | A block that changes the state causes another block, so an idle ledger would never rest. Snapshots would grow with age. |
| Make the history a Merkle log, with consistency proofs as in RFC 6962 | a new format for checkpoints, snapshots and the archive | It is the only one that trusts no member, and the right next step. It was not built. |
| Ask a quorum for the hash at the remembered height | nine calls for each command | Long-running clients would have to poll, and could act between polls. |
| **Send the remembered checkpoint with every call, and let the member compare** | one header, and one local read | Chosen. |

None of the first four was built; their costs are arithmetic.

The header is added by the link and checked in front of the handlers, so a new kind of call is covered without anyone remembering to do so.
The refusal is believed from f+1 members, like any other. A member that is behind the caller waits for the block. If it does not come, the member
takes a read index: once a quorum confirms that it is current, a caller that has seen more has seen another history. So the fork is reported at once,
and not only when the new history has overtaken the old.

## What is left

- A member that lies at the time of the disaster can skip the comparison, and hide the fork from a party that asks it first.
- A member that has just restored a snapshot cannot compare heights before it, until it has fetched the early blocks.
- A hospital writes what it has seen every 5 s. One that loses its disk in the same disaster remembers nothing.
