# H3: a run in one challenge had a healthy hospital left out of another

**Status:** fixed

**Found by:** an independent check of clients' histories.

## How it showed
A linear model waited 63 s behind another challenge's run of three minutes, and was scored over five of ten hospitals.

## Cause
From a quarter of its own stall time on, a long run yielded to nothing. And long runs of all panels went one at a time.

## Fix
Such a run, or proof, still yields to other panels' work, and keeps half of the time. A turn for each panel's long runs was tried too, and [undone](F273-two-long-runs-drop-a-hospital.md).

## What remains
A long or a large run still waits for another panel's, which is [F272](F272-a-large-run-drops-a-hospital-elsewhere.md). By reading, so does a heavy model whose memory another panel's long run holds.
Long proofs wait for each other too, but every lease gets their grace.

## Cost
On a hospital that another challenge keeps busy, the rest of a long run takes up to twice as long.

## Tests
`schedule.TestAnUrgentRunYieldsOnlyToOtherPanelsAndKeepsHalfTheTime`.
