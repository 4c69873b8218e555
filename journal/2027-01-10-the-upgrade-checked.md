# The upgrade to version 4, checked independently

Versions 1, 2 and 3 were built from 821eeec, 3cb015e and d62c38d, run as real consortia, killed under load, and upgraded by the guide.
No run lost a confirmed submission, changed a score's counts or metrics, or showed a second sum of a tally. Four faults were found, all in what an operator or a team is told to do.

## What was promised

The [guide](../docs/guides/upgrading.md) and promises 32, 122, 304, 471, 472 and 1692 say:

- What was confirmed as saved keeps its number, every score its figures, and every receipt verifies.
- Enrolments, key, budget, cohorts, withdrawals and closed results go on. No hospital enrols again, and no tally is summed twice.
- Pending scores, second scores, finals, jobs and changes of members end, if a safe cohort is left.
- Any node may be killed at any point, or come late or on an empty disk. A member that cannot upgrade says why, and the old program can still run its folder.
- The audit names what rests on signatures, and goes on from saved progress. Either end of a link says who must upgrade.

## Method

Scripts drove the command line, with the set-up and faults of `tools/outside` and a checker of their own. They were not kept. All shared three cores of a busy machine, so no time here is a measurement.

Members were killed up to 0.2 s apart while submissions came in. Except in rolling upgrades and changes of members, one then started alone, and its files' hashes were compared. All but a late one were started five times, and some killed again after 0.2 to 1.8 s.
The checker held each answer against the later boards, each known model's score against counts in the clear, and ran `verify` and `audit`. That no tally has two sums, and that no enrolment changed, is the audit's word, beside the unchanged figures.

A *full* run had 11 hospitals, sampled proofs, and challenges with exact counts and subgroups, with noise and a final, and with a close a second before the kill. From version 2 on, a fourth had 100 patients withdraw before the upgrade and 100 after.
One hospital had been away, one was upgraded late, and two training jobs were started 6 s before the kill. Every listed score's receipt was verified. A *short* run had five hospitals, two challenges, and a fifth of the receipts.

## Results

Full runs, the first four on af9ae098 and the last three on 850cec1e:

| from | members, by height at the kill | scores shown and kept | saved before; awaiting their score | against the clear | receipts, new and old | `hospital audit` |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 145, 145, 145 and late, empty | 34 | 31; 9 | 70 | 70, 13 | 8 |
| 2 | 163, 163, 155, late | 35 | 28; 6 | 66 | 66, 17 | 16 |
| 3 | 194, 193, 194 and late, empty | 36 | 27; 5 | 65 | 65, 17 | 12 |
| 3 | five at 193, late, empty | 40 | 27; 5 | 62 | 62, 17 | 12 |
| 1 | 121, 121, 113, late | 36 | 32; 9 | 73 | 73, 13 | 12 |
| 2 | 159, 159, 159 and late, empty | 41 | 30; 7 | 63 | 63, 17 | 16 |
| 3 | 184, 184, 179, late | 40 | 28; 6 | 64 | 64, 17 | 12 |

