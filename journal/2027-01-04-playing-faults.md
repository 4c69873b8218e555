# Playing faults

## The problem

The benchmark had to cut, slow and corrupt real nodes without root, on one machine and on many, and leave no switch for
any of it in the nodes that we ship.

## One path for one machine and for many

The first sketch played faults from the driver's own process, with a second way for several machines. But relays in that
process would count in the clients' CPU time, and the way for several machines would have been the one that seldom ran.
So the driver starts a player even on one machine, and every smoke run uses the same exchange as a run on forty.

Players could have been told what to do. Instead each side only publishes a document that the other reads. A player that
lost power needs nothing sent again: it keeps the last notice on disk, and the file says the rest.

## Who is the proposer?

It changes with every block, some six times a second, so players that each asked their own member would disagree, and hit
two members or none. The driver decides, from the ledger's height and CometBFT's order of turns, and players read that.
A test compares the order with the proposers of real blocks. The victim is next in line when the driver asks; by the time
that the signal lands, that may be a block old.

## Cutting without root

| option | why not |
| --- | --- |
| Packet filters, or a network namespace for each node | They need root, or user namespaces, which many systems turn off. |
| Close the connections | The caller learns at once. A real cut is silent, and the one bug that we found needed silence. |
| One relay in front of each member | It cannot tell a node from a client, since the link is encrypted. It is kept for `slow`, which must reach clients too. |
| **A relay for each pair, beside the caller** | Chosen, for those pairs alone that a fault may hit. |

A relay still completes TCP's handshake during a cut, so the caller times out in TLS and not in `connect`.

## Lying

Interceptors around an honest node were enough for every lie but one. Two took a detour:

- A proposer has only the entries that it was sent, so it censors by dropping them as they arrive.
- Two *valid* reports need two proofs, and the wrapper has no records. It tells its own hospital that the first was
  refused, and gets a second. Later the test found that no member held two reports. We guessed that the first had won
  a race, and made both leave together, which changed nothing: links had stopped carrying a member's address, so the
  wrapper saw one member, and told no lie. That is why each test of a lie also checks that it was told.

A false deal is the exception. A member hands its own entries straight to its own proposals, so the honest deal could win
the race. The test posts the false one with the member's key, before that member starts.

A false proof differs from the true one in one bit of its last scalar. Random bytes would be refused by the parser, and
would never reach the batch check and the search for the culprit.

## What it found

Seeds 1 to 20 all passed, on a shared 32-core machine whose load ran from 40 to over 400. The first three full-size runs did not:
see [bugs.md](2027-01-04-bugs.md).
