# Faults that have no marked test yet

A review of `3cb015e8` listed most of these from the code, the documents and this journal, and the rest are what a fix has left. Each must be reproduced or refuted. Until then it has no marked test, and the older file of the same id may still say "fixed".

| id | what may go wrong | promises |
| --- | --- | --- |
| | **Privacy** | |
| P41 | What is left of it: rounding on an unusual processor may name a hospital, which takes two kinds of machine to try. The tests of padding and slots pass in a build without vector instructions, but the timed attack was not run there. | 100 |
| | **Waits** | |
| Q35 | Seen in one run of two: a light score took 2.2 s beside 10,000 images, against a target of 3 s and a promise of one more. `make test-large` holds it to the promise, but needs an idle machine, and has not measured it since. | 223 |
| F702 | Seen on five full cores: the saved workloads 3580541801, 3906401151 and 693371810 [miss their limits on waiting](2027-01-09-drawn-faults-on-version-3.md). They need a run on enough cores for 22 members. | 7, 20, 26 |
| H1 | Its script leaves a healthy hospital out in three runs of five, and in its control, on a processor where a run takes nearly the stall time. [It needs a run with more room](2027-01-10-the-last-check.md#the-known-bugs-scripts). | 14, 37 |
| | **Checks** | |
| K29, K33, K34, K35, S17 | A crash, stalls, honest hospitals on record and flaky tests, all without a known cause. | 7, 18, 22 |
| K25, K32, K39, K40 | Promises at 1,000 nodes, on slow disks, and others that nothing independent has tried. | 80, 309 |
| K38 | What is left of it: the outside check cannot see one starved submission before the end, a stall while a hospital has a fault, or a loss that lacks its rank under noise. | 7, 14, 61 |
