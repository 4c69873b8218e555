# Version 2, checked from outside

Version 2 changed how a ledger is founded and recovered, how hospitals enrol, what teams submit, and the figures. [The outside check](../tools/outside/README.md)
had to follow each change without asking less, and to try the new mechanisms where they meet other faults. Its earlier runs are [here](2027-01-05-outside-check.md).

The runs shared four to sixteen cores of a machine whose load was between 30 and 380, so their times say little.

## What it found

| finding | seen in | outcome |
| --- | --- | --- |
| Version 1 loses four published scores, at 4 and at 12 members ([L220](bugs/L220-a-survivor-out-of-reach.md)). | all four forms of *l220* | [Explicit recovery](2027-01-08-explicit-recovery.md) loses none. |
| **A budget was spent twice.** Hospitals on old copies were killed within 5 s of being ready, when their folders were stamped but knew nothing newer. A recovery then gave blocks up. The scores cost 0.194 of the budget, and stated 0.097. | *signed-loss-after-a-false-start*, written after reading the code | Fixed: what was seen is stored before the stamp. The same seed then held. |
| A plan was overtaken: one signer entered the new generation, and the rest went on in the old with a member that came back. That signer was stranded, with a false message. | *overtaken-recovery*, written after reading the code | Fixed: it stops, and says to move its folder aside. |
| A stopped member's board named no cure. | *l220* | Fixed. |
| A member that is killed as it stores the first block of a generation panics at its next start. | *repeated-disasters-of-4*, once | Fixed in fc0c78d6. |
| A newcomer on an empty folder, whose peers are on backups from before it came, says only that it is catching up. The others name the cure. | *disaster-after-a-handover* | Fixed. |
| If more than f members restart in the second after the last signature, operators must sign again. Members say so. | *repeated-disasters*, 4 rounds of 8 | Kept: a plan is for the processes that it heard, so no copy of a disk can use it twice. |
| **A member crashed,** at about 9b637921. That run's logs were lost before its stack was read, and so was the scenario's name. | one run, probably of a disaster | **Not explained.** No later run had a crash, though *crashes-at-new-generations* was written to find it. |
| **A pending tally was summed twice,** over cohorts that differed by two hospitals ([P300](bugs/P300-a-second-seal-after-a-recovery.md)). | *lost-score* | Fixed. The first draft of the fix trusted f + 1 intact folders, and read only the last plan. *lost-score-hidden* and *lost-score-signed-twice* try those. |
| A hospital took in 179 MB for 32, and members 4.9 to 5.9 times their need. A team behind a queue of 1 s sent its model twice. | *busy-downlink*, *busy-members*, *team-on-dsl* | Fixed in 6832f6af. |
| One honest hospital that reached 8 of 12 members held nearly every score for 118 s (S285). | *drawn-together-of-12* | Fixed in efd6fbd1. *half-cut-hospital* tries it. |
| A hospital that has not reported from its present folder, and deletes `seen` after a fork, retires a new challenge too. | *lost-score*; *signed-loss*, seed 6001 | **Open,** and that seed fails. It errs on the safe side, and the guide has the cure. *lost-score* now has every hospital report first. |
| **Reports counted after a withdrawal,** behind a cut of 2.5 s: 14 of 14 before the first fix of P310, and 4 of 13 after it. The client wraps its connections, so they closed with no reset, and the kernel sent 500 KB more. | *withdrawn-in-a-blink* | Fixed in 2858b9f2. Blaming TLS's farewell was a wrong guess. Four unjudged probes found the cause, and are not listed. |

## How the check followed

- **Enrolment.** Scenarios run `hospital enrol` wherever they had relied on the node. A withdrawal is still tried with no command.
- **Integer models.** A score names the integer model, so the judge maps that to the team's file, by the hash of what the client kept. It still counts from the weights
  that it drew itself, and not from the product's export. A padded model would shrink in conversion, so large ones are of a kind that cannot be proved.
- **Figures.** D139 replaces D85 and D86, and adds average precision, the Brier score and the enclosures. Old scenarios state the bins that they had, since
  fewer would give fewer draws of noise to test, but for an exact number's 16. *default-bins* tries the defaults.
- **Training** is worked out in the clear by both methods, to the same 0.002.
- **The requirements.** B13, B16, B19 and B20 are reached in part, and B1's signatures are checked. B17 needs a whole rush, and is left to the benchmark.

## Wrong guesses and mistakes in the check

Each of these showed as a breach below, and was the check's own.

- *lost-disks-in-handovers* took a newcomer's `/health/whole` for the end of the handover, and killed two of the four who still voted. It waits for the new roster.
- *upgrade-on-copies* wiped a hospital after a recovery, and left out the guide's `report = true`.
- *repeated-disasters* left out the second signing above. *drawn-disasters* ended a lie before any share was due, and then looked for it on the record.
- B4: a record that fails has a risk of 0, and the judge put it above a fitted edge at 0.
- B10: `team_rank` is the board's word, like `rank`, and was taken for part of the score.
- B18: the job file asked for one method, and the judge worked out the other. D15: scores without a rank are ordered by their bound too.
- B4: a client moves fitted edges apart where float32 crowds them near 1. The judge now places those by the step model's cuts.
- *lost-score* left a challenge unretired and then expected its second scores. *calm* sent a file by its integer model's name.
  *drawn-disasters* asked a member to be whole while it bluffed. *upgrade-on-copies* switched rules that the recovery had switched. *upgrade-drawn-together* had not seen the first roster.
- B10: `tied` is the board's word too. D10 did not allow for the budget that is kept for each team's best. D25 expected a newcomer that had been replaced in turn.
- B7: where two cuts overlapped, the end of one mended links of the other. That mistake found S285.
- Six runs on 2b5b3281 gave `--nothing-lost` to a program that had no such flag. They were ended unjudged, as was one that had just begun, and are not listed.

## The fault tests that the recovery changed

Those in which more than f disks are lost gained the operators' commands. A member joins only with a quorum of others, so one lost disk beside f absent members stops the ledger,
where version 1 went on. Six tests of that at first gained a recovery. They and their like instead see the ledger wait, bring the absent member back, and ask for the same result.
`TestAWipedMemberNeitherVotesNorAnswersUntilItHasTheBlobs` is weaker than it was: it makes the folder of a member that has joined, and wipes nothing.

## Every run

A draft is a change as it stood before it was merged. Counts are submissions saved and scores.
The two breaches of seed 4004 came at a load of over 300: members were whole after 61 to 67 s, of which the operators' ten commands took 41, and one `consortium show` timed out.
Under seed 4007, three separate consortia stalled for the same 44 s, which points to the machine. The judge of *self-test* then failed on a doctored history, and ended that run.

