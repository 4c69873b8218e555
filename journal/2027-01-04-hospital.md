# The hospital

The choices behind `internal/hospital`. Figures are from single runs of real processes on a shared 32-core machine, which
was often very busy with other work. The memory figures mean more than the times.

## What to work on is a state, not a series of events

The hospital keeps the newest proved copy of its own record, and starts or stops jobs until they match what that says it
owes. A missed message, a restart and an empty disk are then the same case. It listens to up to four members, and drops
unread any state proof that is not the newest: an owed tally that such a state proof carries came with the newest too.

The first version expected each state proof to carry the challenge, the key and the enrolment. That would also send the whole
panel to every hospital with every tally, so members send only the record and new tallies, and the hospital reads the rest
once. It must read it after the challenge has opened: until then another process can revise the enrolment, and a report
on the old one would go on record as a lie. The price is one read before the first report on each challenge.

## The order of work

A score waits for its slowest hospital, so all hospitals should work in much the same order. Each job has a due time: when
the ledger saved it, set back by a second for each job that its team already has here, and by twice its shortest running
time. The total is capped at a third of the stall time, so nothing that is ready is passed over by work newer than that.
A job's due time is fixed when it arrives. Working it out afresh from the queue fails on paper: each time one of a busy
team's jobs ends, its next moves to the front. We have not compared this order with plain first-come order on a cluster.

The plan was to cut a heavy run into slices, so that light models could go between them. The sandbox instead runs a whole
set in one child, on several threads, and that cannot be interrupted. So a run that will take over a second leaves an
eighth of the cores, and at least one, for others. A hospital with a single core still makes a light model wait for a run
that is under way.

## Memory

With 400 tallies owed at once, a hospital of about 50,000 records in each of two challenges peaked at 173 MiB, of which 53
were pages of files, such as the program. We had assumed that a model waiting for a core costs about its file's size. An admitted forest
of 677 KB held 2.9 MB, since it was kept parsed, and forests are what the queue fills with, because they are set back. There
were also up to 32 runs at once, each with its predictions. Admitted models are now kept encoded, there is room for three
of the largest models and not four, and there are at most eight runs.

| five hospitals of 50,000 records, about 390 submissions at once | peak of three hospitals, MiB |
| --- | --- |
| the models of `burst.json` | 131, 143, 139 |
| forests only | 150, 161, 156 |

The second row misses the target of 150. These count the hospital's own process, not its children. [What a report costs](2027-01-04-report-cost.md)
returns to that miss. Afterwards an idle
hospital used 0.24% to 0.45% of a core, with four members.

The 173 came from `burst.json` itself, which did not finish in 200 s. Each of 40 hospitals took all 32 cores for its own,
and the load average passed 1,600. By then 39 had made all 384 reports and the largest had made 327. Hospitals that share
a machine should each be given `cores`.

## Enrolling against a liar

Rule 6 has the hospital refuse records that overlap any that it has enrolled, and it learns what it has enrolled from the
ledger. A lying member can prove an old state, from before an enrolment, to a hospital that has just started. So before it
enrols, the hospital takes the greatest height that f+1 members show. A member could also hold a signed enrolment back, and
post it once an overlapping one is in. So enrolled sets are compared at every start too, and the later one is refused. That
last check sees only the sets that the operator still lists.

## Faults seen on a cluster

Four members and ten hospitals, with silence set to 3 s and stall to 9 s. An undisturbed score took 0.4 to 0.5 s. All 18
scores equalled the counts in the clear.

| one hospital | first score | next score | first score after it was put right |
| --- | --- | --- | --- |
| killed, and started on an empty disk | 3.3 s | 0.4 s | 0.5 s, ten hospitals |
| its deliveries blocked | 9.4 s | 0.4 s | 0.5 s, ten hospitals |
| one label changed in one challenge | 9.4 s | not tried | 0.5 s, ten hospitals |

In the second row the late report brought the hospital back before any new tally came. In the third, the hospital goes on
saying that it is working, for the sake of its other challenge, so the ledger waits for the stall time, once. Staying
silent would be worse: it would speak again as soon as it owed nothing, and every score would wait out the silence.

## What an audit keeps

For each report, one line is synced before the report leaves: its hash, the seed of its ciphertexts' randomness, and its
counts. The seed could have been derived from the identity key, which would need no disk, but then the key alone would
confirm any guess at a past result. The counts are not needed to pass an audit. They tell a report that differs from
today's run from a note that is damaged. An audit of 2,817 records took about 0.1 s. If the file is lost, the reports in it
can no longer be audited.
