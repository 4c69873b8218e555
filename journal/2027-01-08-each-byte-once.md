# Each byte about once

## The problem

Each download judged its member by its own rate, so downloads that shared a line all asked more members. Members also pushed each model to eleven peers,
dropped the push after 10 s, and fetched the same model as soon as its offer was on the ledger. In the outside check at `872f3742`, a hospital on 10 Mbit/s
took in 179 MB for 32, and eight scores lacked half of the hospitals. Members on 100 Mbit/s took in 4.9 to 5.9 times what they needed.

## Options

| option | outcome |
| --- | --- |
| a longer delay before asking another member | a minute gave 33 MB for 32, but a paused member would cost that minute |
| pieces of 256 KiB in the window that rebuilds use | not built. A sole holder that drips would pin the window, and a free line would pay round trips for its slow start |
| a second connection for models | not built. It costs a handshake, and doubles the links that members keep. `TCP_NOTSENT_LOWAT` leaves 64 KiB before a short answer; its own gain was not measured |
| **one stream at a time, resumed at an offset, and judged by the whole line** | chosen |

A node does not know its line's rate. It takes the line for wide until f + 1 members have been measured, since one of those is honest. After that a member drips
if it sends under a quarter of a pull's share of the best rate seen. Turning to another costs only what is in flight.

Only the whole model has a hash. So a liar that sends a false start and then drips spoils one copy, after which that pull no longer resumes.
A hash for each piece would have to be in the submission, which version 1 has fixed.

A member now shares one download among all that want the model: a relay, the ledger's offer, a hospital's request and the repair. Each adds the holders that it knows of.

## Results

In a simulation of eight models of 4 MB on 10 Mbit/s, where 256 KiB still come after each hang-up:

| twelve members | bytes | time, over the line's own |
| --- | --- | --- |
| no fault | 1.03 | 1.03 |
| three stop after 1 MiB | 1.03 | 1.03 |
| three drip 20 KiB a second | 1.07 | 1.06 |
| one alone, whose connection breaks after each MiB | 1.00 | 1.22 |

With real processes, `busy-downlink`, `busy-members`, `team-on-dsl` and `narrow-rebuild` each held in one run, with seed 5002. The first three allow 1.3 times the bytes.

A team on 1 Mbit/s behind a router with a second's queue had still sent 2.2 copies, apparently since one lost packet stops the member's window updates for over a second.
An upload may now stand still for twice as long as it has run, up to 6 s.

Receipts had the same flaw, which no scenario showed, since they narrow only a team's uplink much. A receipt that takes a line 2 s crossed it 3.1 times, or 4.3 if the team
was waiting for the score. A download whose bytes are coming now asks nobody else for 3 s, and then for twice as long each time. That gives 1.04 to 1.11 in three runs.
The price is that a near member that drips holds a receipt back for 3 s and not 1, and can do so twice.

## What is left

A receipt does not resume. One that takes over 3 s, as 2 MB do under 5 Mbit/s, is still asked of a second member.
A team's upload does not resume: after a broken connection it begins again, unless the next member has pulled the model.
The member that takes a submission still sends its model eleven times, unless a peer's pull turns to another that has it.