| commit | seed | scenario | counts | result |
| --- | --- | --- | --- | --- |
| 821eeec4 | 4001 | l220 | 6, 4 | **broken:** B10 B11 B2 B3 B8 D1 D139 D140 D142 D18 D19 D4 D6 SELF |
| 821eeec4 | 4001 | l220-no-backups | 6, 4 | **broken:** B10 B11 B2 B3 B8 D1 D139 D140 D142 D19 D4 D6 |
| 821eeec4 | 4001 | l220-no-backups-of-12 | 6, 4 | **broken:** B10 B11 B2 B3 B8 D1 D139 D140 D142 D19 D4 D6 |
| 821eeec4 | 4001 | l220-of-12 | 6, 4 | **broken:** B10 B11 B2 B3 B8 D1 D139 D140 D142 D19 D4 D6 |
| recovery, draft 1 | 4001 | l220 | 9, 9 | **broken:** D140 |
| recovery, draft 1 | 4001 | l220-no-backups | 9, 9 | **broken:** D140 |
| recovery, draft 1 | 4001 | signed-loss | 9, 5 | **broken:** D140 |
| recovery, draft 1 | 4001 | l220-no-backups-of-12 | 9, 9 | **broken:** D140 |
| recovery, draft 1 | 4001 | l220-of-12 | 9, 9 | **broken:** D140 |
| recovery, draft 1 | 4001 | drawn-disasters | 104, 92 | **broken:** D140 D33 |
| enrolment, draft | 4002 | enrolment | 15, 15 | held |
| enrolment, draft | 4002 | approvals | 18, 18 | held |
| enrolment, draft | 4002 | two-sets-under-one-key | 30, 30 | held |
| enrolment, draft | 4002 | latecomers | 32, 49 | held |
| enrolment, draft | 4002 | withdrawals | 15, 25 | held |
| enrolment, draft | 4002 | images | 37, 37 | held |
| recovery, draft 2 | 4003 | replace-with-one-down | 11, 11 | held |
| recovery, draft 2 | 4003 | disaster-after-a-handover | 21, 21 | **broken:** D140 |
| recovery, draft 2 | 4003 | repeated-disasters-of-4 | 48, 48 | held |
| recovery, draft 2 | 4003 | upgrade-on-copies |  | **broken:** RUN |
| recovery, draft 2 | 4003 | self-test | 30, 46 | held |
| recovery, draft 2 | 4003 | upgrade | 30, 36 | held |
| recovery, draft 2 | 4003 | a-fork | 9, 9 | held |
| recovery, draft 2 | 4003 | overtaken-recovery | 0, 0 | **broken:** B8 D140 D17 D6 |
| recovery, draft 2 | 4004 | quiet-ledger | 6, 6 | held |
| recovery, draft 2 | 4004 | lost-disks | 91, 91 | held |
| recovery, draft 2 | 4004 | resharing-of-4 | 134, 134 | held |
| recovery, draft 2 | 4004 | crashes-in-recovery | 162, 162 | held |
| recovery, draft 2 | 4004 | mayhem-of-4 | 104, 104 | held |
| recovery, draft 2 | 4004 | twins-from-the-start | 109, 109 | held |
| recovery, draft 2 | 4004 | most-disks-very-old | 106, 106 | held |
| recovery, draft 2 | 4004 | lies-in-consensus-of-7 | 40, 40 | held |
| recovery, draft 2 | 4004 | survivor-hiccups | 112, 112 | held |
| recovery, draft 2 | 4004 | two-handovers | 80, 114 | held |
| recovery, draft 2 | 4004 | rotten-ledger | 74, 74 | held |
| recovery, draft 2 | 4004 | most-disks-lost | 45, 45 | held |
| recovery, draft 2 | 4004 | power-cuts | 113, 113 | held |
| recovery, draft 2 | 4004 | twins | 142, 142 | held |
| recovery, draft 2 | 4004 | lost-disks-of-12 | 32, 32 | held |
| recovery, draft 2 | 4004 | newcomer-never-comes | 83, 83 | held |
| recovery, draft 2 | 4004 | most-disks-old-of-12 | 85, 85 | **broken:** D6 |
| recovery, draft 2 | 4004 | false-deals | 86, 86 | **broken:** D25 |
| recovery, draft 2 | 4004 | lies-in-consensus | 95, 95 | held |
| recovery, draft 2 | 4004 | twins-that-fall-silent | 169, 169 | held |
| recovery, draft 2 | 4004 | full-disks | 145, 152 | held |
| recovery, draft 2 | 4005 | signed-loss-after-a-false-start | 9, 9 | **broken:** D143 |
| recovery, draft 3 | 4003 | upgrade-on-copies | 31, 40 | held |
| recovery, draft 3 | 4003 | repeated-disasters-of-4 | 75, 75 | **broken:** B8 D6 |
| recovery, draft 3 | 4003 | repeated-disasters-of-7 | 0, 0 | **broken:** B8 D17 D6 |
| recovery, draft 3 | 4005 | signed-loss-after-a-false-start | 9, 9 | **broken:** D143 |
| recovery, draft 3 | 4006 | lost-disks-in-handovers | 41, 41 | **broken:** B8 D25 |
| recovery, draft 3 | 4006 | any-nine | 9, 9 | held |
| daee0019 | 4003 | calm | 39, 39 | held |
| daee0019 | 4003 | self-test | 30, 46 | held |
| daee0019 | 4003 | disaster-after-a-handover | 20, 20 | **broken:** D140 |
| daee0019 | 4003 | overtaken-recovery | 9, 9 | held |
| daee0019 | 4003 | upgrade | 30, 36 | held |
| daee0019 | 4003 | time-and-number | 24, 24 | **broken:** D86 SELF |
| daee0019 | 4003 | prying | 10, 12 | held |
| daee0019 | 4003 | several-targets | 23, 35 | held |
| daee0019 | 4003 | hostile-models | 45, 45 | **broken:** B4 D28 |
| daee0019 | 4003 | final | 43, 58 | held |
| daee0019 | 4003 | churn-of-4 | 91, 93 | held |
| daee0019 | 4005 | signed-loss-after-a-false-start | 9, 5 | held |
| daee0019 | 4001 | training-budgets | 1, 1 | **broken:** B18 |
| daee0019 | 4001 | l220-no-backups | 9, 9 | held |
| daee0019 | 4001 | l220 | 9, 9 | held |
| daee0019 | 4001 | training-with-dropouts | 17, 23 | **broken:** B18 |
| daee0019 | 4001 | l220-of-12 | 9, 9 | held |
| daee0019 | 4001 | signed-loss | 9, 5 | held |
| daee0019 | 4001 | l220-no-backups-of-12 | 9, 9 | held |
| daee0019 | 4001 | drawn-disasters | 108, 96 | held |
| 88c1555f | 4003 | training-budgets | 1, 1 | held |
| 88c1555f | 4003 | self-test | 31, 51 | **broken:** B10 |
| 88c1555f | 4003 | time-and-number | 24, 24 | **broken:** B10 |
| 88c1555f | 4003 | default-bins | 22, 30 | **broken:** B10 |
| 88c1555f | 4003 | final | 37, 54 | **broken:** B10 |
| 88c1555f | 4003 | training-with-dropouts | 15, 19 | held |
| 88c1555f | 4003 | several-targets | 19, 33 | **broken:** B10 |
| 88c1555f | 4003 | upgrade | 31, 37 | **broken:** B10 |
| 88c1555f | 4003 | prying | 10, 12 | **broken:** B10 |
| 88c1555f | 4003 | same-records | 54, 76 | **broken:** B10 B4 D15 |
| 88c1555f | 4003 | repeated-disasters-of-7 | 37, 37 | **broken:** B10 |
| 88c1555f | 4003 | repeated-disasters-of-4 | 140, 140 | **broken:** B10 D140 D4 D6 |
| 88c1555f | 4006 | lost-disks-in-handovers | 23, 23 | **broken:** B10 |
| 9b793d0a | 4007 | lying-member | 31, 31 | **broken:** B8 |
| 9b793d0a | 4007 | motions | 41, 40 | **broken:** B14 B8 |
| 9b793d0a | 4007 | forged-proofs | 35, 52 | held |
| 9b793d0a | 4007 | gone-for-good | 43, 61 | held |
| 9b793d0a | 4007 | revoked-under-noise | 74, 83 | **broken:** B8 SELF |
| 9b793d0a | 4007 | latecomers | 68, 129 | held |
| 9b793d0a | 4007 | large-models | 26, 26 | held |
| 9b793d0a | 4007 | quota-race | 60, 60 | held |
| 9b793d0a | 4007 | uneven-subgroups | 61, 102 | held |
| 9b793d0a | 4007 | lying-hospitals | 33, 64 | held |
| 2b5b3281 | 5001 | l220-no-backups | 9, 9 | held |
| 2b5b3281 | 5001 | l220 | 9, 9 | held |
| 2b5b3281 | 5001 | l220-of-12 | 9, 9 | held |
| 2b5b3281 | 5001 | repeated-disasters-of-4 | 84, 84 | held |
| 2b5b3281 | 5001 | l220-no-backups-of-12 | 9, 9 | held |
| 2b5b3281 | 5001 | drawn-disasters | 84, 72 | held |
| 2b5b3281 | 5001 | repeated-disasters-of-7 | 46, 46 | held |
| 2b5b3281 | 4008 | lost-score | 7, 7 | **broken:** B8 D10 D143 |
| 2b5b3281 | 4008 | gone-for-good | 47, 54 | held |
| 2b5b3281 | 4008 | latecomers | 53, 94 | held |
| 2b5b3281 | 4008 | dropouts | 66, 97 | held |
| 2b5b3281 | 5002 | team-on-dsl | 10, 10 | **broken:** B8 D160 |
| 2b5b3281 | 4008 | crashes-at-new-generations | 35, 35 | held |
| 2b5b3281 | 4008 | repeated-disasters-of-4 | 81, 81 | held |
| 4aee55e5 | 5003 | lost-score | 7, 5 | **broken:** B8 D10 |
| 4aee55e5 | 5003 | lost-score-hidden | 7, 5 | **broken:** B8 D10 |
| 4b9b0117 | 5003 | lost-score-signed-twice | 7, 5 | **broken:** B8 D10 |
| 4b9b0117 | 5003 | drawn-together | 39, 64 | held |
| 4b9b0117 | 5003 | upgrade-on-copies | 34, 46 | **broken:** D147 |
| 4b9b0117 | 5003 | upgrade-drawn-together | 54, 82 | **broken:** D25 |
| 4b9b0117 | 5003 | self-test | 43, 68 | **broken:** B4 D28 |
| 872f3742 | 5003 | drawn-disasters | 149, 137 | **broken:** D6 |
| 872f3742 | 5003 | narrow-rebuild | 167, 167 | held |
| 872f3742 | 5003 | hot-backups | 56, 56 | held |
| 872f3742 | 5003 | busy-downlink | 16, 24 | **broken:** B8 D160 D7 |
| 872f3742 | 5003 | busy-members | 32, 32 | **broken:** D160 |
| 6df3d3b8 | 5003 | missed-deadlines | 11, 13 | held |
| 6df3d3b8 | 5003 | lying-hospitals | 33, 64 | held |
| 6df3d3b8 | 5003 | withdrawals | 15, 25 | held |
| ee85da11 | 5003 | forged-proofs | 51, 80 | held |
| ee85da11 | 5003 | lying-member | 52, 52 | held |
| ee85da11 | 5003 | prying | 11, 18 | held |
| ee85da11 | 5003 | lost-score |  | **broken:** RUN |
| ee85da11 | 5003 | lost-score-hidden |  | **broken:** RUN |
| ee85da11 | 5003 | lost-score-signed-twice |  | **broken:** RUN |
| ee85da11 | 5003 | time-and-number | 24, 24 | held |
| ee85da11 | 5003 | drawn-disasters | 97, 85 | held |
| ee85da11 | 5004 | crashes-at-new-generations | 23, 23 | held |
| ee85da11 | 5004 | repeated-disasters-of-7 | 44, 44 | held |
| ee85da11 | 5004 | power-cuts | 101, 101 | held |
| ee85da11 | 5004 | twins | 120, 120 | held |
| ee85da11 | 5004 | a-fork | 9, 9 | held |
| 3fd1f434 | 5003 | several-targets | 32, 47 | held |
| 3fd1f434 | 5004 | replace-of-4 | 34, 34 | held |
| 3fd1f434 | 5004 | disaster-after-a-handover | 23, 23 | held |
| 3fd1f434 | 5004 | upgrade | 30, 36 | held |
| 3fd1f434 | 5004 | final | 54, 70 | held |
| 3fd1f434 | 5003 | lost-score | 8, 2 | held |
| 3fd1f434 | 5003 | lost-score-hidden | 8, 2 | held |
| 3fd1f434 | 5003 | lost-score-signed-twice | 8, 2 | held |
| 5796522a | 5005 | calm | 38, 38 | **broken:** D19 |
| 5796522a | 5005 | bad-links | 86, 86 | held |
| 5796522a | 5005 | lies-in-consensus | 72, 72 | held |
| 5796522a | 5005 | motions | 26, 24 | held |
| 5796522a | 5005 | twins-that-fall-silent | 151, 151 | held |
| 5796522a | 5005 | images | 31, 31 | held |
| 5796522a | 5005 | midnight | 119, 119 | held |
| 5796522a | 5005 | all-at-once | 30, 42 | held |
| 5796522a | 5005 | large-models | 25, 25 | held |
| 5796522a | 5005 | flood | 16, 16 | held |
| 471e118a | 5003 | broken-transfers | 15, 15 | held |
| 471e118a | 5003 | busy-downlink | 16, 16 | held |
| 471e118a | 5003 | team-on-dsl | 10, 10 | held |
| 471e118a | 5003 | busy-members | 32, 32 | held |
| 471e118a | 5005 | training-with-dropouts | 16, 27 | held |
| 471e118a | 5005 | hostile-models | 49, 49 | held |
| 471e118a | 5005 | awkward-final | 15, 23 | held |
| 471e118a | 5005 | rotten-ledger | 79, 79 | held |
| 471e118a | 5005 | damaged-disks | 32, 32 | held |
| 471e118a | 5005 | full-disks | 111, 118 | held |
| 471e118a | 5005 | dying-disks | 119, 119 | held |
| 471e118a | 5005 | own-results | 9, 12 | held |
| 471e118a | 5005 | same-records | 54, 71 | **broken:** B10 D10 |
| 471e118a | 5005 | revoked-under-noise | 74, 81 | **broken:** B10 |
| 471e118a | 5005 | default-bins | 25, 33 | held |
| 471e118a | 5005 | aimed-noise | 70, 70 | **broken:** B10 |
| 471e118a | 5005 | sick-hospitals | 91, 92 | held |
| 471e118a | 5005 | backlog | 2060, 2060 | held |
| e60f73e9 | 5005 | swapped-records | 33, 48 | held |
| e60f73e9 | 5005 | calm | 39, 39 | held |
| e60f73e9 | 5005 | overtaken-recovery | 9, 9 | held |
| e60f73e9 | 5005 | signed-loss-after-a-false-start | 9, 5 | held |
| e60f73e9 | 5005 | signed-loss | 9, 5 | held |
| e60f73e9 | 5005 | enrolment | 15, 21 | held |
| ecdf78f8 | 5006 | lost-fragments | 32, 32 | held |
| ecdf78f8 | 5006 | drawn-together-of-12 | 53, 86 | **broken:** B7 |
| ecdf78f8 | 5006 | lying-members-of-7 | 45, 45 | held |
| ecdf78f8 | 5006 | lying-hospitals | 33, 64 | held |
| ecdf78f8 | 5006 | missed-deadlines | 11, 13 | held |
| ecdf78f8 | 5005 | false-deals | 24, 24 | held |
| ecdf78f8 | 5005 | reformed-forger | 129, 164 | held |
| ecdf78f8 | 5005 | training-through-changes | 13, 14 | held |
| 191b9c19 | 5006 | drawn-together-of-12 | 43, 66 | held |
| 191b9c19 | 5005 | approvals | 18, 18 | held |
| 191b9c19 | 5005 | training-budgets | 1, 1 | held |
| 191b9c19 | 5005 | uneven-subgroups | 40, 71 | held |
| 191b9c19 | 5005 | stepped-clock | 26, 26 | held |
| 191b9c19 | 5005 | slow-at-the-close | 17, 17 | held |
| 191b9c19 | 5005 | revoked-before-a-final | 48, 64 | held |
| 191b9c19 | 5005 | two-sets-under-one-key | 25, 25 | held |
| S285, draft | 5007 | missed-deadlines | 11, 13 | held |
| S285, draft | 5007 | lost-fragments | 32, 32 | held |
| S285, draft | 5007 | outages | 106, 106 | held |
| 191b9c19 | 5005 | handover-at-the-close | 30, 50 | held |
| 191b9c19 | 5005 | two-handovers | 74, 96 | held |
| 191b9c19 | 5005 | newcomer-never-comes | 19, 19 | held |
| 191b9c19 | 5005 | resharing-of-4 | 131, 131 | held |
| 191b9c19 | 5005 | lost-disks-in-handovers | 16, 16 | **broken:** D25 |
| 191b9c19 | 5005 | replace-with-one-down | 15, 15 | held |
| 191b9c19 | 5005 | new-key | 20, 20 | held |
| 191b9c19 | 5005 | low-threshold | 4, 8 | held |
| 191b9c19 | 5005 | close-in-an-outage | 14, 20 | held |
| 191b9c19 | 5005 | quota-race | 60, 60 | held |
| 191b9c19 | 5005 | burst | 288, 288 | held |
| 191b9c19 | 5005 | tight-budget | 80, 104 | held |
| 191b9c19 | 5005 | twins-from-the-start | 92, 92 | held |
| 191b9c19 | 5005 | long-absence | 149, 149 | held |
| 6e2d0d3d | 5005 | crashes-in-recovery | 112, 112 | held |
| 6e2d0d3d | 5005 | survivor-hiccups | 79, 79 | held |
| 6e2d0d3d | 5005 | most-disks-very-old | 79, 79 | held |
| 6e2d0d3d | 6001 | drawn-disasters | 112, 100 | held |
| 6e2d0d3d | 6001 | upgrade-drawn-together | 47, 69 | held |
| 6e2d0d3d | 6001 | drawn-together | 39, 59 | held |
| 6e2d0d3d | 6001 | crashes-at-new-generations | 20, 20 | held |
| 6e2d0d3d | 6001 | churn-of-4 | 100, 102 | held |
| 6e2d0d3d | 6001 | churn-of-12 | 56, 56 | held |
| 6e2d0d3d | 6001 | any-nine | 9, 9 | held |
| 6e2d0d3d | 6001 | sick-sandboxes | 90, 90 | held |
| 6e2d0d3d | 6001 | quiet-ledger | 6, 6 | held |
| 6e2d0d3d | 6001 | long-partition | 5, 5 | held |
| 6e2d0d3d | 6001 | mayhem-of-4 | 101, 101 | held |
| 6e2d0d3d | 6001 | mayhem-of-7 | 72, 72 | held |
| 6e2d0d3d | 6001 | lost-disks | 69, 69 | held |
| 6e2d0d3d | 6001 | lost-disks-of-12 | 25, 25 | held |
| 6e2d0d3d | 6001 | most-disks-lost | 44, 44 | held |
| 6e2d0d3d | 6001 | most-disks-old | 39, 39 | held |
| 6e2d0d3d | 6001 | most-disks-old-of-12 | 72, 72 | held |
| 6e2d0d3d | 6001 | tight-budget | 80, 106 | held |
| 6e2d0d3d | 6001 | burst | 288, 288 | held |
| 6e2d0d3d | 6001 | replace-of-12 | 21, 21 | held |
| 6e2d0d3d | 6001 | resharing-of-7 | 84, 84 | held |
| 6e2d0d3d | 6001 | lies-in-consensus-of-7 | 30, 30 | held |
| 6e2d0d3d | 6001 | wrong-clocks | 91, 99 | held |
| 6e2d0d3d | 6001 | wrong-clocks-of-7 | 48, 56 | held |
| 6e2d0d3d | 6001 | wrong-clocks-years-on | 90, 98 | held |
| 6e2d0d3d | 6001 | a-day-behind | 4, 4 | held |
| 6e2d0d3d | 6001 | half-cut-hospital | 12, 18 | held |
| 6e2d0d3d | 6001 | drawn-together-of-12 | 37, 51 | held |
| 6e2d0d3d | 6001 | upgrade-on-copies | 27, 39 | held |
| 00a6b8d8 | 6001 | upgrade | 27, 33 | held |
| 00a6b8d8 | 6001 | missed-deadlines | 11, 13 | held |
| 00a6b8d8 | 6001 | lost-fragments | 32, 32 | held |
| 00a6b8d8 | 6001 | broken-transfers | 15, 15 | held |
| 00a6b8d8 | 6001 | team-on-dsl | 10, 10 | held |
| 00a6b8d8 | 6001 | busy-members | 32, 32 | held |
| 00a6b8d8 | 6001 | busy-downlink | 16, 16 | held |
| 00a6b8d8 | 6001 | narrow-rebuild | 162, 162 | held |
| 00a6b8d8 | 6001 | hot-backups | 43, 43 | held |
| 00a6b8d8 | 6001 | repeated-disasters-of-7 | 34, 34 | held |
| 00a6b8d8 | 6001 | repeated-disasters-of-4 | 68, 68 | held |
| 00a6b8d8 | 6001 | disaster-after-a-handover | 18, 18 | held |
| 00a6b8d8 | 6001 | overtaken-recovery | 9, 9 | held |
| 00a6b8d8 | 6001 | lost-score-signed-twice | 8, 2 | held |
| 00a6b8d8 | 6001 | lost-score-hidden | 8, 2 | held |
| 00a6b8d8 | 6001 | lost-score | 8, 2 | held |
| 00a6b8d8 | 6001 | signed-loss-after-a-false-start | 9, 5 | held |
| 00a6b8d8 | 6001 | signed-loss |  | **broken:** RUN |
| 00a6b8d8 | 6001 | l220-no-backups-of-12 | 9, 9 | held |
| 00a6b8d8 | 6001 | l220-no-backups | 9, 9 | held |
| 00a6b8d8 | 6001 | l220-of-12 | 9, 9 | held |
| 00a6b8d8 | 6001 | l220 | 9, 9 | held |
| 00a6b8d8 | 6001 | withdrawals | 15, 25 | held |
| 00a6b8d8 | 6001 | enrolment | 6, 7 | held |
| 7cbcf5b7 | 6001 | self-test | 37, 66 | held |
| 7cbcf5b7 | 6001 | aimed-noise | 70, 70 | held |
| ac93060b | 6002 | withdrawals | 15, 25 | held |
| 6e2d0d3d | 6002 | withdrawn-backlog | 20, 20 | held |
| ac93060b | 6002 | withdrawn-backlog | 20, 20 | held |
| ac93060b | 6002 | withdrawn-backlog-of-12 | 20, 20 | held |
| ac93060b | 6001 | false-deals | 16, 16 | held |
| ac93060b | 6001 | reformed-forger | 125, 177 | held |
| ac93060b | 6001 | all-at-once | 35, 44 | held |
| ac93060b | 6001 | training-through-changes | 4, 5 | held |
| ac93060b | 6001 | own-results | 9, 12 | held |
| ac93060b | 6001 | rotten-ledger | 97, 97 | held |
| ac93060b | 6001 | approvals | 11, 11 | held |
| ac93060b | 6001 | flood | 9, 9 | held |
| 6e2d0d3d | 6002 | withdrawn-in-a-blink | 20, 20 | **broken:** D146 |
| ac93060b | 6002 | withdrawn-in-a-blink | 20, 20 | **broken:** D146 |
| ac93060b | 6001 | prying | 7, 10 | held |
| ac93060b | 6001 | a-fork | 9, 9 | held |
| ac93060b | 6001 | damaged-disks | 33, 33 | held |
| ac93060b | 6001 | training-budgets | 1, 1 | held |
| ac93060b | 6001 | training-with-dropouts | 12, 17 | held |
| ac93060b | 6001 | uneven-subgroups | 43, 76 | held |
| ac93060b | 6001 | midnight | 116, 116 | held |
| ac93060b | 6001 | stepped-clock | 25, 25 | held |
| ac93060b | 6001 | slow-at-the-close | 15, 15 | held |
| ac93060b | 6001 | forged-proofs | 19, 28 | held |
| ac93060b | 6001 | lies-in-consensus | 83, 83 | held |
| ac93060b | 6001 | same-records | 54, 73 | held |
| ac93060b | 6001 | time-and-number | 24, 24 | held |
| ac93060b | 6001 | several-targets | 28, 39 | held |
| ac93060b | 6001 | hostile-models | 40, 40 | held |
| ac93060b | 6001 | revoked-before-a-final | 48, 59 | held |
| ac93060b | 6001 | revoked-under-noise | 74, 81 | held |
| ac93060b | 6001 | images | 35, 35 | held |
| ac93060b | 6001 | two-sets-under-one-key | 30, 30 | held |
| ac93060b | 6001 | swapped-records | 38, 49 | held |
| ac93060b | 6001 | lying-hospitals | 33, 64 | held |
| P310, wrong guess | 6002 | withdrawn-in-a-blink | 20, 20 | **broken:** D146 |
| ac93060b | 6001 | lying-members-of-7 | 44, 44 | held |
| ac93060b | 6001 | lying-member | 44, 44 | held |
| ac93060b | 6001 | motions | 21, 20 | held |
| ac93060b | 6001 | handover-at-the-close | 40, 69 | held |
| ac93060b | 6001 | two-handovers | 80, 96 | held |
| ac93060b | 6001 | newcomer-never-comes | 16, 16 | held |
| ac93060b | 6001 | resharing-of-4 | 142, 142 | held |
| ac93060b | 6001 | lost-disks-in-handovers | 7, 7 | held |
| ac93060b | 6001 | replace-with-one-down | 7, 7 | held |
| ac93060b | 6001 | replace-of-4 | 41, 41 | held |
| ac93060b | 6001 | new-key | 20, 20 | held |
| ac93060b | 6001 | low-threshold | 4, 8 | held |
| ac93060b | 6001 | awkward-final | 15, 23 | held |
| ac93060b | 6001 | close-in-an-outage | 15, 21 | held |
| ac93060b | 6001 | default-bins | 30, 38 | held |
| ac93060b | 6001 | final | 54, 72 | held |
| ac93060b | 6001 | quota-race | 60, 60 | held |
| ac93060b | 6001 | large-models | 12, 12 | held |
| ac93060b | 6001 | backlog | 2060, 2060 | held |
| ac93060b | 6001 | latecomers | 37, 66 | held |
| P310, draft | 6002 | withdrawn-in-a-blink | 20, 20 | held |
| ac93060b | 6001 | gone-for-good | 36, 44 | held |
| ac93060b | 6001 | dropouts | 63, 111 | held |
| ac93060b | 6001 | twins-from-the-start | 93, 93 | held |
| ac93060b | 6001 | twins-that-fall-silent | 162, 162 | held |
| ac93060b | 6001 | twins | 113, 113 | held |
| ac93060b | 6001 | long-absence | 136, 136 | held |
| ac93060b | 6001 | crashes-in-recovery | 104, 104 | held |
| ac93060b | 6001 | dying-disks | 116, 116 | held |
| ac93060b | 6001 | power-cuts | 89, 89 | held |
| P310, draft | 6003 | withdrawn-in-a-blink | 20, 20 | held |
| ac93060b | 6001 | full-disks | 109, 122 | held |
| ac93060b | 6001 | survivor-hiccups | 81, 81 | held |
| ac93060b | 6001 | most-disks-very-old | 79, 79 | held |
| ac93060b | 6001 | sick-hospitals | 91, 92 | held |
| ac93060b | 6001 | bad-links | 95, 95 | held |
| ac93060b | 6001 | outages | 103, 103 | held |
| ac93060b | 6001 | calm | 39, 39 | held |
| 821df0d4 | 6002 | withdrawn-in-a-blink | 20, 20 | held |
| 821df0d4 | 6002 | withdrawn-backlog | 20, 20 | held |

