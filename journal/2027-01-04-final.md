# Closing a challenge, and sealing its final

## A close on a ledger that has no clock

**Problem.** The ledger makes no blocks while it is quiet, and a block carries the time at which the one before it was
decided. So at a quiet close nothing happens, and the first block afterwards says that the challenge is still open.

**Options for noticing the close.** Empty blocks for as long as some challenge has a closing time would mean months of
them. Closing only when something is next sent would leave the final waiting for a latecomer. We chose a *tick*: a member
whose clock has passed an appointment sends an entry that only changes the state, which brings one more block with a fresh
time. The tick carries no time, so a liar's tick cannot close anything early.

**Options for a submission in flight.** It could count if f+1 members held it before the close. That is kinder in a rush,
but a quorum must still vouch after the close, so there would be a second deadline, and a team's "latest" could change
once the final was due. We chose the rule that is already a promise: it counts if it is *saved* before the close. The quota
allowed a block's time to lag its vouchers' clocks by 2 s. For the close there is no such slack (`times.txt`).

A choice for the final has no vouchers, so it can slip into that one stale block. At first we left that, since the final has not begun.
But after an outage the block can be hours late. Vouchers would have made a choice a second kind of offer. Instead the next block, whose
time is that at which the choice was decided, takes it or drops it (`final-frozen.txt`). The client waits for that block.

## When a final's records are frozen

A hospital could enrol for the final until its seal, by when it had run every finalist, and so choose records or labels to suit one.

| option | what goes wrong |
| --- | --- |
| no seat after the close | it sees each model when that is submitted |
| no seat after the opening | a latecomer is shut out though it has seen nothing, and a final that loses hospitals can never get K again |
| latecomers K at a time | that guards against subtraction, of which a final has none, and not against this |
| no seat for one that has been able to fetch a model | it may have been shown one |

We chose the last. So a node enrols for the final first, and holds its test set back until that has worked.

## What a team sends if it does not choose

Its best public score is the usual default. Here scores over different cohorts have no best, some are pending at the close,
and the rules use no floating point. So it is the latest submission.

## One cohort

A final is sealed once, so there is nothing to subtract, and it needs no cells. With cells, one absent hospital among seven
would leave no cohort at all, since neither part of a split could have K. Without them it costs only itself (`final.txt`).
The 75% limit still holds, or absences could be staged to leave one large hospital nearly alone.

Ten seconds of silence is right for a score that can be sent again. For a final it would drop a hospital that is restarting,
for good. So a final has one timer of its own, ten minutes by default, for the silent and the busy alike.

**A finalist that hospitals cannot finish.** Admission bounds a model's cost, but trouble with the machine is retried for
ever, and "reported on every finalist" would then be nobody.

| option | what goes wrong |
| --- | --- |
| wait | one team stalls the final for good |
| give it the default class | the machine's trouble becomes a count, against rule 7 |
| throw it out | hospitals can disqualify a team by holding back reports, and so can an outage |
| set it aside, and seal it later over the same cohort | its place in the ranking is open until then |

We chose the last. Only hospitals that still give signs of life count against a finalist, so an outage sets nothing aside.

**Checks.** 3,000 fresh simulated schedules with a close and a final, half of them with changes of members and revocations,
kept every promise. The test on real processes found one bug: a hospital's own audit of a finalist opened its public test set.
A final of 300 linear models, on 4 members and 8 hospitals of 500 records with no proof of inference, was published 9 s after
the close on a shared 32-core machine.

## Sample data

A blob would need vouching, fetching and restoring of its own. A sample is public, at most 4 MiB and written once, so it goes
into the state in parts of 128 KiB, each of whose hashes the members approved. Snapshots and state proofs then carry it for free.
