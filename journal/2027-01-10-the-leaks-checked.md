# The fixes for leaks and lost data, checked

An independent test, which wrote none of the code, tried to break them by reading, by a search of its own, and on real nodes. It began on 03d400a6, and ended on 9bf66310.

## What it found

| fault | how it was shown | fix |
| --- | --- | --- |
| After a migration, a challenge on shared records summed a hospital that its subgroups had kept out ([P1401](bugs/P1401-a-joined-cell-brings-a-subgroup-in.md)). | read, and then a state that version 3 made | e9021eb2 |
| Subgroups that no sum had counted could exclude every hospital from the first challenge on those records. | the search | e9021eb2 |
| An old sum that was just over the limit could lose its cover. A model's new score then took a hospital from 77% to 99.7%. | the search, and a case of ten hospitals | 5aac9d56 |
| `hospital withdraw` called the members whenever a listed challenge had yet to open, so they saw when it ran. | `strace` on a real hospital: two connections, and none without that challenge | 61f6d865 |
| The page gave today's threshold as if for good, though a removal lowers it for past reports. It promised withdrawals from a training set that allows none. | read beside `hospital check`'s own findings | 4229f4c7 |
| `final shortlist` read the board before it asked whether that was complete. | read only | f1935804 |
| The outside judge faulted *refused-sets* for an accuracy that was rightly left out. It went by honest noise, 0.033, and not by the noise that is allowed for. | the scenario | 2e89e6f6; it now also faults a figure that is shown past that limit |

## What is left

- A model with two old scores over different cohorts can show more of an exposed hospital with one new score. [The limit](../docs/limits.md) had said two. One of the 1,200 migrated histories has this, in a subgroup, for a hospital that was told.
- The migration stops more than privacy needs. In 38 of the 1,200, it excludes hospitals though it finds none exposed; that was 83 before the fix. It excludes from all challenges on the records at once, and goes by subgroups' ranges.
  Nor does it look at models: if each that has a narrow score also has a full one, joining the cells would show nothing new.
- A hospital that cannot write its witness warns and reports, as in version 3. Promise 1142 had not said so, and now does.
- Three mistakes get only the classifier's advice: a flag written as 1 and 2, a 0 for a missing value in 97% of rows, and Fahrenheit in 40% of rows.

## The search

Version 3's own code played 1,200 drawn histories, of 6 to 25 hospitals at first, with log-normal sizes. They had brief and long absences, latecomers, revocations, finals, training, and up to three challenges on the same records with subgroups of their own.
Version 4 migrated each and played 14 more steps. It played 600 more from the start. Reports were made up, and the rules were real.

A linear program in SciPy, which shares nothing with `ledger/dominance`, then tried each hospital against each observer, on the true sizes of the sets and of the subgroups. It had 29,317 sums before the fixes.

| question | before the fixes | after |
| --- | --- | --- |
| Do the new sums alone expose anybody? | never | never |
| Does any one old sum, with all the new ones, expose anybody whom it hid? | never | never |
| Do all the sums expose anybody whom the old ones hid? | 2 histories | 1 |
| Was an exposed hospital not told? | never | never |
| Hospitals excluded from the first challenge, in all | 2,357 | 1,998 |

The 600 were played only before the fixes, which change nothing but the migration. The search missed P1401, which needs a rare history.

## What held on real nodes

| tried | result |
| --- | --- |
| Hospitals of 50,000, 50,000, 300, 300 and 300 records | `up --check` says why no score can come, and none came in five minutes. |
| A larger budget for training: with no fingerprint, an empty one, an earlier page's, another hospital's, one for other overrides, and after a rejoining | Each is refused. The right one is taken. |
| Twenty sets, each with one quirk | Five wrong units, a pair of swapped columns, two stand-ins and five empty or nearly empty columns are refused. Four sound sites pass. The other three are above. |
| Eleven withdrawals under load, each with a kill 0.4 to 5.4 s later, and then an older copy of the whole machine, with or without its data folder | Six had succeeded, and after each of those the hospital reported nothing until it had the patient again. The next scores were exactly those without the patients. |
| Leaving a challenge after a rejoining, and then four kinds of restore from between the two | None rejoined. |
| Eight kills under load | The hospital went on each time, and every count was right. |
| `hospital audit` after the folder was lost | It passes reports from before and after withdrawals. With one value of the records changed, it refuses. |

By reading: a report's note takes a digest of the records that no commitment gives, so the key alone does not open it. The coin gives each count a sign of its own, which the allowance for a liar needs.

## The tests that these fixes changed

All were read, with the changed promises. Panels that stood at the old limit stand at the new one, the checker and the outside judge are stricter, and the tests that went were of guesses, of the screen or of the memo for each task.

| eased | judgement |
| --- | --- |
| The test of intervals' coverage moved to version 3's figures. | With honest noise that is the stricter one. With exact counts it left version 4 untried, which is given back. |
| Studies in two tests got a larger ε or more patients, and an interval may be wider by the allowance. | That is the stated price of allowing for a liar. |
| The test of chance got other seeds after a failure. | Its bound is now 15%, and was 34%. |
| A withdrawal must leave its hospital's record unchanged, and no longer the whole ledger. | Other hospitals now post each minute. Any entry of its own would show in that record. |
| The outside check and the workloads take "not yet saved" for a withdrawal. | It must then hold earlier. But no outside scenario waits for a success. |

## Not tried

Real losses of power, and snapshots of block devices. F380, and F731 beyond its tests, were only read. The search had no comparisons, no noise, and no histories of versions 1 and 2. No real hospital's records were used,
no memo was timed on a network, and the hospital's guide was followed only through its test and `up`. No set was corrected by hand.

## A second independent test

It took each of e9021eb2, 5aac9d56 and 61f6d865 out again, and their tests failed.

- **A withdrawal still showed its time, under the defaults.** It called the members, under the hospital's key, if a set that the node had yet to serve had the patient or no ids. It now asks no member: `enrolment.AWithdrawalAsksNoMember`.
  The price is that it cannot refuse over such a set. The patient is withdrawn, the command says to delete the row if the challenge has not opened, and the node stops a set whose terms cannot leave the patient out. That was already so with no member in reach.
  To keep unserved sets' terms in the data folder would give the refusal back, and was not built. One test on real nodes now has a score before it expects that refusal.
- **The shortlist's order has a test,** which fails without it. A first try, with a pending score, passed either way: the fault needs a second score that begins after the pending ones were counted.
- **The migration's exclusions held** under reading and 3,000 drawn histories of the cohorts' own property test. No new state of version 3 was made, so shared records were only read.
