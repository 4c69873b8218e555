# The scale of a real network

## The question for a machine of its own
The targets for `standing.json`, `network-250.json`, `wide-default.json` and an old ledger are waits on one idle machine of 32 cores.
Ours has a load of 100 to 400 from other work, so it gives counts and CPU times, and no waits. One borrowed machine of 32 cores answers: do the waits hold, and if not, which step takes the time?
