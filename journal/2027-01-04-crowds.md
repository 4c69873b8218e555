# Crowds of callers, and answers that are never read

## The problem

A member shared its memory among callers by one rule: when the pool is full, whoever holds the most gives way ([floods.md](2027-01-04-floods.md)).
That fails when callers cost nothing to make. With 120 made-up teams, each holding an unsent request of 1.9 MB, a peer's gossip was the
largest holder, so it gave way and nothing was saved. And an answer was charged by a guess of its size, so a hospital that asked for a
7 MB model 300 times, and read nothing, held gigabytes.

## What we tried

| option | why not, or why |
| --- | --- |
| A cap for each team | It needs a number, and 120 teams become 1,200. |
| A deadline on bodies, alone | The attacker sends its request again. It stays, as the way to end a caller that has stalled: 5 s, and then 16 kB a second. |
| Charging for a body as it arrives, alone | An unsent request is then nearly free for the member, but the attacker can send all but the last byte. It stays too. |
| **A pool for each class, and groups within it** | Members, hospitals, teams and strangers cannot take each other's room. Teams are grouped by challenge, which takes f+1 members to make, and addresses by network. Turns on the cores and connections go by the same groups. |

The first three were rejected on paper, and not run alone.

Groups do not help a stranger against a crowd in as many networks, where every attacker holds less than the honest caller needs. So a caller that holds
nothing may evict the oldest claim that has lasted over a second. Honest requests are short, and an attacker must then keep sending.

An organiser could invite an honest team into its own flooded challenge. So a team in several counts under the least busy.

## Answers

Receipts, pages of reports and models are now copied from the disk in pieces of 32 kB, as the caller reads them. A streaming call would have been the
standard way, and would have changed every client. In Connect's own protocol an answer is just the message's encoding, so the member writes
that by hand, and no client changed. A gRPC caller still gets a message built in memory, and is charged for it. Each blob is read twice, since
damage must be found, and repaired, before the first byte leaves.

Every other answer is charged by its real size until it has been read. Reading the HTTP/2 server's code showed three more ways to hold memory that no
pool saw: the last bytes of an answer, which are sent after the handler has returned; a frame buffer of up to 1 MiB for each connection; and a
handshake of up to 256 kB. Each is now bounded or counted.

## Figures

Four members and five hospitals, with the attacker, on four cores of a busy machine. The wait is the median of nine scores in a row, each through a new client.
One run each. "None" means that no score came before the test gave up, 70 s after its start.

| attack | before: wait | now: wait, without and with the attack | now: a member's peak |
| --- | --- | --- | --- |
| 120 teams, unsent | none | 695, 715 ms | 141 MiB |
| 120 teams, all but the last byte | none | 514, 711 ms | 428 MiB |
| 300 addresses, unsent | none | 638, 536 ms | 156 MiB |
| 300 addresses, 200 of 450 kB sent | none | 487, 655 ms | 252 MiB |
| 5,100 answers never read | 480, 711 ms, at **2,308 MiB** | 650, 549 ms | 481 MiB |
| 8,800 connections, each with an unfinished frame | not run | 491, 488 ms | 664 MiB |

A second run of the first five, on later code, had waits within 5% of those without an attack, and a peak of 494 MiB.
The last was run once by hand. It is the nearest to 1 GiB, and we have not run it together with the others. The attackers rest for 1 to 3 s between tries,
since they share the members' cores. A flood of sheer bandwidth or of handshakes, from many networks, needs a defence in front of the member.

| a receipt, with the caller's side, on one busy core | streamed | built in memory |
| --- | --- | --- |
| 3 MB | 21 ms, 2.2 MB allocated | 24 ms, 8.2 MB |
| 16 MB, over 900 hospitals | 98 ms, 13 MB | 109 ms, 61 MB |

These have no proofs of inference. With them, the feature commitments are in the state proof, which is still built in memory, and charged.

## The late receipts

With 100 members, 11 of 300 receipts missed the history checker's minute, and [width.md](2027-01-04-width.md) pointed at the member, which built each in memory.
**That guess was wrong.** By the table above, a member needed about 0.3 s for its three receipts.

The time went to the product's verifier. One receipt over 900 hospitals costs 0.9 s of a core, nearly all for the reports' proofs. For 300 that is 35 s of the
checker's eight cores, before it has decrypted, parsed and hashed 5 GB, while each download has 10 s and competes for the same cores.

Those 300 receipts were for about 20 scores. Each member's receipt for a score has the same reports, under its own checkpoint. So a verifier now remembers the sum of
reports that it has checked, by a digest of every ledger record that the receipt rests on, and of the model's file. A second receipt's reports must
still have the hashes that the seal names, and every other step runs again. Checking one score as given 100 times, at once, on four cores:

| | before | now |
| --- | --- | --- |
| 4 members' key and shares | 23.3 s | 1.1 s |
| 100 members' | not run | 3.2 s |

The checker and its limits are unchanged. The tests of false receipts now also run on a verifier that has just seen the true one.
This is the likely cause and not a proved one: the failed run did not record why each call failed, and `wide-consortium.json` has not been run again.
