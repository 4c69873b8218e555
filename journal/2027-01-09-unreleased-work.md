# The work that followed version 2, and a suite that always ends

## The problem
Work after `3cb015e8` reached fbc14d93 and was never released. In its last run of `make test`, `test-race`, `test-heavy` and `test-e2e` failed, `test-python` never ended, and the run was stopped after 90 minutes with no test named.
Its own commits are lost, so the hashes that its journal entries cite lead nowhere. Their sum is in the history as one commit, "Keep the unreleased work that followed version 2".

## What became of it

| | |
| --- | --- |
| taken, behind version 3 of the rules | P1200, P1280, P1281. They added fields that version 2's programs refuse, so nothing names a generation before the switch |
| taken | P982, P1020, S1060, S1061, S1260, W1201, X962, X1100, X1120, X1121, X1240, and a race in how a local consortium claims ports |
| added to the open bugs | S1000, which is K31, S1220, S1320 and X1221 |
| taken too | its tests, its journal, and its scenarios of the outside check |
| left out, as speed work | compressed parts of models, and [the tree](2027-01-08-models-on-narrow-lines.md) in which members pass a model on |
| left out | its rewritten manual, whose figures are of that code, and an excuse in the outside check of promise 14 for a hospital that has committed twice |

## Why its run failed
This is not proved, since the logs are lost. A nearly full disk fits what is known.

- Its Python tests, which had hung, pass on a disk with room: 235 in 9 minutes, on four cores.
- With its temporary folder on a nearly full disk, the first of them fails, and every member logs that it takes no new submissions. A member keeps 8 GiB in reserve, and a client tries again until its time is up.
  So each test that submits a model then fails slowly, and a few hundred of those take hours.
- The two examples, which start consortia too, passed in the first minutes of that run, and every later stage that starts one failed. A run writes gigabytes of build cache, and a test that fails keeps its folder.

Its Go stages were not run again.

## What ends a run now
`tools/room.sh` refuses to start with under 25 GiB of disk or 16 GiB of memory. A Go package has 30 minutes, a Python test or example 10, and the whole run 44, all on 32 cores. Each stage lists its failing tests, and the free disk, as it ends.

A hang was planted in a Go test and in a Python test, with the limits cut to seconds. Each stage failed, named its test, and had that test's stack in its log.

Our wrong guess was to send SIGQUIT at the end of the whole run's time. `go test` then prints nothing at all. So each stage's limit for Go is cut to nine tenths of the time that is left.