## A whole run, with seed 59179

All 123 scenarios ran on 57e8cb1d, eight at a time for most of an hour, at a load between 60 and 450. The first few had three cores. Load explains none of the five that did not hold.
Two runners shared the list. Where they met, two scenarios ran twice, and four more repeats were ended unjudged. From here on, promises go by [their one numbering](2027-01-08-a-short-manual.md).

| finding | seen in | outcome |
| --- | --- | --- |
| **One hospital held every score of a challenge,** for as long as it lied. | *drawn-together-of-12* | [S540](bugs/S540-a-miss-and-a-claim.md) |
| Hospitals that had served nothing refused a new challenge after a fork. | *signed-loss*, *lost-first-score* | [S310](bugs/S310-nothing-served-and-retired.md), which was known |
| Five exact scores, of three very confident networks, seemed to differ from the clear. | *full-disks*, *twins*, *default-bins* | The judge's mistake. Each histogram equals an independent count at the step model's cuts. Edges that were moved apart began below 1 − 10⁻⁶, where the judge did not look for them. The three histories hold under the mended judge. |

The last six rows try the [restored edits](2027-01-08-replaced-tests.md#the-outside-checks-own-last-edits) and the new numbers.

| commit | seed | scenario | counts | result |
| --- | --- | --- | --- | --- |
| 57e8cb1d | 59179 | calm | 39, 39 | held |
| 57e8cb1d | 59179 | any-nine | 9, 9 | held |
| 57e8cb1d | 59179 | churn-of-4 | 74, 102 | held |
| 57e8cb1d | 59179 | churn-of-12 | 38, 38 | held |
| 57e8cb1d | 59179 | sick-hospitals | 91, 92 | held |
| 57e8cb1d | 59179 | sick-sandboxes | 78, 78 | held |
| 57e8cb1d | 59179 | bad-links | 92, 92 | held |
| 57e8cb1d | 59179 | outages | 113, 113 | held |
| 57e8cb1d | 59179 | quiet-ledger | 6, 6 | held |
| 57e8cb1d | 59179 | mayhem-of-4 | 101, 101 | held |
| 57e8cb1d | 59179 | long-partition | 16, 16 | held |
| 57e8cb1d | 59179 | mayhem-of-7 | 68, 68 | held |
| 57e8cb1d | 59179 | lost-disks | 72, 72 | held |
| 57e8cb1d | 59179 | lost-disks-of-12 | 26, 26 | held |
| 57e8cb1d | 59179 | most-disks-old | 36, 36 | held |
| 57e8cb1d | 59179 | most-disks-lost | 45, 45 | held |
| 57e8cb1d | 59179 | most-disks-very-old | 72, 72 | held |
| 57e8cb1d | 59179 | survivor-hiccups | 84, 84 | held |
| 57e8cb1d | 59179 | most-disks-old-of-12 | 63, 63 | held |
| 57e8cb1d | 59179 | full-disks | 125, 131 | **broken:** 4 112 |
| 57e8cb1d | 59179 | power-cuts | 94, 94 | held |
| 57e8cb1d | 59179 | dying-disks | 137, 137 | held |
| 57e8cb1d | 59179 | crashes-in-recovery | 121, 121 | held |
| 57e8cb1d | 59179 | twins | 132, 132 | **broken:** 4 112 |
| 57e8cb1d | 59179 | long-absence | 159, 159 | held |
| 57e8cb1d | 59179 | twins-from-the-start | 103, 103 | held |
| 57e8cb1d | 59179 | twins-that-fall-silent | 190, 190 | held |
| 57e8cb1d | 59179 | gone-for-good | 32, 33 | held |
| 57e8cb1d | 59179 | latecomers | 27, 47 | held |
| 57e8cb1d | 59179 | dropouts | 65, 109 | held |
| 57e8cb1d | 59179 | tight-budget | 80, 106 | held |
| 57e8cb1d | 59179 | large-models | 16, 16 | held |
| 57e8cb1d | 59179 | backlog | 2060, 2060 | held |
| 57e8cb1d | 59179 | quota-race | 60, 60 | held |
| 57e8cb1d | 59179 | burst | 288, 288 | held |
| 57e8cb1d | 59179 | awkward-final | 15, 23 | held |
| 57e8cb1d | 59179 | close-in-an-outage | 14, 20 | held |
| 57e8cb1d | 59179 | default-bins | 27, 35 | **broken:** 4 |
| 57e8cb1d | 59179 | final | 57, 76 | held |
| 57e8cb1d | 59179 | low-threshold | 4, 8 | held |
| 57e8cb1d | 59179 | new-key | 20, 20 | held |
| 57e8cb1d | 59179 | replace-of-4 | 38, 38 | held |
| 57e8cb1d | 59179 | lost-disks-in-handovers | 8, 8 | held |
| 57e8cb1d | 59179 | replace-of-12 | 18, 18 | held |
| 57e8cb1d | 59179 | replace-with-one-down | 9, 9 | held |
| 57e8cb1d | 59179 | newcomer-never-comes | 16, 16 | held |
| 57e8cb1d | 59179 | resharing-of-4 | 147, 147 | held |
| 57e8cb1d | 59179 | resharing-of-7 | 88, 88 | held |
| 57e8cb1d | 59179 | two-handovers | 80, 94 | held |
| 57e8cb1d | 59179 | motions | 22, 21 | held |
| 57e8cb1d | 59179 | handover-at-the-close | 38, 66 | held |
| 57e8cb1d | 59179 | lying-member | 42, 42 | held |
| 57e8cb1d | 59179 | lying-members-of-7 | 42, 42 | held |
| 57e8cb1d | 59179 | lying-hospitals | 33, 64 | held |
| 57e8cb1d | 59179 | swapped-records | 33, 46 | held |
| 57e8cb1d | 59179 | two-sets-under-one-key | 26, 26 | held |
| 57e8cb1d | 59179 | revoked-under-noise | 74, 82 | held |
| 57e8cb1d | 59179 | images | 32, 32 | held |
| 57e8cb1d | 59179 | hostile-models | 42, 42 | held |
| 57e8cb1d | 59179 | time-and-number | 24, 24 | held |
| 57e8cb1d | 59179 | revoked-before-a-final | 48, 57 | held |
| 57e8cb1d | 59179 | same-records | 54, 73 | held |
| 57e8cb1d | 59179 | several-targets | 26, 39 | held |
| 57e8cb1d | 59179 | time-and-number | 24, 24 | held |
| 57e8cb1d | 59179 | same-records | 54, 74 | held |
| 57e8cb1d | 59179 | lies-in-consensus-of-7 | 29, 29 | held |
| 57e8cb1d | 59179 | lies-in-consensus | 80, 80 | held |
| 57e8cb1d | 59179 | forged-proofs | 20, 34 | held |
| 57e8cb1d | 59179 | a-day-behind | 4, 4 | held |
| 57e8cb1d | 59179 | wrong-clocks | 94, 102 | held |
| 57e8cb1d | 59179 | wrong-clocks-of-7 | 45, 53 | held |
| 57e8cb1d | 59179 | slow-at-the-close | 13, 13 | held |
| 57e8cb1d | 59179 | wrong-clocks-years-on | 93, 101 | held |
| 57e8cb1d | 59179 | midnight | 117, 117 | held |
| 57e8cb1d | 59179 | stepped-clock | 24, 24 | held |
| 57e8cb1d | 59179 | training-with-dropouts | 11, 15 | held |
| 57e8cb1d | 59179 | training-budgets | 1, 1 | held |
| 57e8cb1d | 59179 | uneven-subgroups | 42, 74 | held |
| 57e8cb1d | 59179 | damaged-disks | 37, 37 | held |
| 57e8cb1d | 59179 | prying | 6, 6 | held |
| 57e8cb1d | 59179 | a-fork | 9, 9 | held |
| 57e8cb1d | 59179 | flood | 11, 11 | held |
| 57e8cb1d | 59179 | approvals | 13, 13 | held |
| 57e8cb1d | 59179 | own-results | 9, 12 | held |
| 57e8cb1d | 59179 | training-through-changes | 5, 6 | held |
| 57e8cb1d | 59179 | rotten-ledger | 77, 77 | held |
| 57e8cb1d | 59179 | false-deals | 19, 19 | held |
| 57e8cb1d | 59179 | aimed-noise | 70, 70 | held |
| 57e8cb1d | 59179 | reformed-forger | 144, 201 | held |
| 57e8cb1d | 59179 | all-at-once | 34, 43 | held |
| 57e8cb1d | 59179 | self-test | 35, 56 | held |
| 57e8cb1d | 59179 | busy-downlink | 16, 16 | held |
| 57e8cb1d | 59179 | busy-members | 32, 32 | held |
| 57e8cb1d | 59179 | narrow-rebuild | 176, 176 | held |
| 57e8cb1d | 59179 | team-on-dsl | 10, 10 | held |
| 57e8cb1d | 59179 | lost-fragments | 32, 32 | held |
| 57e8cb1d | 59179 | broken-transfers | 15, 15 | held |
| 57e8cb1d | 59179 | missed-deadlines | 11, 13 | held |
| 57e8cb1d | 59179 | enrolment | 7, 10 | held |
| 57e8cb1d | 59179 | half-cut-hospital | 11, 17 | held |
| 57e8cb1d | 59179 | withdrawn-backlog | 20, 20 | held |
| 57e8cb1d | 59179 | withdrawn-in-a-blink | 20, 20 | held |
| 57e8cb1d | 59179 | withdrawn-backlog-of-12 | 20, 20 | held |
| 57e8cb1d | 59179 | withdrawals | 15, 25 | held |
| 57e8cb1d | 59179 | l220 | 9, 9 | held |
| 57e8cb1d | 59179 | l220-no-backups | 9, 9 | held |
| 57e8cb1d | 59179 | l220-of-12 | 9, 9 | held |
| 57e8cb1d | 59179 | signed-loss |  | **broken:** RUN |
| 57e8cb1d | 59179 | lost-score | 8, 2 | held |
| 57e8cb1d | 59179 | l220-no-backups-of-12 | 9, 9 | held |
| 57e8cb1d | 59179 | lost-score-hidden | 8, 2 | held |
| 57e8cb1d | 59179 | signed-loss-after-a-false-start | 9, 5 | held |
| 57e8cb1d | 59179 | lost-score-signed-twice | 8, 2 | held |
| 57e8cb1d | 59179 | overtaken-recovery | 9, 9 | held |
| 57e8cb1d | 59179 | disaster-after-a-handover | 19, 19 | held |
| 57e8cb1d | 59179 | repeated-disasters-of-4 | 80, 80 | held |
| 57e8cb1d | 59179 | repeated-disasters-of-7 | 42, 42 | held |
| 57e8cb1d | 59179 | hot-backups | 39, 39 | held |
| 57e8cb1d | 59179 | crashes-at-new-generations | 23, 23 | held |
| 57e8cb1d | 59179 | drawn-disasters | 113, 101 | held |
| 57e8cb1d | 59179 | upgrade | 28, 34 | held |
| 57e8cb1d | 59179 | upgrade-on-copies | 28, 40 | held |
| 57e8cb1d | 59179 | drawn-together | 33, 65 | held |
| 57e8cb1d | 59179 | upgrade-drawn-together | 50, 78 | held |
| 57e8cb1d | 59179 | drawn-together-of-12 | 48, 84 | **broken:** 7 |
| 8679b163 | 59179 | lost-first-score |  | **broken:** RUN |
| 8679b163 | 59179 | self-test | 35, 56 | held |
| 8679b163 | 59179 | tight-budget | 80, 106 | held |
| 8679b163 | 59179 | gone-for-good | 32, 33 | held |
| 8679b163 | 59179 | dropouts | 65, 109 | held |
| 8679b163 | 59179 | drawn-disasters | 114, 102 | held |

## Changes of size, workers, withdrawals, codes and shortlists

Sixteen scenarios were written for those from the guides, independently of their code, and an audit that is killed and goes on runs beside five of them. The load was between 40 and 270.

| what is promised | how it is seen from outside |
| --- | --- |
| 480 to 482: changes of size | Each quorum, outage and stall is judged by the rosters that may have been in office then. Every receipt is verified again at the end, against the first trust file and a current one. |
| 441, 442: workers | A worker's fault excuses nothing, so scores must stay exact, prompt and over every hospital. |
| 520, 521: withdrawals | A hundred patients who are alike withdraw together, and the noise can add at most 40 to their count. So each score shows for certain whether it has them. |
| 460, 461, 523: shortlists, audits and codes | Two lists race, audits are killed, and members are added between two approvals of a request. |
| 421: one record a call | Nine steps that would mix a batch come before a real model, whose counts are worked out record by record. |

| finding | seen in | outcome |
| --- | --- | --- |
| **Eighteen scores counted patients whose withdrawal had succeeded.** | *patients-in-fragments* | [P600](bugs/P600-a-withdrawal-before-the-node-knows.md), fixed during this check. |
| A thief's use of a code was refused, but stayed with the two members of four that lacked the rightful request: one had been away, and one had lost its disk. The rightful hospital's next `ask` was then refused, and told to get a new code. | *joining-by-code* | Kept. Nobody is admitted, and the protocol has that rule for each member. Promise 523 said more, and now says that. The scenario's thief comes while only one member lacks it. |
| During a disaster after changes of size, `doctor member` counts the founders in its checks of reach: "0 of 12, and it takes 9", among ten. Its check on recovery is right. | *drawn-changes-from-12* | Not fixed. No member gives a proved answer then, from which it would learn the roster. |
| The fix of S540 held. Over twelve ways of claiming under a stream of submissions, a missed deadline added nothing to the wait. | `ledger.AMissedDeadlineAddsNothingToWhatClaimsCost`, and its seed | |

These breaches were the check's own.

- *hostile-models* still expected [nine models](2027-01-08-replaced-tests.md#changes-of-size-provers-in-child-processes-and-one-record-a-call) to be refused.
- 482: a least threshold is shown only if it is below the present one. 480: a removal from five is allowed.
- 3: blocks that were read early were compared with those at the end. 344: the doctor had wrapped its cure over two lines.
- 19: a member was asked to be whole while it discarded blobs. It must now be whole once it stops.
- 28: a hospital that lied for 8 s was asked for no report, and was then missed on the record. It now has one to make.

| commit | seed | scenario | counts | result |
| --- | --- | --- | --- | --- |
| a6e54049 | 7001 | sick-sandboxes | 90, 90 | held |
| a6e54049 | 7001 | hostile-models |  | **broken:** RUN |
| a6e54049 | 7001 | self-test | 40, 65 | held |
| a6e54049 | 7001 | sick-hospitals | 91, 92 | held |
| a6e54049 | 7001 | joining-by-code |  | **broken:** RUN |
| a6e54049 | 7001 | withdrawals-and-two-losses | 10, 10 | held |
| a6e54049 | 7001 | removal-with-stayers-down | 18, 18 | held |
| a6e54049 | 7001 | four-seven-twelve-and-back | 13, 13 | **broken:** 482 |
| a6e54049 | 7001 | patients-withdraw | 47, 47 | held |
| a6e54049 | 7001 | shortlist | 36, 41 | held |
| a6e54049 | 7001 | sick-workers | 122, 122 | held |
| a6e54049 | 7001 | growth-and-disasters | 61, 61 | held |
| a6e54049 | 7001 | hostile-models | 61, 61 | held |
| a6e54049 | 7001 | restores-across-changes | 21, 30 | held |
| a6e54049 | 7001 | upgrade-and-growth | 51, 57 | held |
| a6e54049 | 7001 | workers-and-sick-nodes | 102, 106 | held |
| a6e54049 | 7001 | drawn-changes | 82, 102 | **broken:** 19 |
| a6e54049 | 7001 | four-seven-twelve-and-back | 49, 49 | **broken:** 480 |
| a6e54049 | 7001 | joining-by-code | 21, 25 | **broken:** 3 |
| a6e54049 | 7001 | drawn-changes-from-12 | 76, 81 | **broken:** 344 |
| 55aae86c | 7001 | patients-in-a-backlog | 48, 48 | held |
| 55aae86c | 7001 | patients-in-fragments | 48, 48 | **broken:** 4 520 82 |
| 55aae86c | 7001 | patients-leave-a-final | 6, 10 | held |
| 55aae86c | 7001 | four-seven-twelve-and-back | 53, 53 | held |
| 55aae86c | 7001 | joining-by-code | 21, 24 | held |
| P600, draft | 7001 | patients-in-a-backlog | 48, 48 | held |
| P600, draft | 7001 | patients-in-fragments | 48, 48 | held |
| P600, draft | 7001 | patients-withdraw | 53, 53 | held |
| P600, draft | 7001 | drawn-changes | 69, 74 | held |
| P600, draft | 7002 | patients-in-a-backlog | 48, 48 | held |
| P600, draft | 7002 | patients-in-fragments | 48, 48 | held |
| 1239d427 | 59179 | withdrawn-in-a-blink | 20, 20 | held |
| 1239d427 | 59179 | training-budgets | 1, 1 | held |
| 1239d427 | 59179 | large-models | 17, 17 | held |
| 1239d427 | 59179 | calm | 39, 39 | held |
| 1239d427 | 59179 | images | 34, 34 | held |
| 1239d427 | 59179 | forged-proofs | 21, 35 | held |
| 1239d427 | 59179 | lying-hospitals | 33, 64 | held |
| 1239d427 | 59179 | team-on-dsl | 10, 10 | held |
| 1239d427 | 59179 | busy-downlink | 16, 16 | held |
| 1239d427 | 59179 | prying | 7, 9 | held |
| 1239d427 | 59179 | lost-fragments | 32, 32 | held |
| 1239d427 | 59179 | missed-deadlines | 11, 13 | held |
| 1239d427 | 59179 | several-targets | 26, 38 | held |
| 1239d427 | 59179 | enrolment | 7, 10 | held |
| 1239d427 | 59179 | own-results | 9, 12 | held |
| 1239d427 | 59179 | low-threshold | 4, 8 | held |
| 1239d427 | 59179 | motions | 22, 21 | held |
| 1239d427 | 59179 | false-deals | 19, 19 | held |
| 1239d427 | 59179 | newcomer-never-comes | 14, 14 | held |
| 1239d427 | 59179 | upgrade-drawn-together | 55, 77 | held |
| 1239d427 | 59179 | drawn-together-of-12 | 36, 67 | held |
| 1239d427 | 59179 | drawn-changes-from-12 | 64, 72 | held |
| 1239d427 | 59179 | lying-member | 42, 42 | held |
| 1239d427 | 59179 | a-day-behind | 4, 4 | held |

## A whole run, with seed 77807

All 140 scenarios ran on 763fca57, fourteen at a time for 28 minutes, at a load between 40 and 100 when it was read. Of those, 138 held, and no score was wrong, lost or leaked. Load explains neither of the other two.

- *lost-first-score* stopped at [S310](bugs/S310-nothing-served-and-retired.md), which is open.
- *drawn-changes-from-12* had the liar with no report to make, as above. The mended scenario held with the same seed.

`bench faults` broke no promise on that commit, with seed 675749636 (54 scores) and with `--derail` and seed 969939004 (56 scores). Both drew four members.
A change to provers came afterwards, so the last fourteen rows try that. No scenario has the large circuits that it is for.

| commit | seed | scenario | counts | result |
| --- | --- | --- | --- | --- |
| 763fca57 | 77807 | withdrawals-and-two-losses | 10, 10 | held |
| 763fca57 | 77807 | patients-in-a-backlog | 48, 48 | held |
| 763fca57 | 77807 | patients-in-fragments | 48, 48 | held |
| 763fca57 | 77807 | removal-with-stayers-down | 37, 37 | held |
| 763fca57 | 77807 | restores-across-changes | 37, 50 | held |
| 763fca57 | 77807 | patients-leave-a-final | 6, 10 | held |
| 763fca57 | 77807 | four-seven-twelve-and-back | 56, 56 | held |
| 763fca57 | 77807 | patients-withdraw | 56, 56 | held |
| 763fca57 | 77807 | upgrade-and-growth | 51, 57 | held |
| 763fca57 | 77807 | hostile-models | 58, 58 | held |
| 763fca57 | 77807 | workers-and-sick-nodes | 101, 101 | held |
| 763fca57 | 77807 | joining-by-code | 21, 27 | held |
| 763fca57 | 77807 | sick-workers | 122, 122 | held |
| 763fca57 | 77807 | upgrade | 35, 41 | held |
| 763fca57 | 77807 | upgrade-on-copies | 36, 48 | held |
| 763fca57 | 77807 | drawn-changes | 66, 69 | held |
| 763fca57 | 77807 | shortlist | 36, 41 | held |
| 763fca57 | 77807 | l220 | 9, 9 | held |
| 763fca57 | 77807 | lost-first-score |  | **broken:** RUN |
| 763fca57 | 77807 | growth-and-disasters | 64, 64 | held |
| 763fca57 | 77807 | lost-score | 8, 2 | held |
| 763fca57 | 77807 | drawn-together | 40, 56 | held |
| 763fca57 | 77807 | lost-score-hidden | 8, 2 | held |
| 763fca57 | 77807 | l220-no-backups | 9, 9 | held |
| 763fca57 | 77807 | signed-loss | 9, 5 | held |
| 763fca57 | 77807 | drawn-together-of-12 | 41, 59 | held |
| 763fca57 | 77807 | drawn-changes-from-12 | 82, 85 | **broken:** 28 |
| 763fca57 | 77807 | l220-of-12 | 9, 9 | held |
| 763fca57 | 77807 | l220-no-backups-of-12 | 9, 9 | held |
| 763fca57 | 77807 | signed-loss-after-a-false-start | 9, 5 | held |
| 763fca57 | 77807 | lost-score-signed-twice | 8, 2 | held |
| 763fca57 | 77807 | upgrade-drawn-together | 55, 78 | held |
| 763fca57 | 77807 | overtaken-recovery | 9, 9 | held |
| 763fca57 | 77807 | withdrawn-backlog | 20, 20 | held |
| 763fca57 | 77807 | hot-backups | 41, 41 | held |
| 763fca57 | 77807 | withdrawn-in-a-blink | 20, 20 | held |
| 763fca57 | 77807 | enrolment | 14, 19 | held |
| 763fca57 | 77807 | withdrawn-backlog-of-12 | 20, 20 | held |
| 763fca57 | 77807 | disaster-after-a-handover | 26, 26 | held |
| 763fca57 | 77807 | busy-downlink | 16, 16 | held |
| 763fca57 | 77807 | repeated-disasters-of-7 | 40, 40 | held |
| 763fca57 | 77807 | lost-fragments | 32, 32 | held |
| 763fca57 | 77807 | narrow-rebuild | 172, 172 | held |
| 763fca57 | 77807 | busy-members | 32, 32 | held |
| 763fca57 | 77807 | repeated-disasters-of-4 | 80, 80 | held |
| 763fca57 | 77807 | missed-deadlines | 11, 13 | held |
| 763fca57 | 77807 | crashes-at-new-generations | 22, 22 | held |
| 763fca57 | 77807 | half-cut-hospital | 19, 29 | held |
| 763fca57 | 77807 | team-on-dsl | 10, 10 | held |
| 763fca57 | 77807 | broken-transfers | 15, 15 | held |
| 763fca57 | 77807 | backlog | 2060, 2060 | held |
| 763fca57 | 77807 | withdrawals | 15, 25 | held |
| 763fca57 | 77807 | self-test | 38, 59 | held |
| 763fca57 | 77807 | aimed-noise | 70, 70 | held |
| 763fca57 | 77807 | false-deals | 26, 26 | held |
| 763fca57 | 77807 | gone-for-good | 41, 46 | held |
| 763fca57 | 77807 | training-through-changes | 12, 13 | held |
| 763fca57 | 77807 | own-results | 9, 12 | held |
| 763fca57 | 77807 | drawn-disasters | 100, 88 | held |
| 763fca57 | 77807 | long-partition | 16, 16 | held |
| 763fca57 | 77807 | flood | 18, 18 | held |
| 763fca57 | 77807 | approvals | 18, 18 | held |
| 763fca57 | 77807 | prying | 13, 20 | held |
| 763fca57 | 77807 | reformed-forger | 134, 182 | held |
| 763fca57 | 77807 | a-fork | 9, 9 | held |
| 763fca57 | 77807 | rotten-ledger | 62, 62 | held |
| 763fca57 | 77807 | training-budgets | 1, 1 | held |
| 763fca57 | 77807 | all-at-once | 38, 52 | held |
| 763fca57 | 77807 | a-day-behind | 11, 11 | held |
| 763fca57 | 77807 | damaged-disks | 40, 40 | held |
| 763fca57 | 77807 | midnight | 120, 120 | held |
| 763fca57 | 77807 | slow-at-the-close | 21, 21 | held |
| 763fca57 | 77807 | training-with-dropouts | 18, 29 | held |
| 763fca57 | 77807 | stepped-clock | 27, 27 | held |
| 763fca57 | 77807 | time-and-number | 24, 24 | held |
| 763fca57 | 77807 | uneven-subgroups | 49, 88 | held |
| 763fca57 | 77807 | same-records | 54, 74 | held |
| 763fca57 | 77807 | lies-in-consensus-of-7 | 31, 31 | held |
| 763fca57 | 77807 | lies-in-consensus | 80, 80 | held |
| 763fca57 | 77807 | revoked-under-noise | 74, 81 | held |
| 763fca57 | 77807 | forged-proofs | 45, 73 | held |
| 763fca57 | 77807 | images | 35, 35 | held |
| 763fca57 | 77807 | wrong-clocks-of-7 | 49, 57 | held |
| 763fca57 | 77807 | wrong-clocks-years-on | 84, 92 | held |
| 763fca57 | 77807 | two-sets-under-one-key | 33, 33 | held |
| 763fca57 | 77807 | wrong-clocks | 87, 95 | held |
| 763fca57 | 77807 | revoked-before-a-final | 48, 59 | held |
| 763fca57 | 77807 | swapped-records | 39, 50 | held |
| 763fca57 | 77807 | lying-hospitals | 33, 64 | held |
| 763fca57 | 77807 | several-targets | 29, 43 | held |
| 763fca57 | 77807 | lying-members-of-7 | 43, 43 | held |
| 763fca57 | 77807 | lying-member | 44, 44 | held |
| 763fca57 | 77807 | motions | 31, 30 | held |
| 763fca57 | 77807 | newcomer-never-comes | 23, 23 | held |
| 763fca57 | 77807 | lost-disks-in-handovers | 15, 15 | held |
| 763fca57 | 77807 | low-threshold | 4, 8 | held |
| 763fca57 | 77807 | new-key | 20, 20 | held |
| 763fca57 | 77807 | replace-with-one-down | 16, 16 | held |
| 763fca57 | 77807 | replace-of-4 | 42, 42 | held |
| 763fca57 | 77807 | replace-of-12 | 24, 24 | held |
| 763fca57 | 77807 | quota-race | 60, 60 | held |
| 763fca57 | 77807 | handover-at-the-close | 41, 67 | held |
| 763fca57 | 77807 | resharing-of-7 | 83, 83 | held |
| 763fca57 | 77807 | resharing-of-4 | 148, 148 | held |
| 763fca57 | 77807 | awkward-final | 15, 23 | held |
| 763fca57 | 77807 | two-handovers | 80, 100 | held |
| 763fca57 | 77807 | close-in-an-outage | 23, 29 | held |
| 763fca57 | 77807 | large-models | 25, 25 | held |
| 763fca57 | 77807 | default-bins | 34, 42 | held |
| 763fca57 | 77807 | tight-budget | 80, 106 | held |
| 763fca57 | 77807 | final | 56, 74 | held |
| 763fca57 | 77807 | burst | 288, 288 | held |
| 763fca57 | 77807 | latecomers | 37, 80 | held |
| 763fca57 | 77807 | crashes-in-recovery | 105, 105 | held |
| 763fca57 | 77807 | power-cuts | 80, 80 | held |
| 763fca57 | 77807 | dropouts | 60, 95 | held |
| 763fca57 | 77807 | dying-disks | 134, 134 | held |
| 763fca57 | 77807 | twins-from-the-start | 105, 105 | held |
| 763fca57 | 77807 | twins | 122, 122 | held |
| 763fca57 | 77807 | most-disks-old | 39, 39 | held |
| 763fca57 | 77807 | twins-that-fall-silent | 176, 176 | held |
| 763fca57 | 77807 | most-disks-old-of-12 | 69, 69 | held |
| 763fca57 | 77807 | survivor-hiccups | 77, 77 | held |
| 763fca57 | 77807 | full-disks | 118, 127 | held |
| 763fca57 | 77807 | long-absence | 149, 149 | held |
| 763fca57 | 77807 | most-disks-lost | 45, 45 | held |
| 763fca57 | 77807 | most-disks-very-old | 77, 77 | held |
| 763fca57 | 77807 | sick-sandboxes | 89, 89 | held |
| 763fca57 | 77807 | lost-disks-of-12 | 29, 29 | held |
| 763fca57 | 77807 | quiet-ledger | 6, 6 | held |
| 763fca57 | 77807 | lost-disks | 69, 69 | held |
| 763fca57 | 77807 | any-nine | 9, 9 | held |
| 763fca57 | 77807 | calm | 39, 39 | held |
| 763fca57 | 77807 | mayhem-of-4 | 107, 107 | held |
| 763fca57 | 77807 | sick-hospitals | 91, 92 | held |
| 763fca57 | 77807 | mayhem-of-7 | 65, 65 | held |
| 763fca57 | 77807 | churn-of-4 | 107, 107 | held |
| 763fca57 | 77807 | bad-links | 94, 94 | held |
| 763fca57 | 77807 | churn-of-12 | 53, 53 | held |
| 763fca57 | 77807 | outages | 112, 112 | held |
| 763fca57, with the check of d4d98e8d | 77807 | drawn-changes | 68, 72 | held |
| 763fca57, with the check of d4d98e8d | 77807 | drawn-changes-from-12 | 84, 89 | held |
| e900cc5a | 73488 | patients-in-fragments | 48, 48 | held |
| e900cc5a | 73488 | calm | 39, 39 | held |
| e900cc5a | 73488 | self-test | 49, 80 | held |
| e900cc5a | 73488 | hostile-models | 65, 65 | held |
| e900cc5a | 73488 | patients-withdraw | 56, 56 | held |
| e900cc5a | 73488 | sick-hospitals | 91, 92 | held |
| e900cc5a | 73488 | burst | 288, 346 | held |
| e900cc5a | 73488 | churn-of-4 | 103, 103 | held |
| e900cc5a | 73488 | workers-and-sick-nodes | 102, 102 | held |
| e900cc5a | 73488 | forged-proofs | 57, 82 | held |
| e900cc5a | 73488 | drawn-together | 43, 77 | held |
| e900cc5a | 73488 | sick-workers | 122, 122 | held |
| e900cc5a | 73488 | drawn-changes-from-12 | 70, 78 | held |
| e900cc5a | 73488 | drawn-changes | 75, 91 | held |

## New inputs, masks, pairs, studies, leases and resumed transfers

Twenty scenarios were added, for what no client's record had been held against. They found no wrong, lost or leaked result.

- **Other inputs.** A judge for each kind of record would have left most promises untried on it. Instead a bundle, an embedding, an image or a row with gaps hides the same six features, and a model's first layers find them again. So every earlier check applies.
- **Masks** are worked out by brute force. On 168 regions that agreed with MONAI itself to 2·10⁻⁶. Exact totals must match to the step.
- **Pairs** are worked out patient by patient, with the intervals of Bonett and Price, of a t-test and of DeLong. A budget's cost is added up from the noise that each sum states, and that noise is measured.
- **Teams that spent whole budgets on 30 known patients** guessed 73%, 73%, 47%, 77% and 63% of outcomes on bundles, embeddings, masks, a summed loss and a study, and all with exact counts. The documents allow 77%.
- **Two probes, which are no scenarios,** gave five hospitals volumes from 2×5×5 to 40×48×48, and models that were slow or drew chequered masks. Sandboxes' peaks were within 2 MiB, and reports had one size.
  Processor time was within 1% before padding was measured. Afterwards it varied by up to 19% between hospitals, but the one with the slow values did not stand out. That is one run of each of six models.

One flaw was seen: with noise, a pair showed two accuracies for its first model, since one pooled 28 empty bins. The new form of pairs has no such figure.

Mistakes in the check, and the causes of the breaches below:

- The first wide network was not wide, since the client drops units that count for nothing. The scenario now reads each model's size.
- *refused-sets* tried all its flaws at one hospital, which had meanwhile enrolled its sound sets. *curious-teams* drew one model twice.
- Seeds 8001 and 8008: the judge failed on forms of score that it did not know. Under 8001 that ended the run, and *masks* and *pairs* held once their histories were judged again.
- Seed 8010: growth from four to twelve is now refused while a challenge runs. That run was ended, and the scenario now demands the refusal, and then gives `--expose`.
- Seeds 8011 and 8012: other work left the machine's disk with 6 GB for 100 s. Members turned submissions away, as promise 284 says, and their logs show it.
- Seed 8013: *breaking-line* took the team's own slow upload for a stall of the ledger. Its line now counts as a fault.

| commit | seed | scenario | counts | result |
| --- | --- | --- | --- | --- |
| f6244c59 | 8001 | patients-leave-pairs | 12, 12 | held |
| f6244c59 | 8001 | wide-networks | 24, 32 | held |
| f6244c59 | 8001 | study-through-a-recovery | 4, 4 | held |
| f6244c59 | 8001 | bundles | 70, 86 | held |
| f6244c59 | 8001 | frozen-encoder | 64, 68 | held |
| f6244c59 | 8001 | studies | 9, 12 | held |
| f6244c59 | 8001 | patients-leave-masks | 20, 20 | held |
| f6244c59 | 8001 | study-signed-away | 9, 5 | held |
| f6244c59 | 8002 | self-test | 41, 67 | held |
| f6244c59 | 8002 | wide-networks | 19, 26 | held |
| f6244c59 | 8002 | patients-withdraw | 50, 50 | held |
| f6244c59 | 8002 | images | 36, 36 | held |
| f6244c59 | 8002 | pairs | 69, 84 | held |
| f6244c59 | 8002 | several-targets | 25, 40 | held |
| f6244c59 | 8003 | patients-leave-losses | 24, 24 | held |
| f6244c59 | 8003 | forests | 45, 50 | held |
| f6244c59 | 8003 | chosen-figures | 45, 51 | held |
| 6e8ad4ee | 8004 | curious-teams |  | **broken:** RUN |
| 6e8ad4ee | 8004 | patients-leave-losses | 24, 24 | held |
| 6e8ad4ee | 8004 | patients-leave-masks | 20, 20 | held |
| 6e8ad4ee | 8004 | curious-teams | 66, 66 | held |
| 6e8ad4ee | 8004 | refused-sets | 4, 5 | **broken:** 113 289 292 420 86 |
| 6e8ad4ee | 8004 | refused-sets | 4, 5 | **broken:** SELF |
| 75ade10b | 8005 | missed-deadlines | 11, 13 | held |
| 75ade10b | 8005 | hostile-models | 67, 67 | held |
| 75ade10b | 8005 | busy-downlink | 16, 16 | held |
| 75ade10b | 8005 | lying-hospitals | 33, 64 | held |
| 75ade10b | 8005 | sick-hospitals | 91, 92 | held |
| 75ade10b | 8005 | half-cut-hospital | 21, 29 | held |
| 75ade10b | 8005 | dropouts | 63, 86 | held |
| 75ade10b | 8005 | withdrawn-backlog | 20, 20 | held |
| 75ade10b | 8005 | lost-fragments | 32, 32 | held |
| 75ade10b | 8005 | bundles | 70, 86 | held |
| 75ade10b | 8005 | masks | 70, 83 | held |
| 75ade10b | 8005 | sick-workers | 122, 122 | held |
| 75ade10b | 8005 | outages | 108, 108 | held |
| 75ade10b | 8005 | bad-links | 96, 96 | held |
| 75ade10b | 8006 | renewed-leases | 72, 72 | held |
| 75ade10b | 8006 | lapsed-leases | 50, 66 | held |
| 75c19235 | 8007 | patients-leave-pairs | 12, 12 | held |
| 75c19235 | 8007 | patients-in-fragments | 48, 48 | held |
| 75c19235 | 8007 | upgrade | 36, 42 | held |
| 75c19235 | 8007 | forged-proofs | 29, 48 | held |
| 75c19235 | 8007 | forests | 59, 64 | held |
| 75c19235 | 8007 | renewed-leases | 72, 72 | held |
| 75c19235 | 8007 | wide-networks | 28, 35 | held |
| 75c19235 | 8007 | frozen-encoder | 63, 67 | held |
| 75c19235 | 8007 | training-with-dropouts | 24, 34 | held |
| 4b2d501b | 8008 | pairs-by-any-figure |  | **broken:** RUN |
| 4b2d501b | 8008 | patients-leave-pairs |  | **broken:** RUN |
| 4b2d501b | 8008 | pairs |  | **broken:** RUN |
| f21175f8 | 8009 | losses-over-classes | 56, 71 | held |
| f21175f8 | 8009 | patients-leave-pairs | 18, 18 | held |
| f21175f8 | 8009 | pairs | 71, 94 | held |
| f21175f8 | 8009 | pairs-by-any-figure | 36, 50 | held |
| 945ee908 | 8010 | sick-sandboxes | 84, 84 | held |
| 945ee908 | 8010 | hostile-models | 57, 57 | held |
| 945ee908 | 8010 | large-models | 24, 24 | held |
| 945ee908 | 8010 | upgrade-and-growth | 51, 57 | held |
| 945ee908 | 8010 | masks | 70, 85 | held |
| 945ee908 | 8010 | four-seven-twelve-and-back |  | **broken:** RUN |
| 945ee908 | 8010 | growth-and-disasters | 68, 68 | held |
| 945ee908 | 8010 | drawn-changes-from-12 | 76, 87 | held |
| 9fa5a785 | 8011 | four-seven-twelve-and-back | 159, 159 | **broken:** 7 |
| 9fa5a785 | 8011 | restores-across-changes | 136, 163 | held |
| 9fa5a785 | 8012 | lost-first-score | 7, 1 | held |
| 9fa5a785 | 8012 | prying | 21, 25 | held |
| 9fa5a785 | 8012 | lying-member | 47, 47 | **broken:** 7 |
| 9fa5a785 | 8012 | team-on-dsl | 9, 9 | **broken:** 350 7 |
| 9fa5a785 | 8012 | images | 55, 55 | held |
| 9fa5a785 | 8012 | broken-transfers | 15, 15 | **broken:** 308 350 7 |
| a83ed7a5 | 8012 | lying-hospitals | 33, 64 | held |
| a83ed7a5 | 8012 | lying-member | 44, 44 | held |
| a83ed7a5 | 8012 | team-on-dsl | 10, 10 | held |
| a83ed7a5 | 8012 | broken-transfers | 15, 15 | held |
| 9fa5a785 | 8013 | breaking-line | 9, 9 | **broken:** 7 |
| 9fa5a785 | 8014 | prying | 18, 29 | held |

## A whole run, with seed 77381

All 160 scenarios ran on bb4f15ef, 22 at a time on 26 cores for 29 minutes, at a load between 60 and 510 when it was read. They gave over 11,000 scores, and the judge has checks for 123 promises.
Of the scenarios, 155 held, and no score was wrong, lost or leaked. The other five:

| scenario | what was seen | cause |
| --- | --- | --- |
| *half-cut-hospital* | **Proved scores waited up to 38 s,** where the limit is 25 and promise 104 says about 5. The hospital reached 8 of 12 members, so it got no coin, but it still delivered unproved reports. | **Open:** [S740](bugs/S740-other-reports-renew-the-lease.md). Each delivery renews its lease. |
| *team-on-dsl* | An upload of 16 MB at 5 Mbit/s took 32 s, where the line needs 26 and the limit is 30. It carried 1.03 times its size. | Probably the load, which is an inference. The limit stays. |
| *patients-in-fragments* | One score held patients who withdrew. | The check's. That score is dated before the withdrawal, and was on a board while the hospital was still cut off. Slow members had shown it as collecting, so its report passed for queued. |
| *flood* | A traceback in the flooder's log. | The check's: asyncio closed a connection twice. |
| *curious-teams* | The judge failed. | The check's: it compared a text with a number. |

The last three histories held when they were judged again, two of them by the mended judge. Nobody else has read those changes.
*breaking-line* held, but its receipts carry 1.5 to 1.6 times their size, and in one of the client's own trials 2.06, which is over that scenario's limit.

| commit | seed | scenario | counts | result |
| --- | --- | --- | --- | --- |
| bb4f15ef | 77381 | withdrawn-in-a-blink | 20, 20 | held |
| bb4f15ef | 77381 | withdrawn-backlog | 20, 20 | held |
| bb4f15ef | 77381 | patients-in-a-backlog | 48, 48 | held |
| bb4f15ef | 77381 | withdrawn-backlog-of-12 | 20, 20 | held |
| bb4f15ef | 77381 | upgrade | 48, 54 | held |
| bb4f15ef | 77381 | gone-for-good | 45, 52 | held |
| bb4f15ef | 77381 | disaster-after-a-handover | 39, 39 | held |
| bb4f15ef | 77381 | long-partition | 16, 16 | held |
| bb4f15ef | 77381 | upgrade-on-copies | 49, 69 | held |
| bb4f15ef | 77381 | reformed-forger | 139, 194 | held |
| bb4f15ef | 77381 | narrow-rebuild | 183, 183 | held |
| bb4f15ef | 77381 | all-at-once | 43, 61 | held |
| bb4f15ef | 77381 | repeated-disasters-of-7 | 62, 62 | held |
| bb4f15ef | 77381 | four-seven-twelve-and-back | 147, 147 | held |
| bb4f15ef | 77381 | drawn-together | 50, 65 | held |
| bb4f15ef | 77381 | repeated-disasters-of-4 | 108, 108 | held |
| bb4f15ef | 77381 | crashes-at-new-generations | 40, 40 | held |
| bb4f15ef | 77381 | any-nine | 9, 9 | held |
| bb4f15ef | 77381 | calm | 39, 39 | held |
| bb4f15ef | 77381 | upgrade-and-growth | 51, 57 | held |
| bb4f15ef | 77381 | long-absence | 217, 217 | held |
| bb4f15ef | 77381 | backlog | 2060, 2060 | held |
| bb4f15ef | 77381 | upgrade-drawn-together | 67, 100 | held |
| bb4f15ef | 77381 | sick-sandboxes | 90, 90 | held |
| bb4f15ef | 77381 | churn-of-4 | 103, 121 | held |
| bb4f15ef | 77381 | quiet-ledger | 6, 6 | held |
| bb4f15ef | 77381 | sick-hospitals | 91, 92 | held |
| bb4f15ef | 77381 | drawn-together-of-12 | 54, 87 | held |
| bb4f15ef | 77381 | churn-of-12 | 65, 65 | held |
| bb4f15ef | 77381 | most-disks-lost | 45, 45 | held |
| bb4f15ef | 77381 | lost-disks | 73, 73 | held |
| bb4f15ef | 77381 | most-disks-old | 45, 45 | held |
| bb4f15ef | 77381 | lost-disks-of-12 | 33, 33 | held |
| bb4f15ef | 77381 | outages | 109, 109 | held |
| bb4f15ef | 77381 | drawn-disasters | 109, 97 | held |
| bb4f15ef | 77381 | bad-links | 100, 100 | held |
| bb4f15ef | 77381 | mayhem-of-4 | 107, 107 | held |
| bb4f15ef | 77381 | drawn-changes | 69, 78 | held |
| bb4f15ef | 77381 | growth-and-disasters | 75, 75 | held |
| bb4f15ef | 77381 | mayhem-of-7 | 74, 74 | held |
| bb4f15ef | 77381 | most-disks-very-old | 99, 99 | held |
| bb4f15ef | 77381 | breaking-line | 9, 9 | held |
| bb4f15ef | 77381 | survivor-hiccups | 95, 95 | held |
| bb4f15ef | 77381 | power-cuts | 92, 92 | held |
| bb4f15ef | 77381 | most-disks-old-of-12 | 72, 72 | held |
| bb4f15ef | 77381 | crashes-in-recovery | 111, 111 | held |
| bb4f15ef | 77381 | low-threshold | 4, 8 | held |
| bb4f15ef | 77381 | dying-disks | 138, 138 | held |
| bb4f15ef | 77381 | quota-race | 60, 60 | held |
| bb4f15ef | 77381 | large-models | 26, 26 | held |
| bb4f15ef | 77381 | full-disks | 125, 133 | held |
| bb4f15ef | 77381 | tight-budget | 80, 106 | held |
| bb4f15ef | 77381 | latecomers | 41, 71 | held |
| bb4f15ef | 77381 | new-key | 20, 20 | held |
| bb4f15ef | 77381 | twins-from-the-start | 100, 100 | held |
| bb4f15ef | 77381 | awkward-final | 15, 23 | held |
| bb4f15ef | 77381 | close-in-an-outage | 18, 24 | held |
| bb4f15ef | 77381 | lost-disks-in-handovers | 16, 16 | held |
| bb4f15ef | 77381 | twins | 125, 125 | held |
| bb4f15ef | 77381 | replace-of-4 | 47, 47 | held |
| bb4f15ef | 77381 | drawn-changes-from-12 | 84, 94 | held |
| bb4f15ef | 77381 | replace-with-one-down | 20, 20 | held |
| bb4f15ef | 77381 | dropouts | 69, 125 | held |
| bb4f15ef | 77381 | newcomer-never-comes | 30, 30 | held |
| bb4f15ef | 77381 | twins-that-fall-silent | 162, 162 | held |
| bb4f15ef | 77381 | burst | 288, 288 | held |
| bb4f15ef | 77381 | default-bins | 39, 47 | held |
| bb4f15ef | 77381 | final | 55, 70 | held |
| bb4f15ef | 77381 | replace-of-12 | 29, 29 | held |
| bb4f15ef | 77381 | motions | 35, 33 | held |
| bb4f15ef | 77381 | time-and-number | 24, 24 | held |
| bb4f15ef | 77381 | lying-hospitals | 33, 64 | held |
| bb4f15ef | 77381 | resharing-of-4 | 150, 150 | held |
| bb4f15ef | 77381 | resharing-of-7 | 94, 94 | held |
| bb4f15ef | 77381 | lying-member | 52, 52 | held |
| bb4f15ef | 77381 | lying-members-of-7 | 53, 53 | held |
| bb4f15ef | 77381 | two-sets-under-one-key | 38, 38 | held |
| bb4f15ef | 77381 | hostile-models | 69, 69 | held |
| bb4f15ef | 77381 | revoked-under-noise | 74, 83 | held |
| bb4f15ef | 77381 | swapped-records | 47, 62 | held |
| bb4f15ef | 77381 | handover-at-the-close | 49, 81 | held |
| bb4f15ef | 77381 | same-records | 54, 74 | held |
| bb4f15ef | 77381 | images | 44, 44 | held |
| bb4f15ef | 77381 | two-handovers | 80, 102 | held |
| bb4f15ef | 77381 | a-day-behind | 8, 8 | held |
| bb4f15ef | 77381 | revoked-before-a-final | 48, 57 | held |
| bb4f15ef | 77381 | lies-in-consensus-of-7 | 37, 37 | held |
| bb4f15ef | 77381 | lies-in-consensus | 84, 84 | held |
| bb4f15ef | 77381 | slow-at-the-close | 29, 29 | held |
| bb4f15ef | 77381 | training-budgets | 1, 1 | held |
| bb4f15ef | 77381 | midnight | 120, 120 | held |
| bb4f15ef | 77381 | a-fork | 9, 9 | held |
| bb4f15ef | 77381 | flood |  | **broken:** RUN |
| bb4f15ef | 77381 | prying | 24, 41 | held |
| bb4f15ef | 77381 | stepped-clock | 34, 34 | held |
| bb4f15ef | 77381 | approvals | 18, 18 | held |
| bb4f15ef | 77381 | own-results | 9, 12 | held |
| bb4f15ef | 77381 | several-targets | 36, 51 | held |
| bb4f15ef | 77381 | wrong-clocks | 97, 105 | held |
| bb4f15ef | 77381 | damaged-disks | 44, 44 | held |
| bb4f15ef | 77381 | wrong-clocks-of-7 | 57, 65 | held |
| bb4f15ef | 77381 | aimed-noise | 70, 70 | held |
| bb4f15ef | 77381 | wrong-clocks-years-on | 97, 105 | held |
| bb4f15ef | 77381 | training-with-dropouts | 26, 39 | held |
| bb4f15ef | 77381 | forged-proofs | 52, 79 | held |
| bb4f15ef | 77381 | false-deals | 36, 36 | held |
| bb4f15ef | 77381 | training-through-changes | 16, 16 | held |
| bb4f15ef | 77381 | uneven-subgroups | 52, 99 | held |
| bb4f15ef | 77381 | self-test | 47, 68 | held |
| bb4f15ef | 77381 | rotten-ledger | 97, 97 | held |
| bb4f15ef | 77381 | bundles | 70, 79 | held |
| bb4f15ef | 77381 | frozen-encoder | 64, 69 | held |
| bb4f15ef | 77381 | forests | 55, 63 | held |
| bb4f15ef | 77381 | withdrawals-and-two-losses | 10, 10 | held |
| bb4f15ef | 77381 | wide-networks | 28, 36 | held |
| bb4f15ef | 77381 | busy-downlink | 16, 16 | held |
| bb4f15ef | 77381 | missed-deadlines | 11, 13 | held |
| bb4f15ef | 77381 | workers-and-sick-nodes | 102, 106 | held |
| bb4f15ef | 77381 | lost-fragments | 32, 32 | held |
| bb4f15ef | 77381 | busy-members | 32, 32 | held |
| bb4f15ef | 77381 | team-on-dsl | 10, 10 | **broken:** 7 |
| bb4f15ef | 77381 | patients-in-fragments | 48, 48 | **broken:** 4 520 82 |
| bb4f15ef | 77381 | sick-workers | 110, 110 | held |
| bb4f15ef | 77381 | patients-leave-a-final | 6, 10 | held |
| bb4f15ef | 77381 | broken-transfers | 15, 15 | held |
| bb4f15ef | 77381 | half-cut-hospital | 28, 46 | **broken:** 37 |
| bb4f15ef | 77381 | enrolment | 19, 24 | held |
| bb4f15ef | 77381 | patients-withdraw | 69, 69 | held |
| bb4f15ef | 77381 | chosen-figures | 56, 66 | held |
| bb4f15ef | 77381 | lost-score | 8, 2 | held |
| bb4f15ef | 77381 | patients-leave-losses | 24, 24 | held |
| bb4f15ef | 77381 | lost-first-score | 7, 1 | held |
| bb4f15ef | 77381 | lost-score-hidden | 8, 2 | held |
| bb4f15ef | 77381 | losses-over-classes | 56, 60 | held |
| bb4f15ef | 77381 | lost-score-signed-twice | 8, 2 | held |
| bb4f15ef | 77381 | l220 | 9, 9 | held |
| bb4f15ef | 77381 | l220-no-backups | 9, 9 | held |
| bb4f15ef | 77381 | hot-backups | 51, 51 | held |
| bb4f15ef | 77381 | curious-teams |  | **broken:** RUN |
| bb4f15ef | 77381 | removal-with-stayers-down | 46, 46 | held |
| bb4f15ef | 77381 | restores-across-changes | 42, 65 | held |
| bb4f15ef | 77381 | signed-loss | 9, 5 | held |
| bb4f15ef | 77381 | overtaken-recovery | 9, 9 | held |
| bb4f15ef | 77381 | l220-no-backups-of-12 | 9, 9 | held |
| bb4f15ef | 77381 | l220-of-12 | 9, 9 | held |
| bb4f15ef | 77381 | signed-loss-after-a-false-start | 9, 5 | held |
| bb4f15ef | 77381 | joining-by-code | 30, 38 | held |
| bb4f15ef | 77381 | withdrawals | 15, 25 | held |
| bb4f15ef | 77381 | renewed-leases | 72, 72 | held |
| bb4f15ef | 77381 | refused-sets | 4, 5 | held |
| bb4f15ef | 77381 | study-through-a-recovery | 4, 4 | held |
| bb4f15ef | 77381 | patients-leave-masks | 20, 20 | held |
| bb4f15ef | 77381 | lapsed-leases | 50, 66 | held |
| bb4f15ef | 77381 | studies | 9, 12 | held |
| bb4f15ef | 77381 | pairs | 71, 87 | held |
| bb4f15ef | 77381 | shortlist | 36, 41 | held |
| bb4f15ef | 77381 | study-signed-away | 9, 5 | held |
| bb4f15ef | 77381 | patients-leave-pairs | 18, 18 | held |
| bb4f15ef | 77381 | masks | 70, 85 | held |
| bb4f15ef | 77381 | pairs-by-any-figure | 36, 50 | held |

## After the last fixes, with seed 43080

The 40 scenarios nearest to the later fixes ran on b22d8f71, and 39 held. *half-cut-hospital* was one of those, and S740 is still open.
*signed-loss* did not run to its end, and was not judged. The seed emptied all three folders in reach, so the operators signed away the whole ledger, and the scenario does not admit the hospitals again. That gap is the check's, and is **not mended.**

| commit | seed | scenario | counts | result |
| --- | --- | --- | --- | --- |
| b22d8f71 | 43080 | sick-sandboxes | 76, 76 | held |
| b22d8f71 | 43080 | large-models | 26, 26 | held |
| b22d8f71 | 43080 | hostile-models | 64, 64 | held |
| b22d8f71 | 43080 | lost-first-score | 7, 1 | held |
| b22d8f71 | 43080 | lost-score | 8, 2 | held |
| b22d8f71 | 43080 | signed-loss |  | **broken:** RUN |
| b22d8f71 | 43080 | a-fork | 9, 9 | held |
| b22d8f71 | 43080 | bundles | 61, 71 | held |
| b22d8f71 | 43080 | images | 45, 45 | held |
| b22d8f71 | 43080 | upgrade | 45, 51 | held |
| b22d8f71 | 43080 | team-on-dsl | 10, 10 | held |
| b22d8f71 | 43080 | broken-transfers | 15, 15 | held |
| b22d8f71 | 43080 | study-signed-away | 9, 5 | held |
| b22d8f71 | 43080 | restores-across-changes | 67, 115 | held |
| b22d8f71 | 43080 | training-through-changes | 14, 15 | held |
| b22d8f71 | 43080 | flood | 11, 11 | held |
| b22d8f71 | 43080 | four-seven-twelve-and-back | 105, 105 | held |
| b22d8f71 | 43080 | curious-teams | 66, 66 | held |
| b22d8f71 | 43080 | patients-in-fragments | 48, 48 | held |
| b22d8f71 | 43080 | half-cut-hospital | 11, 17 | held |
| b22d8f71 | 43080 | narrow-rebuild | 171, 171 | held |
| b22d8f71 | 43080 | drawn-together | 43, 74 | held |
| b22d8f71 | 43080 | lost-disks-of-12 | 31, 31 | held |
| b22d8f71 | 43080 | breaking-line | 9, 9 | held |
| b22d8f71 | 43080 | enrolment | 7, 10 | held |
| b22d8f71 | 43080 | lies-in-consensus | 67, 67 | held |
| b22d8f71 | 43080 | self-test | 43, 69 | held |
| b22d8f71 | 43080 | lying-member | 49, 49 | held |
| b22d8f71 | 43080 | drawn-changes | 70, 81 | held |
| b22d8f71 | 43080 | drawn-together-of-12 | 44, 54 | held |
| b22d8f71 | 43080 | calm | 39, 39 | held |
| b22d8f71 | 43080 | refused-sets | 4, 5 | held |
| b22d8f71 | 43080 | long-absence | 167, 167 | held |
| b22d8f71 | 43080 | same-records | 54, 69 | held |
| b22d8f71 | 43080 | signed-loss-after-a-false-start | 9, 5 | held |
| b22d8f71 | 43080 | l220 | 9, 9 | held |
| b22d8f71 | 43080 | masks | 65, 78 | held |
| b22d8f71 | 43080 | patients-leave-masks | 20, 20 | held |
| b22d8f71 | 43080 | churn-of-12 | 51, 52 | held |
| b22d8f71 | 43080 | pairs-by-any-figure | 36, 50 | held |
