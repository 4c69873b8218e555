# Tests on real processes

## The problem

Each part had its own tests, but the promises are about the whole. Several of them say that something
does not happen, and a test of that kind passes just as well when it is looking in the wrong place.

## Choices

- **Exact expectations.** The test models are linear, with whole-number features and weights in 256ths.
  Floating point is then exact, so the matrix and all 128 histogram counts are compared for equality
  with a few lines of arithmetic that share no code with a hospital.
- **"No share is released."** Shares go from member to member and are never on the ledger, and one
  that is sent need not be stored. Reading the blocks and the disks is therefore not enough. The test
  also kills a member and listens at its address with its key. It then lets the fifth hospital return,
  and requires all three ways of looking to find shares.
- **"Costs one wait."** A stopwatch would fail on a busy machine. The test reads the ledger's own
  timers for the absent hospital, which must not move during later scores.
- **One member at a time.** The client hides a wrong member by asking another, so refusals and
  "not current" are checked on each member's API directly.
- **The binary is built without `-race`,** except for one consortium that scores 36 submissions and
  restarts a member. Every test reads every node's log for panics and races.

## What they found

- **A hospital could stay absent for good.** It learnt that a challenge had opened from the first tally
  that it owed, and sent signs of life only for open challenges. If it was paused through the whole of
  that first wait, the seal had released it before it looked again, so it never spoke. The test of an absent
  hospital hung in two runs, and passed in a third before any fix, so that pass meant nothing.
  A second test now ends the hospital's streams first. It hung without the fix and passes with it.
  The fix: a running timer on its duty also tells a hospital that it has been asked.
- **A data race in the client.** Reading a Connect error's headers creates them if there are none,
  and two goroutines read the same error.

## Can they fail?

We broke a copy of the system in four ways: cohorts chosen by K alone, a quota of 21, no check of a
hospital's seat before it gets a model, and no confirmation that a member is current.
The test for each of those promises failed.

## Cost

The 19 tests took 69 s, builds included, on a shared and very busy 32-core machine, and 241 s in a
fresh clone held to two of its cores, of which the race-built consortium took 140 s.
