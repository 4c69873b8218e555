# Four independent attacks on real nodes

This is the second part of [pass 4](2027-01-05-pass-4.md). Four independent tests each took one part of cd8da1a: the core, the clients and readers of files, the operator's tools, and the hospital's node with training.
Each had the requirements, the promises and the known bugs, and ran the unchanged programs as separate processes. A find had to repeat, and to go away without its trigger. Each batch of fixes was then attacked independently.

**All four found bugs, in under an hour, and mostly by plain use.** With what the attacks on their fixes found, that is 54, of which 50 are fixed. The outside check had held on the same code. So we expect that there are more.

## What was found

| | fixed | open |
| --- | --- | --- |
| lost evidence | L230, a member that called itself whole after its archive was replaced, so that a rolling replacement lost receipts for good; L231, L232, L260, L261, X194, X200 | |
| wrong answers | W511, Spark's durations, with a C-index of 0.672 for 0.703; W530, codes that Python merged; W512, an audit that failed an honest ledger; W510, W513, W533 to W535, W537, W540, S213 | |
| a hospital's consent | P261, P262 to P265, P271 to P275, P280, S221, S222, S196 | S197, S220 |
| patients enrolled twice | P260, P270 | |
| scores that waited, or stayed ranked apart | S195, S210, S212, S214, S215 | S198, S211 |
| hangs, crashes and small things | S200, S201, R260, R280, W531, W532, W536, X190 to X193 | |

R260, W536, X194 and X200 were mended in words only: a step in the guide, and errors that are now true.

Many first fixes were partial. Those of P260, P270, S201, W512, W513, P261, P263 and P272 each missed a case, and those of S195, S212, S213, W512 and P272 brought one. All of those were mended, but for S220.

The last remedies for wrong figures were tried too. They narrowed W402, W461, W462 and W481, and ended none. One for W480 and W490 was undone, since it failed the outside check. **W481's brought a smaller miss of its own,** where the sample has a feature in coarser steps than hospitals do. It was kept, since the old one was worse.

## The promises

The test of the core held its record against all 158 promises: 11 were broken, 39 held, 58 held in the part that was tried, and 50 were not reached.
L220 broke nine (B2, B3, B8, B10, B11, D1, D18, D52 and D79), and lost four confirmed submissions. P142 broke D13, and S210 D10. The other three tests broke D4, D5, D17, D21, D43, D51, D60, D62, D69, D71 and D76, among others.

## What held

- All 85 scenarios of the outside check, with the seed 902117, and consortiums of 5, 6 and 19 members under faults. A final of 300 teams, and twelve minutes with no quorum across a close.
- 218 replacements, resharings and changes to challenges, each with a kill, an emptied or restored folder, a pause or a full disk. All 666 saved submissions kept their receipts.
- 598 calls of `submit`, with clients killed and members paused. None was lost or counted twice.
- About 1,000 random Parquet files from four writers, and 600 images, were read rightly or refused.

On links of 10 Mbit/s everything was scored, but a model of 15 MB took up to 69 s to be saved.

## What the fixes cost

None was timed. Each bug's file has the rest.

- The ledger's rules changed (S210, S212 to S215), and its state has five more fields. The golden ledger still replays.
- A running hospital waits up to 3 s for a fresh file. One that requires approval reads every tally before its first report, which took 1.6 s for 1,017.
- A member lists its archive every 5 s, and is not whole if that takes over 3 s. `submit` makes one more synced write.
- An audit whose members sit on a call ends with no verdict.
- A few more models are stopped, such as 12 of 2,436 on real tables for rounding.

## Runs

| run | commit | result |
| --- | --- | --- |
| `make test`, beside work on every core | cd8da1a and 623dccc | passed, in 33 and 28 minutes |
| `make test`, on two cores | cd8da1a | passed, in 117 minutes |
| the end-to-end tests alone, on busy cores | from 4a35a94 on | passed 9 times of 9 |
| `make test`, on busy cores | 6c5763e | **failed** in `TestGuides`: [C60](bugs/C60-a-guides-node-died-with-a-thread.md), a fault of the test, which is not among the 54 |

[The outside check](2027-01-05-outside-check.md) has its own table. No workload was run in this part, nor `make test-timed` or the whole of `make test-planted`.

## Leads that were not run

- An upgrade between two builds, and approvals that lapse after a week.
- Delay and loss on links, slow disks, and full disks or power cuts at hospitals.
- A hospital's settings that are made invalid keep the old consent, with only an error in the log. A read of records that hangs may delay a stop.
- A delayed `final choose` that overrides a later one, and a repeated training job under a team's new key.
- `up`, interrupted while it set up, once came back without its sample models.
