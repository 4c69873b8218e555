# A withdrawal waits for its memo, and no report does

**The problem.** `hospital withdraw` succeeded after a local write, so a machine that was lost before the next memo lost a confirmed withdrawal ([F140](bugs/F140-a-withdrawal-before-its-memo.md)).
To narrow that window, each task had posted a memo and each report had waited for it. That cost a score a block and a turn of the feed of duties, and the ledger up to two entries for each report.
If posting timed out, the node never looked whether the memo had come, so on very slow disks no report left at all.

**The choice.** The wait moves from the reports to the command. A withdrawal is in force at once, and succeeds once the ledger's memo is of a list with its patients.

- The command neither posts nor reads the ledger, since members would see when it ran. The node copies each memo that the ledger shows into its data folder, and the command opens that.
- An idle node posts once a minute, and no longer every ten, since a person now waits for it. All hospitals do so at the full minute, and so share a block or two. That is 57,600 entries a day from 40 hospitals.
- A node whose owed tallies change posts one as soon as 5 s have passed since its last. So in a rush it posts a fortieth as many as it makes reports, and a node that only waits posts none.
- Each memo leaves 100 ms after it was begun. The first version had no such slot, and a long list's few milliseconds would have shown in memos that are all due at one moment.

**What it gains by itself.** 4 members and 8 hospitals on four cores of a busy machine, 80 ms apart, with 10 ms for a sync, the template's withdrawals and a linear model a second. Old and new ran in turn, 25 scores each, all checked.

| | median wait, s | slowest, s | a member's CPU-s for a score |
| --- | --- | --- | --- |
| a memo for each task | 2.32, 2.12, 2.04 | 2.98, 2.76, 2.83 | 0.137, 0.139, 0.127 |
| no wait | 1.24, 1.28, 1.28 | 1.49, 1.83, 1.79 | 0.119, 0.117, 0.109 |

**What is given up.** A withdrawal that is not yet saved can be in a counted report for up to about 5 s before a memo has it. If the whole machine is lost just then, the patient is counted again until the operator,
whose command has failed, runs it again. Before, that was so only for a withdrawal during the report's own task. The budget allows for each score's withdrawals by itself, so it holds either way.

**The options that lost.** They were worked through, and not built.

| option | why not |
| --- | --- |
| No memos for work at all | Scores could leave a patient out for a minute before the ledger knew. |
| The memo in the commitment | Only sampled proofs have one, so small sets, unproved models and training would keep the wait. It also misses a withdrawal between the commitment and the report. |
| Read the last counted report's note at each start | Reports are counted out of order, and those outside a cohort are pruned. So it narrows the window and does not close it, and a start would depend on the archive. |
| A memo with each report, and no wait | It keeps an entry from each hospital in nearly every block. |
| Wait only if a withdrawal is unsaved | The wait would show the withdrawal. |
