# The benchmark's plan, records, models and counts in the clear

A benchmark that says `wrong 0` is worth only as much as its inputs and its second opinion. These are the choices
behind `internal/lab/draw`, `workload`, `synth` and `clear`. All figures are from single runs on a shared 32-core
machine.

## The same run on every machine

On several machines, a hospital makes its records on one and the comparison in the clear makes them again on another. One
differing bit could move a record across a threshold and show as a wrong score. Go allows two such differences: `math.Exp`,
`Log` and `Pow` depend on the processor, and the compiler may fuse `x*y+z`. So:

- Poisson arrivals with a fixed count are sorted uniform times, drawn as integers. No logarithm is needed.
- Zipf weights come from products and square roots, and noise is the sum of four uniform numbers.
- Every product that is then added is converted first, which forbids fusing.

Two tests freeze digests of the output. They pass under `GOAMD64=v3` too, and the arm64 assembly of the three packages
that draw holds no fused instruction. Nothing has been run on an arm64 machine.

## Arrivals that race

`burst.json` sends everything at once, so a team's 21st arrival can overtake one of its first 20, and the system would be
right to refuse the other. We could have judged only each team's totals, but then no single arrival has a known outcome.
Instead an over-quota arrival lists the 20 that must be saved before it is sent. It has no wait, so holding it back hides
no delay. The price is that the benchmark does not test the race for the last place in a quota; that needs a test of its
own.

## Models

Networks are trained once for each shape and fine-tuned for each arrival. Forests are grown afresh, which turned out
cheap enough that a pool of trees was not needed. The 5,000 files of `rush.json` are all different, come to 486 MiB, and
took 12 s with eight workers; the 4 million records took 1.9 s on one core. Over the first 120 arrivals, on 2 million
records:

| kind | accuracy, 10 classes | accuracy, 2 classes | file, 10 classes | CPU in the clear, 10 and 2 classes |
| --- | --- | --- | --- | --- |
| linear | 0.32 to 0.34 | 0.75 to 0.77 | 1.6 KB | 0.15 s, 0.13 s |
| network, 64 hidden | 0.51 to 0.54 | 0.87 to 0.88 | 11 KB | 0.29 s, 0.29 s |
| 100 trees of depth 6 | 0.37 to 0.38 | 0.81 to 0.82 | 677 KB | 17.3 s, 11.1 s |

So trees are about a sixth of the arrivals and nearly all of the inference. The forests are bagged and complete, with a
weight for every class in every leaf. A boosted model of 100 trees has one weight in a leaf and would be lighter; we did
not build one. 600 trees over 27 classes make 9.5 MB, which is over a challenge's default limit of 8 MiB.

Two first attempts failed:

- Nudging a random leaf that records reach gave a repeat with exactly its original's confusion matrix on 20,000 records.
  A score copied from the original would have passed as right. The nudge now lowers the strongest weight in the closest
  of 200 votes. After that, 984 models on the 20,000 records of `smoke.json` gave 984 different scores.
- With 784 features and 100 classes, a linear model scored 1.3%, where guessing gives 1%: the noise hid a signal of
  fixed length. The signal now grows with the fourth root of the number of features beyond 32, and the model scores 3.1%.

## What the CPU in the clear counts

It is the denominator of our overhead, so anything added to it flatters us. It is the thread's CPU time for creating one
session and running every batch. Hospitals create a session each, but repeating that work is a cost of our design, so
the clear side pays for it once. Making the model and counting are left out.
