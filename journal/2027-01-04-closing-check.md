# The history check, after tables, shared records, checkers and standby

2027-01-04. Since `ba3a578` a score can have several tables, challenges can share records, large models travel in pieces, and a busy member leaves work to others.
This entry has the check of all that under faults. It was made from the documents, and independently of that code. It follows [the last one](2027-01-04-history-check.md).

## A report that was acknowledged and dropped

Seed 25223875 broke promise 20, under a load of about 220. A hospital lied for 12 s, and a tally then waited for it until its stall time ran out, 76 s after the lie had ended.

The blocks showed that members had vouched for its first report unchecked, and that nobody had said a word about its second. A member kept one report for each seat, and
acknowledged any other without storing it. That was sound while every report was checked at once. Now the one that it kept could be false. The hospital had a quorum of acknowledgements,
heard too few refusals, and never made a third. Had the tally been unable to do without it, it would have waited for ever.

| option | why not, or why |
| --- | --- |
| bar the hospital again | a lie counts once for each tally, and a good second report would still be dropped |
| tell the hospital to wait until the first is checked | it works, but every such report pays a pause, and a liar's next proof gets no verdict |
| send every owed report again at each review | a slow ledger would bring more traffic, which is what overload must not do |
| **only a report that was checked in full keeps another out** | a second is checked at once, within the rate of false proofs. A seat still has at most two stored. |
| **and ask again about a report that some member has blamed** | with two of the five checkers faulty, a false first report gets three refusals, one too few. Asking at doubling intervals bounds what a liar can cause: ten copies in an hour. |

Each half has a test that fails without it: `AnUncheckedReportKeepsNoOtherOut` and `AReportThatWasAcknowledgedUncheckedIsRefusedInTheEnd`. The seed is kept.

## What the fault runs now cover

| gap | now |
| --- | --- |
| several tables | Every other seed gives each class a table of its own. That needs no new records or models, and it reaches the same code as several labels. The benchmark counts each table in ONNX Runtime, or in its own evaluator of integer models. |
| the same records | Every other seed has a later challenge. The checker takes all their seals together, by the hospitals' names. |
| large models | One seed in three has files of 9 MiB, and the checker's team tries to submit one by its hash alone. |
| a lie about inference alone | The cheating hospital also sent false row proofs, which every member checks, so it was on record whatever the checkers did. `favour` tells only the other lie. |
| each hospital's signs | `wrong` took them from the product's own code. It now follows the specification. |
| faults from outside | Promises 7 and 14 were skipped. They are now checked after such faults, and during them if the checker is given a list. |
| amendments, a withdrawal, the archive, an overrun, times and numbers | `make test-final` has a second test with all of them, under faults and load. |

**A check had gone blind.** The planted bug that gives the same counts the same noise was no longer caught. The checker compared the sizes of two scores' noise, which stayed the same under
one sign for the cohort, and do not under a sign for each hospital. Mirroring keeps a number odd or even, so it now compares parities too. Three other planted bugs quoted code that had moved, or no longer compiled.
A test in `make test` now finds stale quotes.
A new bug, by which false proofs of inference are only refused, first passed too: a liar that reforms commits a second time, and the checker took that record for the one that it wanted.

**Our own mistake.** Five of the first seeds with several tables failed: 3859658402, 1532653565, 1147650428, 1017353016 and 1582013114. Each had a nudged forest, whose scores add up to 1 on some records only.
[models.md](../docs/reference/models.md) says that the others go through a softmax, and that such a model is not proved. Our count in the clear and our promise 23 had both missed that. They now follow it, the comparison is still exact, and the seeds are kept.
A second reading accepted the first correction, and found the other too lax: it expected nothing of such a model. It now requires that there is no proof.

## Each change to a test since `ba3a578`

Of some 150 files, most only follow a rename. No scenario file has lost a line.

| change | as strict? |
| --- | --- |
| `up.txtar` looks for the folder in a process's command line, where it had asked whether the id exists | Yes. An earlier step shows that every live node has it there. |
| `TestDeliver` | Stricter. It now also fixes when a delivery returns. |
| `NoLieMovesAFigureBeyondItsLeeway` leaves times and numbers to a twin | **No.** The twin wanted a lie to use 5% of the leeway, against 15%, and passed for a figure with no leeway at all. It now wants 15%, of every figure. The least is 19%. |
| `AllKindsOfTargetTogetherUpToTheFinal` has a budget for 120 scores, where it had 12 | The test was wrong: no score may cost over a sixteenth of a budget, so that cohort had to wait, as the specification and `budget-final.txt` say. Promise 7 did not name that exception, and now does. See below. |
| That test and the other of a final move the members' clocks to the close | Yes. An early close is held against the moved time. |
| The coin's timing test | Stricter. It has the same attacks and threshold, one more attack, and a leaky hospital that must be found out. |
| The tests of excused members are gone | So is that rule. The ledger's tests now count checkers, across a change of members too, and still keep a liar barred. |
| A standby check gives way, but is not starved | That queue is gone. Two tests with a real member want it to step in, and a planted bug shows that the checker sees one that does not. |
| `AnEvaluatorThatDiffersIsNotUsed` went with the old evaluator | **No.** Nothing showed that the trial which replaced it could fail. `AProgramThatIsWrongInTheLastBitIsToldFromTheRuntime` does. |
| Only trees usually cost less | That estimate is gone. |
| A layout refuses too many classes or bins | Yes. Those cases are now in `target`'s test. |
| The test of random links limited a stall and the blocks, in place of the whole time | **No:** a few blocks could then take an hour. The limit of five minutes is back, beside the new ones. |
| CatBoost's own categories were refused | They are now converted, and must score as CatBoost predicts. |
| The study of bins | Stricter. A model with no sample has lost its wider tolerance. |
| `ASampleIsDrawnByOneCoin` allows a second record of the liar | Yes. It had raced the second score, on which the liar lies again. Each record's kind and tally are now checked. |
| The tests of checkers set a tally's place before the worker starts, and those of blobs wait for a late peer | Yes. No assertion changed. |
| `PlanIsFrozen` | The digest is the same. It leaves out a model's new field, which is 0 there. |

