# A withdrawal waits for what has begun to leave

**The problem.** A withdrawal broke off each report that no quorum had, and sent it again with the same proved ciphertexts. Nothing else did that, so a member could tell ([P982](bugs/P982-a-recalled-report-shows.md)).
It was the third leak from the same recall, after P780 and P981. Each earlier fix had narrowed what a withdrawal does on the wire. This one has it do nothing there.

**The choice.** A withdrawal takes effect when its command succeeds. Until then each signed report is in one of three states.

| state | what a withdrawal does |
| --- | --- |
| nothing has been handed to a stream | takes it back, and has its last step made again. No member has seen the first |
| some has, and no quorum has acknowledged it | waits |
| a quorum has acknowledged it | nothing: it has left |

So that a dead line cannot keep the command waiting, a report in the second state is given up once it has not been getting through to a quorum for 10 s. That timer never looks at who has withdrawn.
The next report has a new seed, as after a restart. It runs only on sets whose patients can withdraw.

**The options that lost.** They were worked through, and not built.

| option | why not |
| --- | --- |
| Break off as before, with a new proof | The report is late by the proof's time, which anyone sees: P780. |
| Wait with no timer | A hospital whose node is cut off could not confirm a withdrawal without a restart. |
| Start the timer at the withdrawal | A report that is given up would then always mean a withdrawal. |
| A fixed life for each report | One that crawls up a narrow line would never arrive, and a slow rush would prove everything twice. |
| Keep the proof when the timer ends | It shows no more, and costs 2 ms in place of a proof. But it repeats ciphertexts, against promise 21. |
| Wait for unsent reports too | The command would take as long as the backlog, and all of that would have the patient in it. |

**What it costs.** The command takes as long as the slowest report on its way, or 11 to 15 s on a dead line, and says so if that is over its `--timeout`.
A line that dies under a proved report for over 10 s costs that proof again, with or without a withdrawal. An unproved model or a gradient does not run again.
The next report waits for a quorum to be in reach, for 10 s at first and up to five minutes, or a long outage would cost one proof after another.

**Found on the way.** Two more things showed a withdrawal. A report that a quorum had was made again if the ledger took over 4 s to count it.
And a new attempt after a refusal kept its seed, so its ciphertexts changed only if a patient had withdrawn.
