# The benchmark's driver: what it counts, and whether it can fail

The choices behind `internal/lab/bench`. Figures are from single runs on a shared 32-core machine that was heavily loaded.

## One client, or one for each team

A client can be shared by any number of teams, and that would be the cheapest thing to drive. But it keeps its
connections and the checkpoints that it has checked, so 300 teams would pay once for what each pays for in real life, and
the wait would be flattered. Each team has its own, cold when the clock starts. This was decided on principle; the shared
form was not measured.

Reads go the other way. A client keeps every row of a leaderboard, so 300 readers of 5,000 scores would hold 1.5 million
rows in one process. Reads take turns among 16 clients.

## The sandboxes' CPU and memory

Most of a hospital's work happens in children that live for one model. Their CPU time is exact without sampling: the
kernel adds a reaped child's time to its parent's, and the meter adds that of the children alive at each end of the run.
Their memory has no such counter in `/proc`, so it is sampled every 100 ms and reported apart, as a lower bound. Adding it
to the hospital's would count the shared records and program twice. The sampler keeps to one thread, whose time is taken
out of the clients' figure.

## Can `wrong` be anything but 0?

The code that counts in the clear had never met the sandbox's counts before the first run of `smoke.json`. We expected a
difference at the edge of a bin or in a tie. There was none in 39 scores, nor in 77 more with seeds 2 and 3. That is also
what a comparison that compares nothing would say, so a test runs real nodes on two challenges, and changes one label among
the 500 records of one challenge on a hospital's disk before it enrols. Every proof and receipt still holds, since the
hospital is true to the records that it has. The run ends with that challenge's score wrong ("21, and 20 in the clear") and
the other's three right. A second test spoils a good history in 23 ways, and requires each to be found as the right kind.

## What the first runs showed

- The test on real nodes found a data race in the client. Connect's `Error.Meta` makes its map on first use, so two
  goroutines that only read one error's retry hint were writing to it. The hint is now read before the error is passed on.
- `smoke.json` with its own seed has no arrival over quota: its busiest team reaches 20 too late. Seeds 2, 4, 5 and 6 have some.
- A report on about 2,000 records cost a hospital 88 to 137 ms of CPU, where the model takes about 3 ms in the clear. Merely starting
  the 80 MB binary, as each sandbox does, took 24 ms of CPU (20 runs of `--help` with `GOMAXPROCS=1`).
