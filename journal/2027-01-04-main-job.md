# The main job, and its target

## The problem

The platform does many things: it enrols hospitals, generates keys, keeps a ledger, trains models. Without one
job and one number to steer by, each part would be tuned for itself.

## The choice

**The main job:** a team submits a model, and gets a score with a receipt that its own client has checked in full.
The check is inside the job because a score that nobody checks is only the consortium's word.

**The number:** the wait of the slowest 1% in a deadline rush. `workloads/rush.json` sends a day's 5,000
submissions in 15 minutes, rising to 11.7 a second, to 12 members 80 ms apart and 40 hospitals with 2 million
records. The target is 5 s. A wait runs from when a submission was due to be sent, so a slow system cannot
improve its figure by slowing the arrivals.

A wait counts only beside three other figures: wrong 0, lost 0, and coverage. The cheapest way to a short wait is to
leave out the largest hospital, which holds 23% of the records and is always last.

## Options that we turned down

| number | why not |
| --- | --- |
| Scores an hour | The day's mean rate is 0.06 a second, which any design meets. Teams feel the last hour. It is our second number. |
| Proofs checked a second | It measures a part. One proof for a whole report, not one for each count, turned 40 million proofs a day into 200,000, and the part stopped being the limit. |
| The median wait | It hides what goes wrong in a rush: a dead proposer, a heavy model ahead in a queue, a straggling hospital. |

## What follows from it

At the peak each member receives 470 reports a second, about 9 MB. So blobs stay out of blocks
([vouching.md](2027-01-04-vouching.md)), and proofs are checked in batches beside consensus
([group-and-proof.md](2027-01-04-group-and-proof.md)). Every block on the path costs at least three one-way trips, so the
path has as few blocks as the rules allow: three ([checkpoints.md](2027-01-04-checkpoints.md)).
