# Models that hog the hospitals

## The problem

Two admitted models ran over a hundred times their cost, and a run that timed out was tried again for ever at the head of the queue. One used
denormal numbers, which are now [flushed](2027-01-04-running-time.md). The other made its batches hold one record, while the cost shared a batch's work among 1,024:
6.5 ms a record at a cost of 50,626 ns. The cost now uses the real batch, and charges each batch for reading the weights. That added 5% to a small convolutional network.

Our wrong guess was that mending the cost would do. A model that keeps to its cost still takes seconds, and a run could not be interrupted. `make test-timed` sends
one team's 20 costliest models to five hospitals with 100,000 records and one core each, and times another team's light ones. The machine was busy with other work.

| an honest wait, s | median before the attack | median during it | longest during it |
| --- | --- | --- | --- |
| as it was, models at their cost (5 waits) | 0.71 | 5.09 | 41.2 |
| now, models at their cost (20 waits) | 0.77 | 0.82 | 1.35 |
| now, hospitals underrate them 150 times (20 waits) | 0.73 | 0.71 | 0.80 |

## In the hospital

| option | why not |
| --- | --- |
| Count an overrun as failure on every record | Processor time is not repeatable, so a bad day would become a count. |
| Cut a run into slices of records | One slice of a hostile model can be endless, and each would need a time slot of its own. |
| A lower priority in the kernel | The scheduler's cores would stay taken, and a slot's clock would no longer be fair. |
| **Stop and continue the child with signals** | Chosen. It works in loading too, and the slot's clock simply stands still. |

Long runs and overruns each go one at a time, and hold no model memory while they wait: sixteen models of 1 MB would fill that. They fetch their models again instead.
An overrun starts again with eight times the limit, and the least tried goes first, so an endless one keeps no other from its turn. A team that has overrun once
gets no more uninterruptible runs from that hospital.

## On the ledger

A claim of an overrun cannot be checked, and two demands pull against each other: it must use no split, and it must not hold a score for ever. On a panel
that is still one cell, both cannot hold. We considered three rules.

| rule | what goes wrong |
| --- | --- |
| After some time, treat the hospital as absent | Small hospitals finish first, so every hostile model splits off the large ones. |
| Never split | One liar holds any score on a panel of one cell. |
| **Leave out whole cells; split only if nothing else is left, fewer than K claimed, and ten stall times have passed** | Chosen. A liar can cost a score its whole cell, until it is revoked. |

The timer belongs to the hospital and not to the claim, or one that claimed everything would make every score wait. A new claim counts as progress: finding
twenty overruns takes longer than the stall time.

Revoking a team only puts its work last. A stolen key can revoke itself, so that must not end a submission. Setting aside is a motion of its own, whose reason
is one of three. Free text would have to match among f+1 members, and could name the hospital at which a probe was slow.
