# A hospital keeps a sealed memo on the ledger

**The problem.** A machine that is restored from an old backup has forgotten withdrawals, and nothing on it can show that ([K2](bugs/K2-withdrawal-lost-with-the-machine.md)). The ledger must not learn of them, or of their times.

**The choice.** A sign of life can carry 96 bytes that only the hospital can read, and the ledger keeps the last. They hold the number of withdrawn patients, the exclusive or of a keyed hash of each, and a bit for each set that `report = false` has retired.
The node reads them with its enrolments, so before it has any seat, and again before each report. It posts them at its start, with each task and report and every ten minutes, whoever has withdrawn.

A list may have grown since the memo, in any order, as when the operator enters the lost ids again after a new one. So the check is whether some of its hashes give the digest, which is Gaussian elimination.
It chooses among at most 192, so a wrong list passes with a chance of 2⁻⁶⁴. Beyond 96 patients the earliest must stay first in the file.

**The options that lost** were worked through, and not built.

| option | why not |
| --- | --- |
| Post at each withdrawal | It closes [F140](bugs/F140-a-withdrawal-before-its-memo.md) for a hospital that is connected, and shows everyone when a patient withdrew. |
| Post every 10 s, and have the command wait | 345,000 entries a day from 40 hospitals, on a ledger that would never be idle. |
| A memo in each report | The node would have to find and fetch its last sealed report on every panel at each start, and reports are archived and pruned. |
| The ids themselves | Their size shows their number, or is 100 for each set in every memo. |
| A count alone | A restored machine that takes one new withdrawal has the old count again. |

**What it costs.** Up to two small entries for each report, which waits for the first, at hospitals whose patients can withdraw. A list that is lost for good needs `withdrawn_replaces`, which names that memo's digest and so cannot excuse a later loss.
It was not measured under load.