**Left as it is:** a challenge with noise for very few scores cannot do without a hospital. With under 16 scores, each has the most that one may cost, so any cohort under nine tenths of the panel waits, even with budget to spare.
With ten hospitals, one absence halves the cohort, and that holds up to about 30 scores. The score says why it waits, but its organiser is not warned beforehand.

## The runs

While the code was still changing, 157 fresh seeds ran once each, under a load of 30 to 300. The six above failed, and pass since their fixes.
A test on two busy cores found one more fault: after all its peers had restarted, a member on an old disk answered before it had the recent blobs (promise 25). That is fixed too.

The closing check was on `a53b94ba`. On one machine its parts ran side by side, on 32 cores under a load of 120 to 370. A first start was stopped after 21 s, before any result, since another timing was still under way.

- **`make test-faults`: all 16 kept seeds and 30 fresh ones passed,** each once. Of the fresh, 18 had proofs and noise in one challenge, 18 several tables, 14 shared records and 10 large models.
  They were 2043681220, 2143714902, 2900263195, 525524928, 4129442978, 3791196711, 1401614095, 2525707405, 1644259956, 3748771291, 471579195, 1427525580, 2159830697, 763984627, 3026465387, 1441808835, 3166849261, 631471415, 2974506428, 396046156, 4116667783, 1522731411, 2015382489, 2223660617, 3721997153, 3831456403, 1735491010, 4149103358, 3857134934, 3889297528.
- **`make test-final` passed** both its tests, on seed 55264409.
- **On 18 virtual machines it passed,** with 12 members, 20 hospitals and 130 arrivals in 130 s (seed 16099167). All three challenges had proofs on a sample and noise. One had four tables, two shared their records, and some models had 9 MiB.
  The checker had the list of faults, so it judged 7 and 14 too. All 125 sound models were scored, and 69 scores were scored again, with none wrong or lost and no promise broken. The p99 was 16.1 s.

  | seconds | fault |
  | --- | --- |
  | 3 to 16 | three members and four hospitals cut off |
  | 21 to 31 | what five members send to the other nodes is lost, one way |
  | 37 to 44 | those five and four hospitals lose power |
  | 52 to 63 | what nine members send to the other three, and to four hospitals, is lost, one way |
  | 70 to 77 | all members lose power |
  | 100 to 117 | a hospital lies about inference, and a member about its shares |

`make test-planted` has 51 bugs, 14 of them new, and two builds without one. **It did not pass in any of three runs.** Each missed a different new bug, and every bug was caught under its own promise in the first or the last. The builds without a bug had no finding.

1. On `a53b94ba` it found a breach for every bug, but one under the wrong promise. The liar whom nobody accused kept its tallies from any seal, which broke 7 and 114, and the check of 18 looked only at sealed tallies. It now looks at those that have waited a minute too.
   That run also showed scores waiting 37 s to be scored again, after a lie of 90 s. We did not find out whether a sound build can do so. After a lie of 17 s, one took 27 s to catch up, and the limit is 30.
2. The next was stopped halfway, when a later challenge with a history of its own gave no finding. That bug leaks only if the two challenges' cohorts come to differ, which was left to timing. It now makes them differ.
3. The last caught 50, those two among them. It had no finding for the member that runs another block during the votes, which the first had caught. That bug acts only after block 40, and we guess that a run under
   this load never got so far. We did not confirm that, and left it as it is.

The last two runs had one later change to the product, `93fde745`, in how a board is ranked. Five more fresh seeds passed with it: 726031949, 3710308688, 2815564851, 3702993063 and 4117735415.

## A second reading of the last changes

An independent reading found the fix for the dropped report sound, and the changed checks as strict as before or stricter. It also found these gaps, which stand.

- **Two planted bugs became easier to catch.** The missing accusation is now planted only where no coin is asked for, so nothing shows that the checker catches it on a sample. A shift of 1 ms in every
  member's blocks became a lasting divergence at one member, and the original was never shown to be caught.
- The bug in shared histories makes two edits, and no run shows that the second alone breaks nothing. The bug in standby may count under promise 7 or 14.
- One lie on record excuses all of a hospital's spells of lying, since that check has no lower bound in time.

After the closing check, connections whose caller is not known yet [were given a rate of reading](2027-01-04-second-attack.md). The check was not repeated in full after that.