All passed, and the finals and jobs ended. The audit named the blocks that it had not run, and only the later ones when given the progress of version 2 or 3.
With one member late and another empty among four, the rest waited and named the late one. In the second and third runs the script reported new submissions as refused: their challenge had closed by then, [after a wait](#seen-and-left).
The first four judged withdrawals only on the confusion matrix, whose noise can be half of their effect, and the first started new jobs where it meant to follow the old. The last three mended both, and brought the late hospitals back after 15 s.
There, each score after a withdrawal was within 20 of the clear in every bin, with a sigma of 6.3, and 90 to 110 from the counts with everyone in.

| other runs | from | on | result |
| --- | --- | --- | --- |
| a late member; one behind with one empty; both with a late one among seven | 3; 1; 2 | af9ae098; 81bb5a2d | passed |
| loss of power in place of every kill | 1, 2, 3 | 0646ba83 | passed |
| killed within 3 s of approving a fifth member (four runs), or a removal from five | 2, 3 | 0646ba83, 81bb5a2d | passed, and each change ended |
| through versions 2 and 3 first, with and without the last switch of rules | 1 | 0646ba83 | passed |
| after an earlier recovery; members replaced one at a time | 3 | 0646ba83 | passed |
| every member put back on a copy from before the upgrade: with witnesses, without, and passing for the original | 3, 1, 2 | af9ae098, 0646ba83 | all waited for `member recover`, which refused `--nothing-lost` where there were witnesses. The hospitals that were looked at then stopped at the fork. |
| a hospital loses its folder, its witness and its list of withdrawals | 3 | 0646ba83 | it reported nothing until the list was back. The largest error was then 15 without those patients, and 97 with them. Another's retirement held too. |
| the same | 2 | 0646ba83 | **the patients were counted again, and the retirement was lost**: see below |
| two of 11 hospitals hold three quarters of the records | 3, 1 | 0646ba83 | all 11 were excluded, as the rules say. Saved submissions waited and said why, and new ones were refused. From version 3, the jobs stopped, a final left the two out, and the audit named them. The script cannot judge this, so both were read from the commands' output and not finished. A run from version 2 was stopped before its upgrade. |
| back to the old programs after hospitals and one member had started the new | 2, 3; 1 | af9ae098, 0646ba83 | passed; **failed** |
| a damaged log; a damaged manifest | 3 | 0646ba83, 81bb5a2d | passed; **failed**, and passed once mended |
| an old client and hospital with new members; a new client with old ones | 1, 2, 3; 1, 3 | af9ae098 | each said who must upgrade |
| version 3's tutorial on the old `up`, and again with the new one on that folder | 1, 2, 3 | af9ae098 | every command worked. The model without noise took quota again, as the changelog says. |

Two first runs from version 1 failed in the script, which gave `submit` a flag that it did not have yet.

## The faults

| fault | cure |
| --- | --- |
| One member could stall an upgrade for good, by showing the base and never signing, if another was ahead or on a copy. Those who had signed could not go back, and `member recover --without` it was refused as needless. This came from reading, and a test showed it. | Members that are left out no longer count: `recovery.OperatorsCanLeaveOutAMemberThatNeverSigns`. |
| A damaged old ledger told its operator to delete the upgrade's copy of it, which changed nothing. The copy was also left behind. | `recovery.TheCureForADamagedOldLedgerNamesItAndNotItsCopy` |
| A job that the migration stopped blamed other jobs. | Its reason names both causes. |
| Version 1 cannot open a hospital's folder once version 4 has started on it, so the way back from a failed migration was shut. | The guide has such a hospital copy its folder first. Going back on that copy was not tried. |

## What the reading found sound

- **No block that is given up was decrypted.** Old members share as soon as their own ledger shows a seal, with no certificate. But every version's threshold is the quorum, and a quorum has signed that it ran no later block.
- **A sealed tally keeps its noise.** The migration leaves it as it is, and its coin is named as in versions 1 and 3. An unsealed one may get another draw, but only one sum is ever sealed.
- **A member that is behind does not know that a change of members is ready,** and so asks for fewer answers. If a later block was decided, though, some honest signer has run the base, and does know.

## Seen and left

- Version 2 put neither withdrawals nor retirements on the ledger. So until a hospital's first memo under version 4, its list and its folder are their only record, as they were before.
- With every hospital of a panel excluded, its pending submissions and finalists wait for new hospitals, or to be set aside. Promise 1692 says so, and promise 304 does not.
- From versions 2 and 3, with one hospital still away and another not yet upgraded, scores on the challenge with subgroups waited about two minutes, on af9ae098 and with a `stall` of 20 s. The two seem to have left no cohort until a patch was made. Under [today's patience](2027-01-10-patience.md) that could be hours, so hospitals should be upgraded first, as the guide says. It was not compared with a consortium that had no upgrade.
- The sentence on a proof's bound is worded as today for old scores. From version 2, a bound in it read 0.1513 for 0.1512.

## Not tried

A running member that lies, and a state that the rules cannot migrate, have only unit tests. No kill left heights that needed the old program to level them, or was shown to fall on a change that was ready.
Nor did any run have a panel that loses only some hospitals, images, unproved models, workers, shared records, a shortlist, the Python package, over seven members or over 100 scores.

## A second independent test

The tests of 0646ba83 and 3b326f39 fail without them, and no new fault was shown. Each of six kinds of file in an old ledger was altered, and then removed. Eleven cases opened, or named the real folder and left no copy; a harmed log did not pass for intact.
An altered table ends the process with the right cure, and the next start removes that copy.

By reading only: a liar that is left out may hold the last signature of the members' own plan, and show it to one member while the others take the operators'. Each honest member enters only one, so only one can have a quorum, but the odd member would have to start on an empty folder.
