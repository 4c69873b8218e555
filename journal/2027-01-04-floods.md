# Floods

> **Superseded in part.** The limits were [made again for crowds](2027-01-04-crowds.md).

## The problem

A member's API is open to anyone, and the first version read up to 33 MB of a submission before it knew who had sent
it. One stranger with 1,024 streams could have asked for 33 GB. A team could also store any number of models, because
a model is stored before the ledger decides on its quota.

## Options

A fixed limit for each party was the first idea. It has no right value: the benchmark's clients, a hospital behind a
shared address and a single team at a deadline all need far more than an even share while nobody else wants it, and
a thousand hospitals at their limit together would still be too much.

So for what is *held* (connections, memory) one party alone may use everything, and under pressure the largest holder
gives way: its oldest claim is evicted, or its new one is refused with "try again in 1 s". For what is *computed*, callers
take turns on half of the cores. Neither has a number for each party. Only what is *never given back* (disk, room on
the ledger) has a rate, by the key that signed it.

A caller with a key that the ledger knows is charged by that key. Anyone else is charged by address, since keys are free.

## The bounds

| what | bound | beyond it |
| --- | --- | --- |
| connections | 8,192; 200 handshakes a second from one address | the largest holder's oldest is closed |
| requests under way | 384 MiB for known keys and 256 for strangers, claimed before a byte is read | the same |
| models stored for a team | 60, then one a minute | told when to try again |
| entries sent through a member | 50 a second for a key; 4 for a hospital | the same |
| bad or late reports | 4 a second for a hospital | the same |
| false reports on which a proof of inference is due | 8, then one in 5 s | the same |
| a peer's entries | 400 and 1 MiB a second | dropped; the peer repeats them |
| a block | 1,024 entries, 2 MiB | the rest wait |

## What is left

- A lying member can put junk on the ledger within its rate, and in the blocks that it proposes. That costs disk, and no
  answer.
- A model that loses a race for quota stays on disk.
- Strangers with many addresses share the public's half of the cores with the teams, one turn for each address.
- The consensus port turns strangers away only after a handshake. A firewall should keep it to the members.
