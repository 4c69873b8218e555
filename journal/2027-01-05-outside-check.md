# The outside check, run by run

[The frozen list](../docs/promises.md) has what the requirements and the documents promise. [The outside check](../tools/outside/README.md)
runs every node as its own process, breaks nodes under load, records what clients send and get back, and holds that record against the list.
It was written from the documents, and shares no code with Tallyboard. `make test-outside` runs it.

Every run goes in this file, whether it held or not. No scenario's limits, timing, load or seed may change. A scenario may gain just the
setting that a fix adds, and each such edit is listed here. The latest runs are those of [pass 4](#pass-4).

## Pass 1

**Its last check, [the fifth](#the-fifth-check), found no promise broken, but the check's own self-test could not finish.** The first follows here.

The list and the check came into the repository. The list gained D81 to D119, for what the documents have promised since ba3a578. The check
needed no change to speak the present formats.

All its 47 scenarios ran once, seven at a time, on 32 cores that other work kept busy. That was before this pass's fixes, but for the first
ones to CI. **Four scenarios broke four promises, and a known bug explains each breach.** No saved submission was lost, and no count was wrong.

| promise | what was seen | bug |
| --- | --- | --- |
| D1 | Three of four members were restored from backups. They answered from heights 241, 311 and 315, after 331 had been seen. | L5 |
| B10 | Twenty published scores changed their `coverage` once hospitals had enrolled late, and 13 also their bound and `could_move`. Counts and metrics stayed. | W15 |
| D10 | Twelve scores stayed ranked apart after their hospital was back, with 29% of the budget unspent and no second score due. | S4 |
| D13 | After one hospital's absence, three of four teams were refused their tenth score of ten. | S1 |
| D10 | The members lowered t to 2 after a close, and four second scores stayed due for good. | S11 |

L5 is a race, so the other scenarios of restored members prove little by holding once.

**One scenario had gone blind.** *sick-hospitals* kills sandboxes while they run models that cannot be proved. A hospital now evaluates those
very models in its own process, so the signals no longer meet a run of one. That scenario stays as it is, and the new *sick-sandboxes* repeats
its signals with a model that only ONNX Runtime can run. It ran by itself, and held through 1,580 signals. No other scenario, and nothing in
the judge, changed.

**Two settings were added** by the fix that requires proofs by default: `inference = "provable"` in each challenge that has a `proof_sample` and
does not name `inference`, and `allow_unproved_models = true` at each hospital. An independent reading found that they only restore the earlier
defaults. Seven scenarios then ran again, and held. Since unproved scores now have a table of their own, most scenarios wait their whole 40 s for
second scores before the last survey.

**Not done then:** other seeds; any scenario for D81 to D119; and members or hospitals that lie, other than twins.

### Between the two checks

Single scenarios ran while the fixes were made. Their counts were not kept, so the table below lacks them.

- *latecomers* **broke B4 and D28** on seeds 1, 2, 3, 7 and 4242, through the first fix of [W13](bugs/W13-probabilities-as-logits.md), which has since been replaced.
- *calm* and *replace-of-12* (seed 3) each **broke B10** once, over the new field `not_ranked`. A board gives it in place of `rank`, and the judge took it for part of the score.
- The runs for [L5](bugs/L5-restore-forks.md) are in its file.

### The second check

After most of the fixes, all 48 scenarios ran with the fresh seed 611030, eight at a time, on 32 cores that other work overloaded. The eight that had
failed before, or that restore most members, ran beside them with seeds 1, 3 and 4242, and three of those with 2 and 7 too.
**Of these 78 runs, one broke promises.** No saved submission was lost, and no count was wrong. The fixes that came after commit C are left to the third check.

*sick-sandboxes* **broke B8 and D3**. Nothing was published for 45 s with every node up, and four scores came over 60 s after the last fault.
The fix of [S5](bugs/S5-failing-model.md) held each error of a sandbox against the model, even where the child was killed before it had one. If the hospital's
own trial then happened to pass, it rested the model for 10 s, and after one more such error for 80 s. The next rest would have been over ten minutes.

An independent reading went through every edit to the check since it came in.

| edit | verdict |
| --- | --- |
| `inference = "provable"`, `allow_unproved_models = true` | Just the settings that a fix added. |
| *sick-sandboxes* and its model | An addition. The other scenarios draw the same models as before. |
| B10 lets `not_ranked` change | As strict: like `rank`, it depends on the other scores of the board. |
| D15 lists scores with no rank last | **Eased, and restored.** Any noisy score could have lost its rank and stood below worse ones. The judge now works out the noise itself, and wants a rank unless that could account for the figure. Two more doctored histories show it. |
| *replace-of-12* is refused t = 7, and then asks for the quorum | Allowed, but **eased, and restored.** t was the quorum already, so D25 would have held had the change never been carried out. The judge now wants the roster's number to rise. |

The histories of all 78 runs were judged again by the stricter D15 and D25, and held.

The same reading went through the promises. In the frozen list only D25's words changed. But these no longer stand as they were listed:

- D62: a hospital that is in no cell cannot keep a team out, and stays out itself, so approval can change a cohort ([P23](bugs/P23-approval-while-waiting.md)).
- D102, D103, D105 and half of D104 lapsed with the evaluator that they describe ([P10](bugs/P10-models-in-the-hospitals-process.md)).
- D106 and D107 say nothing, since no member stands by ([W22](bugs/W22-every-vouch-is-checked.md)).
- D114's "nearly always with none" lapsed: with no sample, a model is not sent.
- D15 and D69: with noise, a figure may be left out and a score may have no rank ([W1](bugs/W1-figures-made-of-noise.md)).
- D46 is broken for large circuits ([S16](bugs/S16-large-circuits-wait.md)).

**Still not done:** any scenario for D81 to D119, and members or hospitals that lie, other than twins.

### The third check

At commit E, which has the replaced fix of S5, all 48 scenarios ran once with the fresh seed 346713, twelve at a time, on 32 cores that other work shared. *sick-sandboxes* ran beside
them with seed 611030, and held. **Of these 49 runs, one broke a promise, through a bug that is not fixed at commit E.** No saved submission was lost, and no count was wrong.

*mayhem-of-4* **broke D18**, and with it D52: an honest member whose disk had been emptied went on record as having "voted twice at height 45". It was not run again.
The cause is read from the logs and the code, and has not been reproduced:

1. Two of the four members were stopped. So only one peer could hear the member's vote in round 0 of that height.
2. The member lost its disk. That one peer was stopped just before the member started again, and the other two were back.
3. `askPeers` in `member/recovery` waits for enough peers to make a quorum, and 200 ms more. Those two knew of no such vote, so the member voted in that round again, differently.
4. The peer came back, met both votes, and reported them.

The fix of [L10](bugs/L10-all-restart-together.md) covers only peers that answer.

Before this check, whoever replaced the fix of S5 ran *sick-sandboxes* and *sick-hospitals* with seed 611030, and reported that both held. The table has those two runs on that word, without counts.

### The fourth check

All of it ran on ten cores, with up to fifteen scenarios at a time, which overloaded them. **No saved submission was lost, and no count was wrong.** No run that broke a promise was repeated to make it pass.

The check as it stood at ba3a578 stops in its set-up, for want of the two settings. It differed from the one here only by the edits that are listed above, and by pinning its packages.

At commit F, all 48 scenarios ran with the fresh seed 727297. **Seven broke a promise, five of them by the judge's own fault.**

| promise | what was seen | bug |
| --- | --- | --- |
| D18 | In *mayhem-of-4* an honest member whose disk had been emptied "voted twice at height 178". One peer was paused while it asked for its votes. That peer was back 0.2 s before the member voted, but was not asked again. | [L62](bugs/L62-witness-away.md) |
| D8 | In *sick-hospitals* a score took 118 s. A hospital had run no model for a minute. | [X10](bugs/X10-sandboxes-wait-a-minute.md) |
| D14 | Five scenarios drew one linear model whose two logits always add up to 1.0078. It was scored rightly, with no proof, and said so. [models.md](../docs/reference/models.md#proved-models) excepted such a model already at ba3a578, and the judge did not know that. | the judge's |

Then, at the same commit, the scenarios of restored and replaced members ran with seeds 1, 2, 3, 7, 4242 and three fresh ones, and *tight-budget*, *latecomers* and *low-threshold* with the first five. **All 55 runs held.**

**Twelve scenarios are new.** The runs from while they were written are in the table too. One of those that stopped, of *same-records*, was judged all the same, and showed
two mistakes in the new judgements: a label's NaN was not given the default class, and `budget_spent` was taken for a share of the challenge's part. It holds now that those are mended.

| scenario | what it adds |
| --- | --- |
| *lying-member*, *lying-members-of-7* | f members give teams, readers, hospitals and the audit stale, garbled and made-up answers, false refusals and false coin shares, and drop reports |
| *lying-hospitals* | signed false reports of eight kinds, and several commitments for one tally |
| *swapped-records*, *two-sets-under-one-key* | records that change after enrolment, and twins with other records, before the opening and after |
| *revoked-under-noise*, *revoked-before-a-final* | revocations while small budgets are used up, and one that leaves no cohort |
| *hostile-models* | 22 models that must be refused, and models that give NaN or crawl |
| *several-targets*, *time-and-number*, *same-records*, *images* | D81, D83 to D87, D89, D90, D92 to D94 and D97 to D99, some only in part |

*time-and-number* **broke D72**: [X11](bugs/X11-partly-enrolled.md). Its first run counted that under D84, since the check did not yet keep what a command says on stderr.

At commit H, after further fixes, all 60 scenarios ran with the fresh seed 937418. **Only *time-and-number* broke a promise,** D72 again.

Commit I has the fix of L62. There *mayhem-of-4* ran with both seeds that had shown that bug, and eight scenarios of lost disks and power cuts ran with the fresh seed 709063. All ten held.
But their longest stalls were 4 to 22 s, where 30 are allowed, against 2 to 5 s at commit H. [The fix lengthened them](#the-stalls-after-the-fix-of-l62).

Commit J has the fix of X10. There *sick-hospitals* and *sick-sandboxes* held with seed 727297, which shows little, since that hang is rare. Nothing else has run since commit I.

These edits touch the scenarios that were there. No limit, timing, load or seed changed, and they draw the same models as before.

| edit | verdict |
| --- | --- |
| `member mark-archive`, after `member init`, by the fix of L60 | Read independently: just the step that the fix added, without which no evidence would be archived. |
| D14 wants no proof of two logits whose weights are opposites and whose biases add up to 1 ± 1/128, and a proof of every other linear model or network | The five histories hold under it, and two doctored ones show that it is strict both ways. It is read below. |
| D18 sees up to 1,000 lies, and not the last 20. D29 wants no revoked hospital in a later score. D72 wants every error as JSON | Stricter, with a doctored history for D29 and for D72. |
| D18 excuses a node that told a lie. D7, D9 and D10 count a hospital that stays out of a challenge on the same records as gone. D13 holds such a challenge to its part of the budget | Only new scenarios have such nodes or challenges. |

An independent reading went through every edit to the check since the third.

| edit | verdict |
| --- | --- |
| D14 and the two logits | As strict. The judge was wrong: models.md excepted "two scores that nearly add up to 1" at ba3a578, and the product's limit was 1/64 then as now. The exception covers only sums that are constant and within that, and the judge wants no proof there. |
| D15 takes a score's `tables` in place of its own figures, and allows it a rougher bound for luck | **Eased, and restored.** That went by what the system answered, so in the old scenarios a score with such a field would have had its own figures unchecked. It now goes by the challenge's terms, and a doctored history shows it. |
| D15 takes a missing figure for one that is left out | **Eased, and restored** for challenges with one label, where the judge had failed on that. |
| The search for plaintext passes over a score with `tables` | **Eased, and restored** in the same way. |
| D18's lies, D29, D72, and what counts as a score | Stricter. |
| D18's liars, and D7, D9, D10 and D13 on the same records | As strict: only `liars.py` records a lie, and with no `same_records_as`, `takes` or `leaves` each new term is empty or 1. |
| The set-up, the clients and the doctored histories | Their defaults give the old scenarios the same records, models, commands and doctors. |

With the restored judge, *self-test* held with seed 1, and *several-targets* **broke D23** through the check's own fault. Its teams sent 16 bins for a time with noise, and the default had since become 24, so
they were rightly refused. They now send 24. D15 also learned that a board by `clipped_mae`, the new name of a noisy MAE, puts the least first. After those two edits,
*several-targets* and *same-records* held with seed 1. An independent reading then went through both, and ran neither scenario again.

| edit | verdict |
| --- | --- |
| 24 bins for a time with noise | Just the setting that a fix changed, and as strict. metrics.md gives 24, and these are the very bins that the check sends with exact counts. A number keeps its 16. |
| D15 and `clipped_mae` | As strict. The new name gets the order and the allowance that `mae` had with noise. As before, nothing checks why a noisy error has no rank. |

**Still not done:** members that lie to each other, other than twins; a hospital that makes a false proof of its own; wrong clocks and upgrades; and D82, D88, D91, D95, D96, D100, D101 and D110 to D119, but for a part of D116.

### The stalls after the fix of L62

These runs, which are not in the last table, had seed 709063 and members that logged each round. They shared four busy cores, two or three at a time, and all held. The figures are the longest stalls in seconds.

| scenario | with no silence after a start | with the fix of L62 | and that of [L80](bugs/L80-skips-lengthen-waits.md) |
| --- | --- | --- | --- |
| mayhem-of-4 | 3 | 3, and 22 at commit I | 7 |
| mayhem-of-7 | 4 | 10 | 3 |
| crashes-in-recovery | 4 | begun, and stopped to free the cores | 3 |
| lost-disks | 2 | not run | 2 |
| most-disks-old-of-12 | 3 | not run | 3 |
| power-cuts | 3 | not run | 3 |

The stall of 10 s was spent in skips from round 88 on, and that of 7 s in skips up to round 34. The one of 22 s did not come back.
With both fixes, *mayhem-of-4* also held with the seeds that had shown L62, 346713 and 727297, and *replace-of-4* with 709063. Their longest stalls were 2, 3 and 2 s.

### The fifth check

It ran on 32 cores that other work overloaded, and nothing in the check changed for it. **No promise was broken in the 104 runs that were judged.** No run was repeated.

At commit L, 43 of the 60 scenarios ran with the fresh seed 595982, eight at a time, and held. Then the last fixes were in, and that run was stopped to free the cores.
Eight scenarios were cut short and not judged, and the table names them. Nine had not begun: *two-sets-under-one-key*, *revoked-under-noise*, *revoked-before-a-final*, *hostile-models*,
*several-targets*, *time-and-number*, *same-records*, *images* and *self-test*.

At commit M, after the last fixes, all 60 ran with the fresh seed 360106, fourteen at a time. *time-and-number* ran beside them with seed 937418, which had shown
[X11](bugs/X11-partly-enrolled.md), and held. The longest stall was 10 s, in *sick-sandboxes*. No other was over 5 s.

**The run of all 60 still ended in an error, through the check's own fault,** and printed no table by promise. The history of *self-test* could not be doctored:

1. At most 16 teams wait for a score at once. All 16 places were taken just after two members came back.
2. So the submission that is made while a hospital is down did not wait for its score. The hospital was back after 4 s, and all 40 scores had all 12 hospitals.
3. Four of the 37 doctors need a score that lacks a hospital, or its second score. Three found none and raised an error, and `absent_hospital_is_named` changed nothing.

The kept history was then judged by itself. It holds, and the other 33 doctored histories are caught. So this check did not show that the judge catches those four.
That race in *self-test* is not mended. What the fourth check left undone is still not done.

### Every run

Commit A is "Fetch a block that gossip fails to bring, name the cure for a damaged manifest, and pause a node that is starting".
Commit B is "Record the first pass of the outside check, and have it kill sandboxes at work again", which has this pass's first fixes.
Commit C is "Take only exponentials for rounded probabilities, so that no logits are misread".
Commit D is "Try a failing model again soon after trouble with the machine has passed", which replaced the fix of S5.
Commit E is "Record that the desk with proofs, noise and faults holds on enough cores".
Commit F is "Record what the fixes cost in speed".
Commit G is "Extend the outside check with nodes that lie, revocations under noise, hostile models, several targets and shared records".
Commit H is "Add the last runs to the trial as a new user".
Commit I is "Stop no ordinary model for what the bins for noise lose of a small sample by chance".
Commit J is "Record the outside check of all sixty scenarios, and of the fix for a vote that only an absent member heard".
Commit K is "Let no specialist hospital and no later challenge's subgroups stall a challenge, and restore the judge's hold on old scenarios".
Commit L is "Say what to do whichever write meets a full disk".
Commit M is "Check late reports on large circuits one by one, so two hospitals cannot keep the large room (R50), and record attempts to break the newest fixes".
"Held" means that no promise which the scenario tries was broken.

| date | commit | seed | scenario | saved | scores | faults | result | bug |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2027-01-05 | A | 1 | calm | 39 | 39 | 0 | held |  |
| 2027-01-05 | A | 1 | churn-of-4 | 113 | 113 | 34 | held |  |
| 2027-01-05 | A | 1 | churn-of-12 | 60 | 60 | 53 | held |  |
| 2027-01-05 | A | 1 | outages | 125 | 125 | 10 | held |  |
| 2027-01-05 | A | 1 | bad-links | 104 | 104 | 4 | held |  |
| 2027-01-05 | A | 1 | sick-hospitals | 91 | 92 | 10 | held |  |
| 2027-01-05 | A | 1 | sick-sandboxes | 90 | 90 | 9 | held |  |
| 2027-01-05 | A | 1 | quiet-ledger | 6 | 6 | 31 | held |  |
| 2027-01-05 | A | 1 | long-partition | 16 | 16 | 5 | held |  |
| 2027-01-05 | A | 1 | mayhem-of-4 | 125 | 125 | 139 | held |  |
| 2027-01-05 | A | 1 | mayhem-of-7 | 71 | 71 | 166 | held |  |
| 2027-01-05 | A | 1 | lost-disks | 70 | 70 | 23 | held |  |
| 2027-01-05 | A | 1 | lost-disks-of-12 | 24 | 24 | 24 | held |  |
| 2027-01-05 | A | 1 | most-disks-lost | 45 | 45 | 14 | held |  |
| 2027-01-05 | A | 1 | most-disks-old | 40 | 40 | 8 | held |  |
| 2027-01-05 | A | 1 | most-disks-very-old | 71 | 71 | 8 | **broke D1** | L5 |
| 2027-01-05 | A | 1 | survivor-hiccups | 77 | 77 | 9 | held |  |
| 2027-01-05 | A | 1 | most-disks-old-of-12 | 54 | 54 | 24 | held |  |
| 2027-01-05 | A | 1 | full-disks | 126 | 141 | 47 | held |  |
| 2027-01-05 | A | 1 | power-cuts | 104 | 104 | 56 | held |  |
| 2027-01-05 | A | 1 | dying-disks | 154 | 154 | 19 | held |  |
| 2027-01-05 | A | 1 | crashes-in-recovery | 106 | 106 | 49 | held |  |
| 2027-01-05 | A | 1 | long-absence | 168 | 168 | 2 | held |  |
| 2027-01-05 | A | 1 | twins | 142 | 142 | 10 | held |  |
| 2027-01-05 | A | 1 | twins-that-fall-silent | 198 | 198 | 4 | held |  |
| 2027-01-05 | A | 1 | twins-from-the-start | 104 | 104 | 10 | held |  |
| 2027-01-05 | A | 1 | dropouts | 64 | 117 | 18 | held |  |
| 2027-01-05 | A | 1 | gone-for-good | 36 | 40 | 6 | held |  |
| 2027-01-05 | A | 1 | latecomers | 27 | 36 | 13 | **broke B10** | W15 |
| 2027-01-05 | A | 1 | tight-budget | 77 | 85 | 1 | **broke D10, D13** | S4 (D10), S1 (D13) |
| 2027-01-05 | A | 1 | burst | 288 | 288 | 29 | held |  |
| 2027-01-05 | A | 1 | backlog | 2060 | 2060 | 12 | held |  |
| 2027-01-05 | A | 1 | large-models | 21 | 21 | 17 | held |  |
| 2027-01-05 | A | 1 | quota-race | 60 | 60 | 6 | held |  |
| 2027-01-05 | A | 1 | final | 53 | 73 | 39 | held |  |
| 2027-01-05 | A | 1 | close-in-an-outage | 16 | 22 | 7 | held |  |
| 2027-01-05 | A | 1 | awkward-final | 15 | 18 | 23 | held |  |
| 2027-01-05 | A | 1 | low-threshold | 4 | 4 | 1 | **broke D10** | S11 |
| 2027-01-05 | A | 1 | new-key | 20 | 20 | 1 | held |  |
| 2027-01-05 | A | 1 | replace-of-4 | 35 | 35 | 14 | held |  |
| 2027-01-05 | A | 1 | replace-of-12 | 24 | 24 | 33 | held |  |
| 2027-01-05 | A | 1 | resharing-of-4 | 199 | 199 | 15 | held |  |
| 2027-01-05 | A | 1 | resharing-of-7 | 107 | 107 | 35 | held |  |
| 2027-01-05 | A | 1 | newcomer-never-comes | 26 | 26 | 9 | held |  |
| 2027-01-05 | A | 1 | two-handovers | 80 | 102 | 46 | held |  |
| 2027-01-05 | A | 1 | handover-at-the-close | 42 | 74 | 8 | held |  |
| 2027-01-05 | A | 1 | motions | 22 | 21 | 12 | held |  |
| 2027-01-05 | A | 1 | self-test | 41 | 64 | 3 | held |  |
| 2027-01-05 | B | 1 | calm, without the two settings | | | | stopped in its set-up: hospitals rightly refused unproved models | none |
| 2027-01-05 | B | 1 | calm, self-test, sick-sandboxes, final, motions, dropouts | | | | stopped in their set-up: a slip in the check, since undone, wrote `inference` twice | none |
| 2027-01-05 | B | 1 | sick-sandboxes | 90 | 90 | 9 | held |  |
| 2027-01-05 | B | 1 | self-test | 40 | 63 | 3 | held |  |
| 2027-01-05 | B | 1 | motions | 23 | 22 | 12 | held |  |
| 2027-01-05 | B | 1 | calm | 39 | 39 | 0 | held |  |
| 2027-01-05 | B | 1 | replace-of-4 | 35 | 35 | 14 | held |  |
| 2027-01-05 | B | 1 | close-in-an-outage | 16 | 22 | 7 | held |  |
| 2027-01-05 | B | 1 | lost-disks | 71 | 71 | 23 | held |  |
| 2027-01-05 | C | 611030 | calm | 39 | 39 | 0 | held |  |
| 2027-01-05 | C | 611030 | quiet-ledger | 6 | 6 | 31 | held |  |
| 2027-01-05 | C | 611030 | sick-sandboxes | 90 | 90 | 9 | **broke B8, D3** | the fix of S5 |
| 2027-01-05 | C | 611030 | sick-hospitals | 91 | 92 | 10 | held |  |
| 2027-01-05 | C | 611030 | churn-of-4 | 105 | 105 | 44 | held |  |
| 2027-01-05 | C | 611030 | churn-of-12 | 53 | 58 | 66 | held |  |
| 2027-01-05 | C | 611030 | bad-links | 96 | 96 | 4 | held |  |
| 2027-01-05 | C | 611030 | outages | 114 | 114 | 10 | held |  |
| 2027-01-05 | C | 611030 | mayhem-of-4 | 114 | 114 | 134 | held |  |
| 2027-01-05 | C | 611030 | lost-disks | 73 | 73 | 23 | held |  |
| 2027-01-05 | C | 611030 | most-disks-old | 37 | 37 | 8 | held |  |
| 2027-01-05 | C | 611030 | most-disks-lost | 40 | 40 | 14 | held |  |
| 2027-01-05 | C | 611030 | lost-disks-of-12 | 29 | 29 | 24 | held |  |
| 2027-01-05 | C | 611030 | long-partition | 16 | 16 | 5 | held |  |
| 2027-01-05 | C | 611030 | mayhem-of-7 | 68 | 68 | 152 | held |  |
| 2027-01-05 | C | 611030 | most-disks-very-old | 74 | 74 | 8 | held |  |
| 2027-01-05 | C | 611030 | survivor-hiccups | 86 | 86 | 9 | held |  |
| 2027-01-05 | C | 611030 | most-disks-old-of-12 | 62 | 62 | 24 | held |  |
| 2027-01-05 | C | 611030 | power-cuts | 94 | 94 | 56 | held |  |
| 2027-01-05 | C | 611030 | dying-disks | 131 | 131 | 19 | held |  |
| 2027-01-05 | C | 611030 | crashes-in-recovery | 123 | 123 | 49 | held |  |
| 2027-01-05 | C | 611030 | full-disks | 119 | 120 | 41 | held |  |
| 2027-01-05 | C | 611030 | twins | 124 | 124 | 10 | held |  |
| 2027-01-05 | C | 611030 | long-absence | 160 | 160 | 2 | held |  |
| 2027-01-05 | C | 611030 | gone-for-good | 38 | 42 | 11 | held |  |
| 2027-01-05 | C | 611030 | twins-from-the-start | 105 | 105 | 10 | held |  |
| 2027-01-05 | C | 611030 | latecomers | 31 | 46 | 13 | held |  |
| 2027-01-05 | C | 611030 | tight-budget | 80 | 110 | 1 | held |  |
| 2027-01-05 | C | 611030 | dropouts | 62 | 108 | 18 | held |  |
| 2027-01-05 | C | 611030 | twins-that-fall-silent | 174 | 174 | 4 | held |  |
| 2027-01-05 | C | 611030 | quota-race | 60 | 60 | 8 | held |  |
| 2027-01-05 | C | 611030 | large-models | 26 | 26 | 17 | held |  |
| 2027-01-05 | C | 611030 | burst | 288 | 288 | 23 | held |  |
| 2027-01-05 | C | 611030 | backlog | 2060 | 2060 | 17 | held |  |
| 2027-01-05 | C | 611030 | low-threshold | 4 | 8 | 1 | held |  |
| 2027-01-05 | C | 611030 | close-in-an-outage | 19 | 25 | 7 | held |  |
| 2027-01-05 | C | 611030 | awkward-final | 15 | 18 | 16 | held |  |
| 2027-01-05 | C | 611030 | new-key | 20 | 20 | 1 | held |  |
| 2027-01-05 | C | 611030 | final | 57 | 73 | 51 | held |  |
| 2027-01-05 | C | 611030 | replace-of-4 | 43 | 43 | 13 | held |  |
| 2027-01-05 | C | 611030 | newcomer-never-comes | 26 | 26 | 9 | held |  |
| 2027-01-05 | C | 611030 | replace-of-12 | 29 | 29 | 35 | held |  |
| 2027-01-05 | C | 611030 | motions | 28 | 27 | 7 | held |  |
| 2027-01-05 | C | 611030 | resharing-of-4 | 144 | 144 | 54 | held |  |
| 2027-01-05 | C | 611030 | resharing-of-7 | 91 | 91 | 95 | held |  |
| 2027-01-05 | C | 611030 | self-test | 38 | 55 | 3 | held |  |
| 2027-01-05 | C | 611030 | handover-at-the-close | 37 | 61 | 8 | held |  |
| 2027-01-05 | C | 611030 | two-handovers | 80 | 95 | 58 | held |  |
| 2027-01-05 | C | 1 | low-threshold | 4 | 8 | 1 | held |  |
| 2027-01-05 | C | 1 | tight-budget | 80 | 110 | 1 | held |  |
| 2027-01-05 | C | 1 | latecomers | 28 | 37 | 13 | held |  |
| 2027-01-05 | C | 1 | most-disks-very-old | 77 | 77 | 8 | held |  |
| 2027-01-05 | C | 1 | replace-of-12 | 23 | 23 | 33 | held |  |
| 2027-01-05 | C | 1 | most-disks-old | 41 | 41 | 8 | held |  |
| 2027-01-05 | C | 1 | survivor-hiccups | 91 | 91 | 9 | held |  |
| 2027-01-05 | C | 1 | most-disks-old-of-12 | 63 | 63 | 24 | held |  |
| 2027-01-05 | C | 2 | low-threshold | 4 | 8 | 1 | held |  |
| 2027-01-05 | C | 2 | tight-budget | 80 | 109 | 1 | held |  |
| 2027-01-05 | C | 2 | latecomers | 18 | 25 | 13 | held |  |
| 2027-01-05 | C | 3 | low-threshold | 4 | 8 | 1 | held |  |
| 2027-01-05 | C | 3 | tight-budget | 80 | 109 | 1 | held |  |
| 2027-01-05 | C | 3 | latecomers | 30 | 48 | 13 | held |  |
| 2027-01-05 | C | 3 | most-disks-very-old | 71 | 71 | 8 | held |  |
| 2027-01-05 | C | 3 | replace-of-12 | 26 | 26 | 27 | held |  |
| 2027-01-05 | C | 3 | most-disks-old | 45 | 45 | 8 | held |  |
| 2027-01-05 | C | 3 | survivor-hiccups | 75 | 75 | 9 | held |  |
| 2027-01-05 | C | 3 | most-disks-old-of-12 | 60 | 60 | 24 | held |  |
| 2027-01-05 | C | 7 | low-threshold | 4 | 8 | 1 | held |  |
| 2027-01-05 | C | 7 | tight-budget | 80 | 110 | 1 | held |  |
| 2027-01-05 | C | 7 | latecomers | 40 | 52 | 13 | held |  |
| 2027-01-05 | C | 4242 | low-threshold | 4 | 8 | 1 | held |  |
| 2027-01-05 | C | 4242 | tight-budget | 80 | 110 | 1 | held |  |
| 2027-01-05 | C | 4242 | latecomers | 40 | 67 | 13 | held |  |
| 2027-01-05 | C | 4242 | most-disks-very-old | 78 | 78 | 8 | held |  |
| 2027-01-05 | C | 4242 | replace-of-12 | 27 | 27 | 32 | held |  |
| 2027-01-05 | C | 4242 | most-disks-old | 42 | 42 | 8 | held |  |
| 2027-01-05 | C | 4242 | survivor-hiccups | 79 | 79 | 9 | held |  |
| 2027-01-05 | C | 4242 | most-disks-old-of-12 | 65 | 65 | 24 | held |  |
| 2027-01-05 | C | 1 | self-test, with the stricter judge | 41 | 65 | 3 | held |  |
| 2027-01-05 | D | 611030 | sick-sandboxes | | | | held, as reported with the fix |  |
| 2027-01-05 | D | 611030 | sick-hospitals | | | | held, as reported with the fix |  |
| 2027-01-05 | E | 611030 | sick-sandboxes | 90 | 90 | 9 | held |  |
| 2027-01-05 | E | 346713 | sick-sandboxes | 90 | 90 | 9 | held |  |
| 2027-01-05 | E | 346713 | calm | 39 | 39 | 0 | held |  |
| 2027-01-05 | E | 346713 | quiet-ledger | 6 | 6 | 31 | held |  |
| 2027-01-05 | E | 346713 | lost-disks | 60 | 60 | 23 | held |  |
| 2027-01-05 | E | 346713 | sick-hospitals | 91 | 92 | 10 | held |  |
| 2027-01-05 | E | 346713 | churn-of-4 | 98 | 98 | 51 | held |  |
| 2027-01-05 | E | 346713 | mayhem-of-7 | 52 | 52 | 162 | held |  |
| 2027-01-05 | E | 346713 | mayhem-of-4 | 108 | 108 | 136 | **broke D18** | [L62](bugs/L62-witness-away.md) |
| 2027-01-05 | E | 346713 | churn-of-12 | 49 | 49 | 55 | held |  |
| 2027-01-05 | E | 346713 | lost-disks-of-12 | 18 | 18 | 24 | held |  |
| 2027-01-05 | E | 346713 | bad-links | 95 | 95 | 4 | held |  |
| 2027-01-05 | E | 346713 | most-disks-lost | 37 | 37 | 14 | held |  |
| 2027-01-05 | E | 346713 | most-disks-old | 30 | 30 | 8 | held |  |
| 2027-01-05 | E | 346713 | outages | 108 | 108 | 10 | held |  |
| 2027-01-05 | E | 346713 | long-partition | 15 | 15 | 5 | held |  |
| 2027-01-05 | E | 346713 | most-disks-very-old | 63 | 63 | 8 | held |  |
| 2027-01-05 | E | 346713 | survivor-hiccups | 68 | 68 | 9 | held |  |
| 2027-01-05 | E | 346713 | most-disks-old-of-12 | 52 | 52 | 24 | held |  |
| 2027-01-05 | E | 346713 | power-cuts | 87 | 87 | 56 | held |  |
| 2027-01-05 | E | 346713 | dying-disks | 135 | 135 | 19 | held |  |
| 2027-01-05 | E | 346713 | crashes-in-recovery | 112 | 112 | 49 | held |  |
| 2027-01-05 | E | 346713 | full-disks | 110 | 111 | 50 | held |  |
| 2027-01-05 | E | 346713 | latecomers | 20 | 30 | 13 | held |  |
| 2027-01-05 | E | 346713 | gone-for-good | 31 | 33 | 11 | held |  |
| 2027-01-05 | E | 346713 | twins-from-the-start | 97 | 97 | 10 | held |  |
| 2027-01-05 | E | 346713 | twins | 122 | 122 | 10 | held |  |
| 2027-01-05 | E | 346713 | tight-budget | 80 | 110 | 1 | held |  |
| 2027-01-05 | E | 346713 | long-absence | 150 | 150 | 2 | held |  |
| 2027-01-05 | E | 346713 | quota-race | 60 | 60 | 4 | held |  |
| 2027-01-05 | E | 346713 | backlog | 2060 | 2060 | 16 | held |  |
| 2027-01-05 | E | 346713 | dropouts | 53 | 98 | 18 | held |  |
| 2027-01-05 | E | 346713 | twins-that-fall-silent | 167 | 167 | 4 | held |  |
| 2027-01-05 | E | 346713 | burst | 288 | 391 | 26 | held |  |
| 2027-01-05 | E | 346713 | large-models | 16 | 16 | 15 | held |  |
| 2027-01-05 | E | 346713 | new-key | 20 | 20 | 1 | held |  |
| 2027-01-05 | E | 346713 | low-threshold | 4 | 8 | 1 | held |  |
| 2027-01-05 | E | 346713 | awkward-final | 15 | 18 | 16 | held |  |
| 2027-01-05 | E | 346713 | close-in-an-outage | 15 | 21 | 7 | held |  |
| 2027-01-05 | E | 346713 | newcomer-never-comes | 13 | 13 | 9 | held |  |
| 2027-01-05 | E | 346713 | replace-of-4 | 36 | 36 | 14 | held |  |
| 2027-01-05 | E | 346713 | final | 43 | 55 | 41 | held |  |
| 2027-01-05 | E | 346713 | replace-of-12 | 18 | 18 | 31 | held |  |
| 2027-01-05 | E | 346713 | motions | 20 | 19 | 11 | held |  |
| 2027-01-05 | E | 346713 | self-test | 31 | 49 | 3 | held |  |
| 2027-01-05 | E | 346713 | resharing-of-4 | 146 | 146 | 58 | held |  |
| 2027-01-05 | E | 346713 | resharing-of-7 | 86 | 86 | 108 | held |  |
| 2027-01-05 | E | 346713 | handover-at-the-close | 36 | 69 | 8 | held |  |
| 2027-01-05 | E | 346713 | two-handovers | 80 | 95 | 47 | held |  |
| 2027-01-05 | F | 1 | calm, by the check as it stood at ba3a578 | | | | stopped in its set-up: hospitals rightly refused unproved models | none |
| 2027-01-05 | F | 727297 | sick-sandboxes | 72 | 72 | 9 | held |  |
| 2027-01-05 | F | 727297 | calm | 39 | 39 | 0 | held |  |
| 2027-01-05 | F | 727297 | quiet-ledger | 6 | 6 | 31 | held |  |
| 2027-01-05 | F | 727297 | churn-of-4 | 95 | 103 | 57 | **broke D14** | the judge's |
| 2027-01-05 | F | 727297 | sick-hospitals | 91 | 141 | 10 | **broke D8** | [X10](bugs/X10-sandboxes-wait-a-minute.md) |
| 2027-01-05 | F | 727297 | bad-links | 78 | 78 | 4 | held |  |
| 2027-01-05 | F | 727297 | churn-of-12 | 49 | 49 | 57 | held |  |
| 2027-01-05 | F | 727297 | outages | 97 | 97 | 10 | held |  |
| 2027-01-05 | F | 727297 | mayhem-of-4 | 92 | 92 | 138 | **broke D18** | [L62](bugs/L62-witness-away.md) |
| 2027-01-05 | F | 727297 | long-partition | 16 | 16 | 5 | held |  |
| 2027-01-05 | F | 727297 | most-disks-lost | 38 | 38 | 14 | held |  |
| 2027-01-05 | F | 727297 | lost-disks-of-12 | 27 | 27 | 24 | held |  |
| 2027-01-05 | F | 727297 | lost-disks | 60 | 60 | 23 | held |  |
| 2027-01-05 | F | 727297 | mayhem-of-7 | 60 | 60 | 162 | **broke D14** | the judge's |
| 2027-01-05 | F | 727297 | most-disks-old | 33 | 33 | 8 | held |  |
| 2027-01-05 | F | 727297 | most-disks-very-old | 62 | 62 | 8 | **broke D14** | the judge's |
| 2027-01-05 | F | 727297 | survivor-hiccups | 68 | 68 | 9 | **broke D14** | the judge's |
| 2027-01-05 | F | 727297 | most-disks-old-of-12 | 57 | 57 | 24 | held |  |
| 2027-01-05 | F | 727297 | power-cuts | 78 | 78 | 56 | held |  |
| 2027-01-05 | F | 727297 | dying-disks | 109 | 109 | 19 | held |  |
| 2027-01-05 | F | 727297 | crashes-in-recovery | 107 | 107 | 49 | held |  |
| 2027-01-05 | F | 727297 | full-disks | 107 | 112 | 47 | held |  |
| 2027-01-05 | F | 727297 | long-absence | 142 | 142 | 2 | **broke D14** | the judge's |
| 2027-01-05 | F | 727297 | twins | 109 | 109 | 10 | held |  |
| 2027-01-05 | F | 727297 | gone-for-good | 35 | 35 | 17 | held |  |
| 2027-01-05 | F | 727297 | twins-from-the-start | 90 | 90 | 10 | held |  |
| 2027-01-05 | F | 727297 | latecomers | 27 | 33 | 13 | held |  |
| 2027-01-05 | F | 727297 | tight-budget | 80 | 106 | 1 | held |  |
| 2027-01-05 | F | 727297 | twins-that-fall-silent | 154 | 154 | 4 | held |  |
| 2027-01-05 | F | 727297 | dropouts | 56 | 90 | 18 | held |  |
| 2027-01-05 | F | 727297 | quota-race | 60 | 60 | 10 | held |  |
| 2027-01-05 | F | 727297 | large-models | 25 | 25 | 17 | held |  |
| 2027-01-05 | F | 727297 | burst | 288 | 307 | 21 | held |  |
| 2027-01-05 | F | 727297 | low-threshold | 4 | 8 | 1 | held |  |
| 2027-01-05 | F | 727297 | close-in-an-outage | 12 | 18 | 7 | held |  |
| 2027-01-05 | F | 727297 | final | 40 | 55 | 41 | held |  |
| 2027-01-05 | F | 727297 | awkward-final | 14 | 17 | 17 | held |  |
| 2027-01-05 | F | 727297 | new-key | 20 | 20 | 1 | held |  |
| 2027-01-05 | F | 727297 | replace-of-4 | 43 | 43 | 16 | held |  |
| 2027-01-05 | F | 727297 | replace-of-12 | 28 | 28 | 28 | held |  |
| 2027-01-05 | F | 727297 | newcomer-never-comes | 33 | 33 | 9 | held |  |
| 2027-01-05 | F | 727297 | backlog | 2060 | 2060 | 16 | held |  |
| 2027-01-05 | F | 727297 | resharing-of-4 | 123 | 123 | 42 | held |  |
| 2027-01-05 | F | 727297 | resharing-of-7 | 70 | 70 | 55 | held |  |
| 2027-01-05 | F | 727297 | motions | 30 | 29 | 11 | held |  |
| 2027-01-05 | F | 727297 | handover-at-the-close | 26 | 49 | 8 | held |  |
| 2027-01-05 | F | 727297 | two-handovers | 73 | 105 | 39 | held |  |
| 2027-01-05 | F | 727297 | self-test | 34 | 49 | 3 | held |  |
| 2027-01-05 | F | 1 | most-disks-old-of-12 | 85 | 85 | 24 | held |  |
| 2027-01-05 | F | 1 | survivor-hiccups | 120 | 120 | 9 | held |  |
| 2027-01-05 | F | 1 | replace-of-12 | 29 | 29 | 26 | held |  |
| 2027-01-05 | F | 1 | most-disks-very-old | 98 | 98 | 8 | held |  |
| 2027-01-05 | F | 1 | most-disks-old | 39 | 39 | 8 | held |  |
| 2027-01-05 | F | 1 | tight-budget | 80 | 106 | 1 | held |  |
| 2027-01-05 | F | 1 | latecomers | 37 | 57 | 13 | held |  |
| 2027-01-05 | F | 1 | low-threshold | 4 | 8 | 1 | held |  |
| 2027-01-05 | F | 2 | most-disks-old-of-12 | 38 | 38 | 24 | held |  |
| 2027-01-05 | F | 2 | survivor-hiccups | 63 | 63 | 9 | held |  |
| 2027-01-05 | F | 2 | replace-of-12 | 20 | 20 | 36 | held |  |
| 2027-01-05 | F | 2 | most-disks-very-old | 53 | 53 | 8 | held |  |
| 2027-01-05 | F | 2 | most-disks-old | 20 | 20 | 8 | held |  |
| 2027-01-05 | F | 2 | tight-budget | 80 | 106 | 1 | held |  |
| 2027-01-05 | F | 2 | latecomers | 18 | 28 | 13 | held |  |
| 2027-01-05 | F | 2 | low-threshold | 4 | 8 | 1 | held |  |
| 2027-01-05 | F | 3 | most-disks-old-of-12 | 76 | 76 | 24 | held |  |
| 2027-01-05 | F | 3 | survivor-hiccups | 84 | 84 | 9 | held |  |
| 2027-01-05 | F | 3 | replace-of-12 | 32 | 32 | 27 | held |  |
| 2027-01-05 | F | 3 | most-disks-very-old | 96 | 96 | 8 | held |  |
| 2027-01-05 | F | 3 | most-disks-old | 43 | 43 | 8 | held |  |
| 2027-01-05 | F | 3 | tight-budget | 80 | 106 | 1 | held |  |
| 2027-01-05 | F | 3 | latecomers | 30 | 55 | 13 | held |  |
| 2027-01-05 | F | 3 | low-threshold | 4 | 8 | 1 | held |  |
| 2027-01-05 | F | 7 | most-disks-old-of-12 | 84 | 84 | 24 | held |  |
| 2027-01-05 | F | 7 | survivor-hiccups | 91 | 91 | 9 | held |  |
| 2027-01-05 | F | 7 | replace-of-12 | 41 | 41 | 31 | held |  |
| 2027-01-05 | F | 7 | most-disks-very-old | 103 | 103 | 8 | held |  |
| 2027-01-05 | F | 7 | most-disks-old | 45 | 45 | 8 | held |  |
| 2027-01-05 | F | 7 | tight-budget | 80 | 106 | 1 | held |  |
| 2027-01-05 | F | 7 | latecomers | 40 | 63 | 13 | held |  |
| 2027-01-05 | F | 7 | low-threshold | 4 | 8 | 1 | held |  |
| 2027-01-05 | F | 4242 | most-disks-old-of-12 | 79 | 79 | 24 | held |  |
| 2027-01-05 | F | 4242 | survivor-hiccups | 112 | 112 | 9 | held |  |
| 2027-01-05 | F | 4242 | replace-of-12 | 33 | 33 | 29 | held |  |
| 2027-01-05 | F | 4242 | most-disks-very-old | 87 | 87 | 8 | held |  |
| 2027-01-05 | F | 4242 | most-disks-old | 40 | 40 | 8 | held |  |
| 2027-01-05 | F | 4242 | tight-budget | 80 | 106 | 1 | held |  |
| 2027-01-05 | F | 4242 | latecomers | 40 | 54 | 13 | held |  |
| 2027-01-05 | F | 4242 | low-threshold | 4 | 8 | 1 | held |  |
| 2027-01-05 | F | 351140 | most-disks-old-of-12 | 56 | 56 | 24 | held |  |
| 2027-01-05 | F | 351140 | survivor-hiccups | 79 | 79 | 9 | held |  |
| 2027-01-05 | F | 351140 | replace-of-12 | 24 | 24 | 35 | held |  |
| 2027-01-05 | F | 351140 | most-disks-very-old | 69 | 69 | 8 | held |  |
| 2027-01-05 | F | 351140 | most-disks-old | 34 | 34 | 8 | held |  |
| 2027-01-05 | F | 889356 | most-disks-old-of-12 | 60 | 60 | 24 | held |  |
| 2027-01-05 | F | 889356 | survivor-hiccups | 67 | 67 | 9 | held |  |
| 2027-01-05 | F | 889356 | replace-of-12 | 20 | 20 | 33 | held |  |
| 2027-01-05 | F | 889356 | most-disks-very-old | 63 | 63 | 8 | held |  |
| 2027-01-05 | F | 889356 | most-disks-old | 32 | 32 | 8 | held |  |
| 2027-01-05 | F | 730034 | most-disks-old-of-12 | 72 | 72 | 24 | held |  |
| 2027-01-05 | F | 730034 | survivor-hiccups | 81 | 81 | 9 | held |  |
| 2027-01-05 | F | 730034 | replace-of-12 | 28 | 28 | 34 | held |  |
| 2027-01-05 | F | 730034 | most-disks-very-old | 85 | 85 | 8 | held |  |
| 2027-01-05 | F | 730034 | most-disks-old | 45 | 45 | 8 | held |  |
| 2027-01-05 | F | 1 | time-and-number, while it was written |  |  |  | stopped by a slip in the new scenario | none |
| 2027-01-05 | F | 1 | hostile-models, while it was written | 49 | 49 | 4 | held |  |
| 2027-01-05 | F | 1 | several-targets, while it was written |  |  |  | stopped by a slip in the new scenario | none |
| 2027-01-05 | F | 1 | same-records, while it was written |  |  |  | stopped by a slip in the new scenario | none |
| 2027-01-05 | F | 1 | lying-member, while it was written | 48 | 48 | 1 | held |  |
| 2027-01-05 | F | 1 | lying-hospitals, while it was written | 33 | 64 | 4 | held |  |
| 2027-01-05 | F | 1 | revoked-under-noise, while it was written | 74 | 74 | 11 | held |  |
| 2027-01-05 | F | 1 | swapped-records, while it was written | 38 | 55 | 12 | held |  |
| 2027-01-05 | F | 1 | revoked-before-a-final, while it was written | 48 | 55 | 16 | held |  |
| 2027-01-05 | F | 1 | time-and-number, while it was written |  |  |  | stopped by a slip in the new scenario | none |
| 2027-01-05 | F | 1 | several-targets, while it was written |  |  |  | stopped by a slip in the new scenario | none |
| 2027-01-05 | F | 1 | same-records, while it was written |  |  |  | stopped by a slip in the new scenario | none |
| 2027-01-05 | F | 1 | time-and-number, while it was written | 24 | 24 | 13 | **broke D84** | [X11](bugs/X11-partly-enrolled.md) |
| 2027-01-05 | F | 1 | lying-member, while it was written | 48 | 48 | 1 | held |  |
| 2027-01-05 | F | 1 | lying-members-of-7, while it was written | 48 | 48 | 2 | held |  |
| 2027-01-05 | F | 1 | time-and-number | 24 | 24 | 13 | **broke D72** | [X11](bugs/X11-partly-enrolled.md) |
| 2027-01-05 | F | 1 | same-records | 54 | 76 | 3 | held |  |
| 2027-01-05 | F | 1 | several-targets | 25 | 39 | 27 | held |  |
| 2027-01-05 | F | 1 | self-test, with the new judge | 41 | 67 | 3 | held |  |
| 2027-01-05 | G | 1 | two-sets-under-one-key | 29 | 29 | 2 | held |  |
| 2027-01-05 | G | 1 | images | 41 | 43 | 9 | held |  |
| 2027-01-05 | G | 776657 | lying-member | 58 | 58 | 1 | held |  |
| 2027-01-05 | G | 776657 | lying-members-of-7 | 56 | 56 | 2 | held |  |
| 2027-01-05 | G | 776657 | lying-hospitals | 33 | 64 | 4 | held |  |
| 2027-01-05 | G | 776657 | swapped-records | 48 | 66 | 12 | held |  |
| 2027-01-05 | G | 776657 | revoked-under-noise | 74 | 74 | 15 | held |  |
| 2027-01-05 | G | 776657 | revoked-before-a-final | 48 | 55 | 14 | held |  |
| 2027-01-05 | G | 776657 | hostile-models | 55 | 55 | 6 | held |  |
| 2027-01-05 | G | 776657 | time-and-number | 24 | 24 | 9 | **broke D72** | [X11](bugs/X11-partly-enrolled.md) |
| 2027-01-05 | G | 776657 | several-targets | 35 | 50 | 23 | held |  |
| 2027-01-05 | G | 776657 | same-records | 54 | 77 | 3 | held |  |
| 2027-01-05 | H | 937418 | handover-at-the-close | 22 | 47 | 8 | held |  |
| 2027-01-05 | H | 937418 | final | 18 | 31 | 12 | held |  |
| 2027-01-05 | H | 937418 | churn-of-4 | 100 | 146 | 26 | held |  |
| 2027-01-05 | H | 937418 | burst | 288 | 303 | 9 | held |  |
| 2027-01-05 | H | 937418 | several-targets | 26 | 41 | 12 | held |  |
| 2027-01-05 | H | 937418 | two-handovers | 70 | 136 | 25 | held |  |
| 2027-01-05 | H | 937418 | twins-that-fall-silent | 199 | 199 | 4 | held |  |
| 2027-01-05 | H | 937418 | dropouts | 90 | 131 | 18 | held |  |
| 2027-01-05 | H | 937418 | long-partition | 13 | 13 | 5 | held |  |
| 2027-01-05 | H | 937418 | backlog | 2060 | 2060 | 11 | held |  |
| 2027-01-05 | H | 937418 | sick-hospitals | 91 | 92 | 10 | held |  |
| 2027-01-05 | H | 937418 | mayhem-of-4 | 116 | 116 | 129 | held |  |
| 2027-01-05 | H | 937418 | churn-of-12 | 68 | 68 | 50 | held |  |
| 2027-01-05 | H | 937418 | bad-links | 105 | 105 | 4 | held |  |
| 2027-01-05 | H | 937418 | mayhem-of-7 | 83 | 83 | 155 | held |  |
| 2027-01-05 | H | 937418 | outages | 120 | 120 | 10 | held |  |
| 2027-01-05 | H | 937418 | lost-disks-of-12 | 31 | 31 | 24 | held |  |
| 2027-01-05 | H | 937418 | lost-disks | 85 | 85 | 23 | held |  |
| 2027-01-05 | H | 937418 | most-disks-very-old | 92 | 92 | 8 | held |  |
| 2027-01-05 | H | 937418 | survivor-hiccups | 91 | 91 | 9 | held |  |
| 2027-01-05 | H | 937418 | most-disks-old-of-12 | 82 | 82 | 24 | held |  |
| 2027-01-05 | H | 937418 | dying-disks | 143 | 143 | 19 | held |  |
| 2027-01-05 | H | 937418 | power-cuts | 120 | 120 | 56 | held |  |
| 2027-01-05 | H | 937418 | crashes-in-recovery | 142 | 142 | 49 | held |  |
| 2027-01-05 | H | 937418 | latecomers | 31 | 48 | 13 | held |  |
| 2027-01-05 | H | 937418 | full-disks | 149 | 160 | 44 | held |  |
| 2027-01-05 | H | 937418 | tight-budget | 80 | 106 | 1 | held |  |
| 2027-01-05 | H | 937418 | quota-race | 60 | 60 | 3 | held |  |
| 2027-01-05 | H | 937418 | large-models | 22 | 22 | 20 | held |  |
| 2027-01-05 | H | 937418 | long-absence | 171 | 171 | 2 | held |  |
| 2027-01-05 | H | 937418 | twins-from-the-start | 109 | 109 | 10 | held |  |
| 2027-01-05 | H | 937418 | new-key | 20 | 20 | 1 | held |  |
| 2027-01-05 | H | 937418 | low-threshold | 4 | 8 | 1 | held |  |
| 2027-01-05 | H | 937418 | awkward-final | 15 | 18 | 23 | held |  |
| 2027-01-05 | H | 937418 | close-in-an-outage | 17 | 23 | 7 | held |  |
| 2027-01-05 | H | 937418 | twins | 134 | 134 | 10 | held |  |
| 2027-01-05 | H | 937418 | replace-of-4 | 46 | 46 | 13 | held |  |
| 2027-01-05 | H | 937418 | newcomer-never-comes | 26 | 26 | 9 | held |  |
| 2027-01-05 | H | 937418 | replace-of-12 | 23 | 23 | 33 | held |  |
| 2027-01-05 | H | 937418 | resharing-of-4 | 157 | 157 | 51 | held |  |
| 2027-01-05 | H | 937418 | two-sets-under-one-key | 33 | 33 | 2 | held |  |
| 2027-01-05 | H | 937418 | resharing-of-7 | 98 | 98 | 73 | held |  |
| 2027-01-05 | H | 937418 | lying-member | 53 | 53 | 1 | held |  |
| 2027-01-05 | H | 937418 | lying-hospitals | 33 | 64 | 4 | held |  |
| 2027-01-05 | H | 937418 | swapped-records | 40 | 56 | 12 | held |  |
| 2027-01-05 | H | 937418 | lying-members-of-7 | 57 | 57 | 2 | held |  |
| 2027-01-05 | H | 937418 | revoked-under-noise | 74 | 74 | 9 | held |  |
| 2027-01-05 | H | 937418 | images | 39 | 39 | 10 | held |  |
| 2027-01-05 | H | 937418 | calm | 39 | 39 | 0 | held |  |
| 2027-01-05 | H | 937418 | time-and-number | 24 | 24 | 16 | **broke D72** | [X11](bugs/X11-partly-enrolled.md) |
| 2027-01-05 | H | 937418 | self-test | 42 | 66 | 3 | held |  |
| 2027-01-05 | H | 937418 | same-records | 54 | 76 | 3 | held |  |
| 2027-01-05 | H | 937418 | sick-sandboxes | 90 | 90 | 9 | held |  |
| 2027-01-05 | H | 937418 | revoked-before-a-final | 48 | 54 | 20 | held |  |
| 2027-01-05 | H | 937418 | hostile-models | 45 | 45 | 8 | held |  |
| 2027-01-05 | H | 937418 | most-disks-old | 39 | 39 | 8 | held |  |
| 2027-01-05 | H | 937418 | quiet-ledger | 6 | 6 | 31 | held |  |
| 2027-01-05 | H | 937418 | most-disks-lost | 45 | 45 | 14 | held |  |
| 2027-01-05 | H | 937418 | motions | 36 | 35 | 13 | held |  |
| 2027-01-05 | H | 937418 | gone-for-good | 44 | 50 | 15 | held |  |
| 2027-01-05 | I | 346713 | mayhem-of-4 | 107 | 114 | 130 | held |  |
| 2027-01-05 | I | 709063 | most-disks-very-old | 100 | 100 | 8 | held |  |
| 2027-01-05 | I | 709063 | survivor-hiccups | 99 | 99 | 9 | held |  |
| 2027-01-05 | I | 709063 | lost-disks | 100 | 100 | 23 | held |  |
| 2027-01-05 | I | 709063 | mayhem-of-7 | 64 | 64 | 124 | held |  |
| 2027-01-05 | I | 709063 | most-disks-old-of-12 | 85 | 85 | 24 | held |  |
| 2027-01-05 | I | 709063 | mayhem-of-4 | 92 | 92 | 111 | held |  |
| 2027-01-05 | I | 709063 | power-cuts | 163 | 163 | 56 | held |  |
| 2027-01-05 | I | 709063 | crashes-in-recovery | 198 | 198 | 49 | held |  |
| 2027-01-05 | I | 727297 | mayhem-of-4 | 94 | 94 | 133 | held |  |
| 2027-01-05 | J | 727297 | sick-sandboxes | 78 | 78 | 9 | held |  |
| 2027-01-05 | J | 727297 | sick-hospitals | 91 | 92 | 10 | held |  |
| 2027-01-05 | K | 1 | self-test |  |  |  | held |  |
| 2027-01-05 | K | 1 | several-targets | 18 | 28 | 27 | **broke D23** | the check's |
| 2027-01-05 | K | 1 | several-targets, with 24 bins for a time | 26 | 41 | 25 | held |  |
| 2027-01-05 | K | 1 | same-records, with 24 bins for a time | 54 | 75 | 3 | held |  |
| 2027-01-05 | L | 595982 | sick-sandboxes | 90 | 90 | 9 | held |  |
| 2027-01-05 | L | 595982 | calm | 39 | 39 | 0 | held |  |
| 2027-01-05 | L | 595982 | quiet-ledger | 6 | 6 | 31 | held |  |
| 2027-01-05 | L | 595982 | sick-hospitals | 91 | 92 | 10 | held |  |
| 2027-01-05 | L | 595982 | churn-of-4 | 118 | 118 | 50 | held |  |
| 2027-01-05 | L | 595982 | churn-of-12 | 67 | 67 | 55 | held |  |
| 2027-01-05 | L | 595982 | bad-links | 114 | 114 | 4 | held |  |
| 2027-01-05 | L | 595982 | outages | 121 | 121 | 10 | held |  |
| 2027-01-05 | L | 595982 | mayhem-of-4 | 124 | 124 | 145 | held |  |
| 2027-01-05 | L | 595982 | lost-disks | 83 | 83 | 23 | held |  |
| 2027-01-05 | L | 595982 | mayhem-of-7 | 81 | 81 | 162 | held |  |
| 2027-01-05 | L | 595982 | lost-disks-of-12 | 37 | 37 | 24 | held |  |
| 2027-01-05 | L | 595982 | long-partition | 16 | 16 | 5 | held |  |
| 2027-01-05 | L | 595982 | most-disks-old | 45 | 45 | 8 | held |  |
| 2027-01-05 | L | 595982 | most-disks-lost | 45 | 45 | 14 | held |  |
| 2027-01-05 | L | 595982 | most-disks-very-old | 83 | 83 | 8 | held |  |
| 2027-01-05 | L | 595982 | most-disks-old-of-12 | 70 | 70 | 24 | held |  |
| 2027-01-05 | L | 595982 | survivor-hiccups | 86 | 86 | 9 | held |  |
| 2027-01-05 | L | 595982 | dying-disks | 145 | 145 | 19 | held |  |
| 2027-01-05 | L | 595982 | crashes-in-recovery | 122 | 122 | 49 | held |  |
| 2027-01-05 | L | 595982 | power-cuts | 119 | 119 | 56 | held |  |
| 2027-01-05 | L | 595982 | full-disks | 123 | 131 | 41 | held |  |
| 2027-01-05 | L | 595982 | long-absence | 167 | 167 | 2 | held |  |
| 2027-01-05 | L | 595982 | twins | 131 | 131 | 10 | held |  |
| 2027-01-05 | L | 595982 | gone-for-good | 45 | 49 | 9 | held |  |
| 2027-01-05 | L | 595982 | latecomers | 41 | 62 | 13 | held |  |
| 2027-01-05 | L | 595982 | tight-budget | 80 | 110 | 1 | held |  |
| 2027-01-05 | L | 595982 | twins-from-the-start | 118 | 118 | 10 | held |  |
| 2027-01-05 | L | 595982 | dropouts | 75 | 131 | 18 | held |  |
| 2027-01-05 | L | 595982 | twins-that-fall-silent | 184 | 184 | 4 | held |  |
| 2027-01-05 | L | 595982 | quota-race | 60 | 60 | 2 | held |  |
| 2027-01-05 | L | 595982 | large-models | 26 | 26 | 18 | held |  |
| 2027-01-05 | L | 595982 | burst | 288 | 288 | 30 | held |  |
| 2027-01-05 | L | 595982 | low-threshold | 4 | 8 | 1 | held |  |
| 2027-01-05 | L | 595982 | backlog | 2060 | 2060 | 15 | held |  |
| 2027-01-05 | L | 595982 | new-key | 20 | 20 | 1 | held |  |
| 2027-01-05 | L | 595982 | close-in-an-outage | 16 | 22 | 7 | held |  |
| 2027-01-05 | L | 595982 | awkward-final | 15 | 18 | 22 | held |  |
| 2027-01-05 | L | 595982 | final | 57 | 76 | 51 | held |  |
| 2027-01-05 | L | 595982 | replace-of-4 | 48 | 48 | 14 | held |  |
| 2027-01-05 | L | 595982 | replace-of-12 | 29 | 29 | 36 | held |  |
| 2027-01-05 | L | 595982 | newcomer-never-comes | 31 | 31 | 9 | held |  |
| 2027-01-05 | L | 595982 | motions | 32 | 31 | 14 | held |  |
| 2027-01-05 | L | 595982 | resharing-of-4 |  |  |  | stopped to free the cores, and not judged |  |
| 2027-01-05 | L | 595982 | resharing-of-7 |  |  |  | stopped to free the cores, and not judged |  |
| 2027-01-05 | L | 595982 | two-handovers |  |  |  | stopped to free the cores, and not judged |  |
| 2027-01-05 | L | 595982 | handover-at-the-close |  |  |  | stopped to free the cores, and not judged |  |
| 2027-01-05 | L | 595982 | lying-member |  |  |  | stopped to free the cores, and not judged |  |
| 2027-01-05 | L | 595982 | lying-members-of-7 |  |  |  | stopped to free the cores, and not judged |  |
| 2027-01-05 | L | 595982 | lying-hospitals |  |  |  | stopped to free the cores, and not judged |  |
| 2027-01-05 | L | 595982 | swapped-records |  |  |  | stopped to free the cores, and not judged |  |
| 2027-01-05 | M | 360106 | sick-sandboxes | 90 | 90 | 9 | held |  |
| 2027-01-05 | M | 360106 | quiet-ledger | 6 | 6 | 31 | held |  |
| 2027-01-05 | M | 360106 | calm | 39 | 39 | 0 | held |  |
| 2027-01-05 | M | 360106 | most-disks-lost | 45 | 45 | 14 | held |  |
| 2027-01-05 | M | 360106 | lost-disks-of-12 | 37 | 37 | 24 | held |  |
| 2027-01-05 | M | 360106 | sick-hospitals | 91 | 92 | 10 | held |  |
| 2027-01-05 | M | 360106 | lost-disks | 80 | 80 | 23 | held |  |
| 2027-01-05 | M | 360106 | churn-of-4 | 106 | 122 | 55 | held |  |
| 2027-01-05 | M | 360106 | most-disks-old | 45 | 45 | 8 | held |  |
| 2027-01-05 | M | 360106 | mayhem-of-4 | 117 | 117 | 134 | held |  |
| 2027-01-05 | M | 360106 | mayhem-of-7 | 70 | 70 | 160 | held |  |
| 2027-01-05 | M | 360106 | churn-of-12 | 62 | 68 | 63 | held |  |
| 2027-01-05 | M | 360106 | bad-links | 104 | 104 | 4 | held |  |
| 2027-01-05 | M | 360106 | long-partition | 16 | 16 | 5 | held |  |
| 2027-01-05 | M | 360106 | most-disks-very-old | 77 | 77 | 8 | held |  |
| 2027-01-05 | M | 360106 | outages | 108 | 108 | 10 | held |  |
| 2027-01-05 | M | 360106 | survivor-hiccups | 84 | 84 | 9 | held |  |
| 2027-01-05 | M | 360106 | most-disks-old-of-12 | 65 | 65 | 24 | held |  |
| 2027-01-05 | M | 360106 | power-cuts | 103 | 103 | 56 | held |  |
| 2027-01-05 | M | 360106 | dying-disks | 141 | 141 | 19 | held |  |
| 2027-01-05 | M | 360106 | crashes-in-recovery | 112 | 112 | 49 | held |  |
| 2027-01-05 | M | 360106 | full-disks | 117 | 124 | 38 | held |  |
| 2027-01-05 | M | 360106 | gone-for-good | 45 | 58 | 10 | held |  |
| 2027-01-05 | M | 360106 | large-models | 24 | 24 | 16 | held |  |
| 2027-01-05 | M | 360106 | tight-budget | 80 | 110 | 1 | held |  |
| 2027-01-05 | M | 360106 | latecomers | 40 | 68 | 13 | held |  |
| 2027-01-05 | M | 360106 | quota-race | 60 | 60 | 1 | held |  |
| 2027-01-05 | M | 360106 | twins-from-the-start | 104 | 104 | 10 | held |  |
| 2027-01-05 | M | 360106 | backlog | 2060 | 2060 | 14 | held |  |
| 2027-01-05 | M | 360106 | twins | 130 | 130 | 10 | held |  |
| 2027-01-05 | M | 360106 | dropouts | 68 | 91 | 18 | held |  |
| 2027-01-05 | M | 360106 | burst | 288 | 288 | 24 | held |  |
| 2027-01-05 | M | 360106 | long-absence | 167 | 167 | 2 | held |  |
| 2027-01-05 | M | 360106 | twins-that-fall-silent | 185 | 185 | 4 | held |  |
| 2027-01-05 | M | 360106 | new-key | 20 | 20 | 1 | held |  |
| 2027-01-05 | M | 360106 | low-threshold | 4 | 8 | 1 | held |  |
| 2027-01-05 | M | 360106 | close-in-an-outage | 16 | 22 | 7 | held |  |
| 2027-01-05 | M | 360106 | awkward-final | 15 | 18 | 20 | held |  |
| 2027-01-05 | M | 360106 | replace-of-4 | 48 | 48 | 15 | held |  |
| 2027-01-05 | M | 360106 | final | 55 | 71 | 48 | held |  |
| 2027-01-05 | M | 360106 | newcomer-never-comes | 25 | 25 | 9 | held |  |
| 2027-01-05 | M | 360106 | replace-of-12 | 27 | 27 | 38 | held |  |
| 2027-01-05 | M | 360106 | motions | 34 | 32 | 14 | held |  |
| 2027-01-05 | M | 360106 | lying-hospitals | 33 | 63 | 4 | held |  |
| 2027-01-05 | M | 360106 | resharing-of-4 | 148 | 148 | 51 | held |  |
| 2027-01-05 | M | 360106 | resharing-of-7 | 93 | 93 | 86 | held |  |
| 2027-01-05 | M | 360106 | two-sets-under-one-key | 39 | 39 | 2 | held |  |
| 2027-01-05 | M | 360106 | lying-member | 59 | 59 | 1 | held |  |
| 2027-01-05 | M | 360106 | lying-members-of-7 | 59 | 59 | 2 | held |  |
| 2027-01-05 | M | 360106 | swapped-records | 41 | 57 | 12 | held |  |
| 2027-01-05 | M | 360106 | handover-at-the-close | 50 | 79 | 8 | held |  |
| 2027-01-05 | M | 360106 | revoked-under-noise | 74 | 74 | 9 | held |  |
| 2027-01-05 | M | 360106 | time-and-number | 24 | 24 | 14 | held |  |
| 2027-01-05 | M | 360106 | images | 43 | 43 | 9 | held |  |
| 2027-01-05 | M | 360106 | two-handovers | 80 | 97 | 47 | held |  |
| 2027-01-05 | M | 360106 | hostile-models | 49 | 49 | 7 | held |  |
| 2027-01-05 | M | 360106 | revoked-before-a-final | 48 | 54 | 26 | held |  |
| 2027-01-05 | M | 360106 | same-records | 54 | 76 | 3 | held |  |
| 2027-01-05 | M | 360106 | several-targets | 37 | 50 | 32 | held |  |
| 2027-01-05 | M | 360106 | self-test | 40 | 40 | 3 | held, but **its doctoring failed** | the check's |
| 2027-01-05 | M | 937418 | time-and-number | 24 | 24 | 14 | held |  |

## Pass 2

**The 60 scenarios of pass 1 held, and 22 new ones found three bugs, all with wrong clocks.** No saved submission was lost, and no count was wrong. No run was repeated to make it pass.

At commit N, where pass 1 ended, all 60 ran with the fresh seed 678698, fourteen at a time, on 30 cores that other work overloaded. They held, and all 62 doctored histories were caught.

The check as it stood at ba3a578 ran beside them, and was stopped after two minutes to free the cores. *calm* stopped in its set-up, for want of `allow_unproved_models`. The four that ended broke B10 over `not_ranked`,
and three of those D19 too, since with no `inference = "provable"` models that cannot be proved are refused. Those are the edits of pass 1.

### The new scenarios

Each ran with seeds 1 and 829133, on seven overloaded cores. *stepped-clock* and *rotten-ledger* were made harsher after they had held, and the last form of the first ran with seeds 2 and 829133.

| scenario | what it adds |
| --- | --- |
| *lies-in-consensus*, *lies-in-consensus-of-7* | f members send each peer other blocks and votes, send false shares, censor, bluff, and mislead a member that has lost its disk |
| *forged-proofs* | hospitals prove counts that are possible but false, ask for two coins, and send two good reports |
| *wrong-clocks*, *wrong-clocks-of-7*, *wrong-clocks-years-on* | the clocks of members, hospitals and teams are out by up to 400 days, through restarts and a close |
| *a-day-behind*, *slow-at-the-close* | X31 and X32, each alone |
| *stepped-clock*, *midnight* | a clock that is set back 800 times in a stream of blocks, and quotas across midnight |
| *uneven-subgroups* | subgroups with noise and without, most of one at two hospitals, through dropouts |
| *training-with-dropouts*, *training-budgets*, *training-through-changes* | jobs whose cohorts change, that are stopped, race for budgets, or meet a handover, revocations and aimed noise |
| *damaged-disks*, *rotten-ledger* | spoilt blobs, archives and databases |
| *a-fork*, *approvals*, *own-results* | D51 and D131; D62 and D130; D47 and D77 |
| *prying*, *flood* | calls for others' models and for shares before the seal, replays, and a stranger's flood |
| *all-at-once* | a lying member from before the key is generated, a forging hospital, wrong clocks, a handover, a lost disk, a job and a final |

| promise | what was seen | bug |
| --- | --- | --- |
| B8, D6, D59 | A member that started with its clock before the founding slept for the whole difference. | [X30](bugs/X30-asleep-until-the-founding.md) |
| B8, D59 | With f members away and one clock a day behind, nothing was saved once another had restarted. With one two hours behind, one submission waited for the absent member. | [X31](bugs/X31-a-day-behind.md) |
| D23 | With f members away and one clock 90 s behind, submissions were saved up to 67 s after the close. | [X32](bugs/X32-saved-after-the-close.md) |

Commit R has the fix of X30. No member slept there or at commit S, with either seed that had shown it. X31 and X32 are open at both, so the scenarios that show them still break.
Commits T and U have their fixes, and those scenarios held there, unchanged. Whether *wrong-clocks* meets X32 is a matter of timing, so *slow-at-the-close* is the better witness.

Four first runs failed through the check's own fault. In *wrong-clocks* and *midnight* its clock crashed the program. In *prying* the judge took a short receipt that was rightly refused for a false one.
In *a-fork* a reader that had not seen the lost history rightly followed the new one, and hospitals stopped, as their guide says.

Three things were seen that break no promise:

- CometBFT also reads the date between a commit and the next round, so a clock that is set back just then should hold that member up. *stepped-clock* tried 1,735 steps, and showed no stall.
- Four submissions in *wrong-clocks* said that the model "cannot be tried on this machine", with no reason, when their `--timeout` had run out during the trial.
- At commit R, a cut in *wrong-clocks* and one in *several-targets* each lasted a minute, at the same time. The check itself was held up, for a cause that was not found.

Commits P and Q have this pass's first fixes. Fourteen scenarios ran at P, to try the stricter judge on the old ones, and eighteen at Q with the fresh seed 868718, above all those of lost disks and lies. All held.

### All 82, and every seed that has failed

**No promise was broken at commit X, where two runs failed through the check's own fault. A later run found X80.** Scenarios ran fourteen at a time, on 32 cores that other work overloaded, with a load of up to 750. The longest stall was 14 s, where 30 are allowed.

Two earlier runs of all 82, with seed 695927 at commits V and W, show nothing. The first ran out of process ids, and the second was cut off with the machine.

At commit X all 82 ran with the fresh seed 666665, by the check as it stood, and 80 held. The check as it stood at ba3a578 again stopped in the set-up of *calm*, for want of `allow_unproved_models`. These are the other two:

- *lying-hospitals* stopped in its set-up, as at commit W. `hospital enrol` now asks the members whether they have been restored, which they tell only to a hospital's key. A front picks the key that it shows to a member by its caller's
  address, and the check enrolled from the clients' address, for which it shows none. An operator meets no such thing, since the command itself shows the key to the member.
- In *forged-proofs* the judge missed a doctored history. D36 looked only at scores published 2 s or more before the lie's end, and the two scores came 1.9 and 1.8 s before it. So D36 judged nothing. The forger was rightly in neither.

Each led to [an edit](#edits-to-what-was-there). The kept history of *forged-proofs* was judged again after it: D36 holds for both scores, and the doctored history is caught. These 94 runs followed, and **all held:**

| runs | what |
| --- | --- |
| 40 | *survivor-hiccups*, *most-disks-old*, *most-disks-very-old*, *most-disks-old-of-12* and *replace-of-12*, with seeds 1, 2, 3, 7 and 4242, and the fresh 773169, 242713 and 269731 |
| 15 | *tight-budget*, *latecomers* and *low-threshold*, with the first five |
| 33 | every other scenario and seed that this file has as breaking a promise, even by the judge's fault, and *calm*, *same-records* and *midnight* with seed 1, *self-test* with 360106 and *lying-hospitals* with 695927 |
| 6 | the scenarios that the two edits bear on, with seed 666665: those with fronts, and those with a forger |

Commit Y has the next fixes, those of P106, P110, P111, R80, R90, R100, R102, R103, S110 to S114, W181, W191, W220 and W221. There all 82 ran with the fresh seed 120524 and both edits.
**Eighty held, one showed a bug, and one broke through the check's own fault.** No saved submission was lost, no count was wrong, and all 89 doctored histories were caught.

| promise | what was seen | bug |
| --- | --- | --- |
| D19 | In *burst* all four members were stopped at once, and nine good models were refused as bad. One of those was saved all the same. | [X80](bugs/X80-a-stopping-member-refuses-good-models.md) |
| D7 | In *all-at-once* a score left out the forger's cell 37 s after the check had ended its lie, and the judge excuses 30 s. | the check's |

That forger was not yet healthy. It went on sending the false reports that it had made during the lie, and after a hospital's eighth false proof members check only one in 5 s. The last was refused 3.4 s before that submission was saved,
and a liar is not waited for until it delivers a good report. The second score had all ten hospitals, half a second later. This is read from the logs and the code, and the scenario was not run again.
**The check is not mended for it,** so *all-at-once* can break D7 in this way again. It would have to count a forger as faulty until its last false report, which eases the judge and needs a second reading.

At commit Z, which has the fix of X80, *burst* held with the same seed. That bug is a race, so its test is the better witness. Later runs follow the table, and [the last](#all-82-after-the-last-fixes) has all 82.

### Edits to what was there

No limit, timing, load or seed of an earlier scenario changed, and they draw the same records and models.

| edit | why |
| --- | --- |
| *self-test* always waits for the score that it sends while a hospital is down | It did so only if one of 16 places was free, which was the race of the fifth check. |
| A doctor that finds nothing to doctor is a breach of SELF | It crashed the run, which then printed no table. |
| D69, D129 and D134 judge every scenario, and B15 and D65 every job's rounds | Stricter. |
| B18 follows each round's own cohort among 2K hospitals or more, and leaves a job that was stopped on purpose to D67 | No earlier job has so many, or is stopped. |
| B5 wants no proof of inference checked by a `verify` that was given no model. D1 and B3 do not read a member that is told to mislead | Only new scenarios have those. |

**An independent reading** went through every line that has changed in tools/outside since pass 1, up to "Flood the members in the outside check". It found nothing eased, and restored nothing.
Of the earlier scenarios only *self-test* has another text: it keeps its 40 s, and may now have a 17th team waiting. No earlier job has over 8 hospitals or is stopped, only *damaged-disks* verifies without a model, and no earlier
scenario has a member that misleads. Four edits are not in the table, and ease nothing either:

- `train` takes a refusal only where a scenario says that it expects one, which no earlier one does.
- `train` reads the rounds of each receipt once its job has ended. A scenario that waits for a job waits that much longer before its next step.
- The two new kinds of fault count as ones through which a node may go on working.
- Fronts also hold the teams' keys, which no earlier lie uses.

Two later edits have had a second reading, which follows them. Neither changes a limit, a timing, a load or a seed.

| edit | why |
| --- | --- |
| The set-up runs `hospital enrol` in that hospital's network namespace, as it runs the node | The fronts of *lying-hospitals* did not know the caller for a hospital. No link is cut while any scenario enrols. |
| D36 also judges each score that a client was shown before the check began to lift the lie | Stricter: it judges all that it did before. It could find no score to judge. |

**An independent reading** of all that has changed in tools/outside since commit X, up to "Record the outside check of all 82 scenarios and of every seed that has failed", found only those two, and each as strict as before.
Nothing was run for it.

- `enrol` has the same words, folder, environment and 180 s, and must still succeed. Two scenarios enrol while members lie, and their fronts stand before the hospitals as well as the clients, so the command still goes through them.
  The scenarios' own calls of `enrol`, for D39, D60 and D84, are unchanged.
- D36's new condition is joined to the old by *or*, so it can only add scores. A score that was shown before `lifted` was sent and made while the hospital lied. No other check reads `lifted`.

Nodes that lie in consensus or forge proofs are the lab's own. A wrong clock comes from a second build, in which Go's `time.Now` adds what a file says.

**Still not covered:** B13, B17, B19, D30, D38, D40 to D42, D45, D48, D64, D68, D70, D71, D74 to D76 and D78, most of D82 to D137, and false deals in key generation.

### Every run of pass 2

Commit N is "Record the fifth outside check, after the last fixes".
Commit O is "Extend the outside check with lies in consensus, forged proofs, wrong clocks, training, damage and a fork, and mend a race in its self-test".
Commit P is "Show that one slow clock stops submissions, or lets late ones in, while f members are away (X31, X32)".
Commit Q is "Space the bins by how common the outcome is, and keep those for noise from lying empty at the top (W102, W31, W43, W140)".
Commit R is "Show without PyTorch that a network of 16 layers can be refused a proof (W97)".
Commit S is "Rely on the folder of a hospital that was stopped just after a report".
Commit T is "Let nothing in that may be late by the clocks not heard, and keep the ledger's time running behind a slow one (X31, X32, X50 to X52)".
Commit U is "Propose and vote for no choice of finalist that may be late (X53)".
Commit V is "Sum up the second pass".
Commit W is "Record the attempts on P105 and S100, and the reading of three changed tests (S101, W134)".
Commit X is "Show that enrolling on an old copy of a folder hides a retirement (P106), and record the second pass's runs and cost".
Commit Y is "Record a run in which running totals give way (R100)".
Commit Z is "Give no verdict on a model while stopping (X80), and record a test that failed on starved cores".

| date | commit | seed | scenario | saved | scores | faults | result | bug |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2027-01-05 | N | 678698 | calm, as at ba3a578 |  |  |  | stopped in its set-up | the check's |
| 2027-01-05 | N | 678698 | quiet-ledger, as at ba3a578 | 6 | 6 | 31 | **broke B10** | the check's |
| 2027-01-05 | N | 678698 | sick-hospitals, as at ba3a578 | 1 | 2 | 10 | **broke B10, D19** | the check's |
| 2027-01-05 | N | 678698 | churn-of-4, as at ba3a578 | 72 | 80 | 48 | **broke B10, D19** | the check's |
| 2027-01-05 | N | 678698 | mayhem-of-4, as at ba3a578 | 87 | 89 | 145 | **broke B10, D19** | the check's |
| 2027-01-05 | N | 678698 | churn-of-12, as at ba3a578 |  |  |  | stopped to free the cores, and not judged |  |
| 2027-01-05 | N | 678698 | outages, as at ba3a578 |  |  |  | stopped to free the cores, and not judged |  |
| 2027-01-05 | N | 678698 | bad-links, as at ba3a578 |  |  |  | stopped to free the cores, and not judged |  |
| 2027-01-05 | N | 678698 | long-partition, as at ba3a578 |  |  |  | stopped to free the cores, and not judged |  |
| 2027-01-05 | N | 678698 | mayhem-of-7, as at ba3a578 |  |  |  | stopped to free the cores, and not judged |  |
| 2027-01-05 | N | 678698 | lost-disks, as at ba3a578 |  |  |  | stopped to free the cores, and not judged |  |
| 2027-01-05 | N | 678698 | lost-disks-of-12, as at ba3a578 |  |  |  | stopped to free the cores, and not judged |  |
| 2027-01-05 | N | 678698 | most-disks-lost, as at ba3a578 |  |  |  | stopped to free the cores, and not judged |  |
| 2027-01-05 | N | 678698 | sick-sandboxes | 81 | 81 | 9 | held |  |
| 2027-01-05 | N | 678698 | quiet-ledger | 6 | 6 | 31 | held |  |
| 2027-01-05 | N | 678698 | calm | 39 | 39 | 0 | held |  |
| 2027-01-05 | N | 678698 | most-disks-lost | 45 | 45 | 14 | held |  |
| 2027-01-05 | N | 678698 | lost-disks-of-12 | 33 | 33 | 24 | held |  |
| 2027-01-05 | N | 678698 | sick-hospitals | 91 | 92 | 10 | held |  |
| 2027-01-05 | N | 678698 | lost-disks | 70 | 70 | 23 | held |  |
| 2027-01-05 | N | 678698 | churn-of-4 | 95 | 105 | 48 | held |  |
| 2027-01-05 | N | 678698 | mayhem-of-4 | 101 | 101 | 143 | held |  |
| 2027-01-05 | N | 678698 | most-disks-old | 45 | 45 | 8 | held |  |
| 2027-01-05 | N | 678698 | mayhem-of-7 | 61 | 61 | 155 | held |  |
| 2027-01-05 | N | 678698 | long-partition | 16 | 16 | 5 | held |  |
| 2027-01-05 | N | 678698 | bad-links | 89 | 89 | 4 | held |  |
| 2027-01-05 | N | 678698 | churn-of-12 | 58 | 58 | 60 | held |  |
| 2027-01-05 | N | 678698 | outages | 103 | 103 | 10 | held |  |
| 2027-01-05 | N | 678698 | most-disks-very-old | 69 | 69 | 8 | held |  |
| 2027-01-05 | N | 678698 | survivor-hiccups | 73 | 73 | 9 | held |  |
| 2027-01-05 | N | 678698 | most-disks-old-of-12 | 58 | 58 | 24 | held |  |
| 2027-01-05 | N | 678698 | power-cuts | 84 | 84 | 56 | held |  |
| 2027-01-05 | N | 678698 | dying-disks | 121 | 121 | 19 | held |  |
| 2027-01-05 | N | 678698 | crashes-in-recovery | 98 | 98 | 49 | held |  |
| 2027-01-05 | N | 678698 | full-disks | 105 | 116 | 38 | held |  |
| 2027-01-05 | N | 678698 | gone-for-good | 47 | 54 | 11 | held |  |
| 2027-01-05 | N | 678698 | tight-budget | 80 | 110 | 1 | held |  |
| 2027-01-05 | N | 678698 | latecomers | 38 | 54 | 13 | held |  |
| 2027-01-05 | N | 678698 | dropouts | 59 | 106 | 18 | held |  |
| 2027-01-05 | N | 678698 | large-models | 26 | 26 | 16 | held |  |
| 2027-01-05 | N | 678698 | quota-race | 60 | 60 | 12 | held |  |
| 2027-01-05 | N | 678698 | twins-from-the-start | 97 | 97 | 10 | held |  |
| 2027-01-05 | N | 678698 | low-threshold | 4 | 8 | 1 | held |  |
| 2027-01-05 | N | 678698 | twins | 113 | 113 | 10 | held |  |
| 2027-01-05 | N | 678698 | burst | 288 | 288 | 20 | held |  |
| 2027-01-05 | N | 678698 | long-absence | 145 | 145 | 2 | held |  |
| 2027-01-05 | N | 678698 | new-key | 20 | 20 | 1 | held |  |
| 2027-01-05 | N | 678698 | twins-that-fall-silent | 159 | 159 | 4 | held |  |
| 2027-01-05 | N | 678698 | backlog | 2060 | 2060 | 13 | held |  |
| 2027-01-05 | N | 678698 | awkward-final | 15 | 18 | 18 | held |  |
| 2027-01-05 | N | 678698 | close-in-an-outage | 19 | 25 | 7 | held |  |
| 2027-01-05 | N | 678698 | newcomer-never-comes | 31 | 31 | 9 | held |  |
| 2027-01-05 | N | 678698 | replace-of-4 | 50 | 50 | 15 | held |  |
| 2027-01-05 | N | 678698 | final | 56 | 78 | 46 | held |  |
| 2027-01-05 | N | 678698 | replace-of-12 | 27 | 27 | 31 | held |  |
| 2027-01-05 | N | 678698 | motions | 35 | 34 | 13 | held |  |
| 2027-01-05 | N | 678698 | resharing-of-4 | 126 | 126 | 49 | held |  |
| 2027-01-05 | N | 678698 | lying-hospitals | 33 | 64 | 4 | held |  |
| 2027-01-05 | N | 678698 | resharing-of-7 | 87 | 87 | 94 | held |  |
| 2027-01-05 | N | 678698 | lying-member | 50 | 50 | 1 | held |  |
| 2027-01-05 | N | 678698 | two-sets-under-one-key | 37 | 37 | 2 | held |  |
| 2027-01-05 | N | 678698 | handover-at-the-close | 45 | 74 | 8 | held |  |
| 2027-01-05 | N | 678698 | lying-members-of-7 | 50 | 50 | 2 | held |  |
| 2027-01-05 | N | 678698 | swapped-records | 40 | 57 | 12 | held |  |
| 2027-01-05 | N | 678698 | two-handovers | 80 | 101 | 48 | held |  |
| 2027-01-05 | N | 678698 | time-and-number | 24 | 24 | 13 | held |  |
| 2027-01-05 | N | 678698 | revoked-under-noise | 74 | 74 | 12 | held |  |
| 2027-01-05 | N | 678698 | images | 41 | 41 | 11 | held |  |
| 2027-01-05 | N | 678698 | hostile-models | 54 | 54 | 7 | held |  |
| 2027-01-05 | N | 678698 | revoked-before-a-final | 48 | 54 | 20 | held |  |
| 2027-01-05 | N | 678698 | self-test | 44 | 67 | 3 | held |  |
| 2027-01-05 | N | 678698 | same-records | 54 | 78 | 3 | held |  |
| 2027-01-05 | N | 678698 | several-targets | 35 | 50 | 22 | held |  |
| 2027-01-05 | N | 1 | prying | 12 | 15 | 4 | **broke B5** | the check's |
| 2027-01-05 | N | 1 | training-budgets | 1 | 1 | 72 | held |  |
| 2027-01-05 | N | 1 | wrong-clocks |  |  |  | stopped in its set-up | the check's |
| 2027-01-05 | N | 1 | a-fork | 9 | 9 | 20 | **broke B10, D1, D4** | the check's |
| 2027-01-05 | N | 1 | approvals | 18 | 18 | 13 | held |  |
| 2027-01-05 | N | 1 | training-with-dropouts | 15 | 21 | 40 | held |  |
| 2027-01-05 | N | 1 | midnight |  |  |  | stopped in its set-up | the check's |
| 2027-01-05 | N | 1 | damaged-disks | 38 | 38 | 9 | held |  |
| 2027-01-05 | N | 1 | lies-in-consensus | 88 | 88 | 10 | held |  |
| 2027-01-05 | N | 1 | forged-proofs | 37 | 61 | 24 | held |  |
| 2027-01-05 | N | 1 | lies-in-consensus-of-7 | 28 | 28 | 19 | held |  |
| 2027-01-05 | N | 1 | uneven-subgroups | 48 | 85 | 36 | held |  |
| 2027-01-05 | N | 1 | midnight | 119 | 119 | 7 | held |  |
| 2027-01-05 | N | 1 | a-fork | 9 | 9 | 20 | held |  |
| 2027-01-05 | N | 1 | wrong-clocks | 93 | 101 | 28 | **broke B8, D59** | [X30](bugs/X30-asleep-until-the-founding.md) |
| 2027-01-05 | N | 1 | prying | 12 | 15 | 4 | held |  |
| 2027-01-05 | N | 1 | wrong-clocks-of-7 | 53 | 59 | 38 | **broke B8, D59, D6** | [X30](bugs/X30-asleep-until-the-founding.md), [X31](bugs/X31-a-day-behind.md) |
| 2027-01-05 | N | 1 | training-through-changes | 8 | 8 | 16 | held |  |
| 2027-01-05 | N | 1 | rotten-ledger, on any of its files | 55 | 55 | 14 | held |  |
| 2027-01-05 | N | 1 | own-results | 9 | 12 | 2 | held |  |
| 2027-01-05 | N | 1 | all-at-once | 38 | 48 | 33 | held |  |
| 2027-01-05 | N | 1 | stepped-clock, with 15 steps | 20 | 20 | 1 | held |  |
| 2027-01-05 | N | 1 | stepped-clock, with 120 steps | 20 | 20 | 1 | held |  |
| 2027-01-05 | N | 1 | rotten-ledger | 65 | 65 | 28 | held |  |
| 2027-01-05 | O | 2 | stepped-clock | 18 | 18 | 1 | held |  |
| 2027-01-05 | O | 829133 | forged-proofs | 30 | 47 | 16 | held |  |
| 2027-01-05 | O | 829133 | lies-in-consensus | 91 | 91 | 10 | held |  |
| 2027-01-05 | O | 829133 | uneven-subgroups | 58 | 97 | 33 | held |  |
| 2027-01-05 | O | 829133 | all-at-once | 37 | 49 | 22 | held |  |
| 2027-01-05 | O | 829133 | lies-in-consensus-of-7 | 34 | 34 | 19 | held |  |
| 2027-01-05 | O | 829133 | wrong-clocks | 121 | 129 | 30 | **broke B8, D23, D59** | [X30](bugs/X30-asleep-until-the-founding.md), [X32](bugs/X32-saved-after-the-close.md) |
| 2027-01-05 | O | 829133 | rotten-ledger | 82 | 82 | 28 | held |  |
| 2027-01-05 | O | 829133 | training-with-dropouts | 21 | 26 | 41 | held |  |
| 2027-01-05 | O | 829133 | damaged-disks | 42 | 42 | 9 | held |  |
| 2027-01-05 | O | 829133 | midnight | 118 | 118 | 8 | held |  |
| 2027-01-05 | O | 829133 | training-through-changes | 9 | 9 | 21 | held |  |
| 2027-01-05 | O | 829133 | a-fork | 9 | 9 | 20 | held |  |
| 2027-01-05 | O | 829133 | own-results | 9 | 12 | 2 | held |  |
| 2027-01-05 | O | 829133 | approvals | 18 | 18 | 13 | held |  |
| 2027-01-05 | O | 829133 | training-budgets | 1 | 1 | 79 | held |  |
| 2027-01-05 | O | 829133 | prying | 10 | 11 | 4 | held |  |
| 2027-01-05 | O | 829133 | self-test | 49 | 70 | 3 | held |  |
| 2027-01-05 | O | 1 | wrong-clocks-years-on | 92 | 100 | 40 | held |  |
| 2027-01-05 | O | 1 | a-day-behind | 19 | 19 | 2 | **broke B8, D59** | [X31](bugs/X31-a-day-behind.md) |
| 2027-01-05 | O | 1 | slow-at-the-close | 27 | 27 | 4 | **broke D23** | [X32](bugs/X32-saved-after-the-close.md) |
| 2027-01-05 | P | 829133 | time-and-number | 24 | 24 | 20 | held |  |
| 2027-01-05 | P | 829133 | calm | 39 | 39 | 0 | held |  |
| 2027-01-05 | P | 829133 | hostile-models | 56 | 56 | 7 | held |  |
| 2027-01-05 | P | 829133 | same-records | 54 | 72 | 3 | held |  |
| 2027-01-05 | P | 829133 | churn-of-4 | 104 | 114 | 40 | held |  |
| 2027-01-05 | P | 829133 | several-targets | 28 | 40 | 21 | held |  |
| 2027-01-05 | P | 829133 | latecomers | 30 | 40 | 13 | held |  |
| 2027-01-05 | P | 829133 | two-sets-under-one-key | 35 | 35 | 3 | held |  |
| 2027-01-05 | P | 829133 | images | 39 | 43 | 9 | held |  |
| 2027-01-05 | P | 829133 | awkward-final | 15 | 18 | 17 | held |  |
| 2027-01-05 | P | 829133 | revoked-under-noise | 74 | 74 | 10 | held |  |
| 2027-01-05 | P | 829133 | two-handovers | 80 | 99 | 40 | held |  |
| 2027-01-05 | P | 829133 | training-with-dropouts | 20 | 26 | 41 | held |  |
| 2027-01-05 | P | 829133 | wrong-clocks-years-on | 95 | 103 | 47 | held |  |
| 2027-01-05 | P | 1 | flood | 15 | 15 | 9 | held |  |
| 2027-01-05 | P | 829133 | flood | 20 | 20 | 9 | held |  |
| 2027-01-05 | P | 829133 | stepped-clock | 28 | 28 | 1 | held |  |
| 2027-01-05 | Q | 868718 | calm | 39 | 39 | 0 | held |  |
| 2027-01-05 | Q | 868718 | most-disks-old | 33 | 33 | 8 | held |  |
| 2027-01-05 | Q | 868718 | a-fork | 9 | 9 | 20 | held |  |
| 2027-01-05 | Q | 868718 | lost-disks | 62 | 62 | 23 | held |  |
| 2027-01-05 | Q | 868718 | lies-in-consensus | 76 | 76 | 10 | held |  |
| 2027-01-05 | Q | 868718 | mayhem-of-4 | 96 | 98 | 134 | held |  |
| 2027-01-05 | Q | 868718 | most-disks-lost | 36 | 36 | 14 | held |  |
| 2027-01-05 | Q | 868718 | lies-in-consensus-of-7 | 29 | 29 | 19 | held |  |
| 2027-01-05 | Q | 868718 | quiet-ledger | 6 | 6 | 31 | held |  |
| 2027-01-05 | Q | 868718 | same-records | 54 | 77 | 3 | held |  |
| 2027-01-05 | Q | 868718 | twins-that-fall-silent | 153 | 153 | 4 | held |  |
| 2027-01-05 | Q | 868718 | uneven-subgroups | 43 | 78 | 38 | held |  |
| 2027-01-05 | Q | 868718 | survivor-hiccups | 72 | 72 | 9 | held |  |
| 2027-01-05 | Q | 868718 | power-cuts | 84 | 84 | 56 | held |  |
| 2027-01-05 | Q | 868718 | replace-of-4 | 37 | 37 | 12 | held |  |
| 2027-01-05 | Q | 868718 | two-handovers | 78 | 102 | 50 | held |  |
| 2027-01-05 | Q | 868718 | mayhem-of-7 | 61 | 61 | 161 | held |  |
| 2027-01-05 | Q | 868718 | crashes-in-recovery | 128 | 128 | 49 | held |  |
| 2027-01-05 | R | 1 | time-and-number | 24 | 24 | 10 | held |  |
| 2027-01-05 | R | 1 | several-targets | 24 | 39 | 8 | held |  |
| 2027-01-05 | R | 1 | wrong-clocks | 92 | 100 | 24 | **broke D23, D59** | [X31](bugs/X31-a-day-behind.md), [X32](bugs/X32-saved-after-the-close.md) |
| 2027-01-05 | R | 1 | wrong-clocks-of-7 | 51 | 59 | 58 | **broke B8, D59** | [X31](bugs/X31-a-day-behind.md) |
| 2027-01-05 | S | 829133 | a-fork | 9 | 9 | 20 | held |  |
| 2027-01-05 | S | 829133 | a-day-behind | 22 | 22 | 2 | **broke B8, D59** | [X31](bugs/X31-a-day-behind.md) |
| 2027-01-05 | S | 829133 | slow-at-the-close | 32 | 32 | 4 | **broke D23** | [X32](bugs/X32-saved-after-the-close.md) |
| 2027-01-05 | S | 829133 | wrong-clocks | 93 | 101 | 52 | held |  |
| 2027-01-05 | S | 829133 | wrong-clocks-of-7 | 62 | 70 | 67 | **broke B8, D59** | [X31](bugs/X31-a-day-behind.md) |
| 2027-01-05 | T | 829133 | wrong-clocks | 94 | 102 | 51 | held |  |
| 2027-01-05 | T | 1 | wrong-clocks-of-7 | 51 | 59 | 67 | held |  |
| 2027-01-05 | T | 1 | a-day-behind | 9 | 9 | 2 | held |  |
| 2027-01-05 | T | 1 | slow-at-the-close | 16 | 16 | 4 | held |  |
| 2027-01-05 | U | 829133 | wrong-clocks | 94 | 102 | 52 | held |  |
| 2027-01-05 | U | 829133 | slow-at-the-close | 20 | 20 | 4 | held |  |
| 2027-01-05 | U | 1 | wrong-clocks | 91 | 99 | 40 | held |  |
| 2027-01-05 | U | 1 | wrong-clocks-of-7 | 51 | 59 | 60 | held |  |
| 2027-01-05 | U | 1 | a-day-behind | 9 | 9 | 2 | held |  |
| 2027-01-05 | U | 1 | close-in-an-outage | 15 | 21 | 7 | held |  |
| 2027-01-05 | U | 1 | midnight | 119 | 119 | 7 | held |  |
| 2027-01-05 | V | 695927 | all |  |  |  | 12 scenarios died when the machine ran out of process ids, beside wide.json. The run was stopped, and none was judged |  |
| 2027-01-05 | W | 695927 | lying-hospitals |  |  |  | stopped in its set-up | the check's |
| 2027-01-05 | W | 695927 | all the others |  |  |  | the machine was shut down before the end, and the results were lost |  |
| 2027-01-05 | X | 666665 | calm, as at ba3a578 |  |  |  | stopped in its set-up | the check's |
| 2027-01-05 | X | 666665 | sick-sandboxes | 90 | 90 | 9 | held |  |
| 2027-01-05 | X | 666665 | calm | 39 | 39 | 0 | held |  |
| 2027-01-05 | X | 666665 | quiet-ledger | 6 | 6 | 31 | held |  |
| 2027-01-05 | X | 666665 | lost-disks-of-12 | 23 | 23 | 24 | held |  |
| 2027-01-05 | X | 666665 | lost-disks | 65 | 65 | 23 | held |  |
| 2027-01-05 | X | 666665 | sick-hospitals | 91 | 92 | 10 | held |  |
| 2027-01-05 | X | 666665 | churn-of-4 | 110 | 110 | 37 | held |  |
| 2027-01-05 | X | 666665 | mayhem-of-7 | 58 | 58 | 160 | held |  |
| 2027-01-05 | X | 666665 | mayhem-of-4 | 118 | 118 | 136 | held |  |
| 2027-01-05 | X | 666665 | most-disks-lost | 45 | 45 | 14 | held |  |
| 2027-01-05 | X | 666665 | churn-of-12 | 55 | 55 | 53 | held |  |
| 2027-01-05 | X | 666665 | most-disks-old | 39 | 39 | 8 | held |  |
| 2027-01-05 | X | 666665 | bad-links | 106 | 106 | 4 | held |  |
| 2027-01-05 | X | 666665 | outages | 121 | 121 | 10 | held |  |
| 2027-01-05 | X | 666665 | most-disks-very-old | 76 | 76 | 8 | held |  |
| 2027-01-05 | X | 666665 | survivor-hiccups | 82 | 82 | 9 | held |  |
| 2027-01-05 | X | 666665 | most-disks-old-of-12 | 63 | 63 | 24 | held |  |
| 2027-01-05 | X | 666665 | long-partition | 13 | 13 | 5 | held |  |
| 2027-01-05 | X | 666665 | power-cuts | 108 | 108 | 56 | held |  |
| 2027-01-05 | X | 666665 | dying-disks | 141 | 141 | 19 | held |  |
| 2027-01-05 | X | 666665 | crashes-in-recovery | 134 | 134 | 49 | held |  |
| 2027-01-05 | X | 666665 | full-disks | 127 | 137 | 41 | held |  |
| 2027-01-05 | X | 666665 | twins-from-the-start | 111 | 111 | 10 | held |  |
| 2027-01-05 | X | 666665 | twins | 126 | 126 | 10 | held |  |
| 2027-01-05 | X | 666665 | gone-for-good | 33 | 33 | 10 | held |  |
| 2027-01-05 | X | 666665 | dropouts | 63 | 119 | 18 | held |  |
| 2027-01-05 | X | 666665 | latecomers | 31 | 44 | 13 | held |  |
| 2027-01-05 | X | 666665 | tight-budget | 80 | 106 | 1 | held |  |
| 2027-01-05 | X | 666665 | twins-that-fall-silent | 170 | 170 | 4 | held |  |
| 2027-01-05 | X | 666665 | large-models | 18 | 18 | 16 | held |  |
| 2027-01-05 | X | 666665 | quota-race | 60 | 60 | 12 | held |  |
| 2027-01-05 | X | 666665 | long-absence | 195 | 195 | 2 | held |  |
| 2027-01-05 | X | 666665 | burst | 288 | 288 | 21 | held |  |
| 2027-01-05 | X | 666665 | close-in-an-outage | 15 | 21 | 7 | held |  |
| 2027-01-05 | X | 666665 | low-threshold | 4 | 8 | 1 | held |  |
| 2027-01-05 | X | 666665 | new-key | 20 | 20 | 1 | held |  |
| 2027-01-05 | X | 666665 | awkward-final | 15 | 18 | 19 | held |  |
| 2027-01-05 | X | 666665 | backlog | 2060 | 2060 | 14 | held |  |
| 2027-01-05 | X | 666665 | final | 56 | 71 | 41 | held |  |
| 2027-01-05 | X | 666665 | newcomer-never-comes | 22 | 22 | 9 | held |  |
| 2027-01-05 | X | 666665 | lying-hospitals |  |  |  | stopped in its set-up | the check's |
| 2027-01-05 | X | 666665 | replace-of-4 | 40 | 40 | 11 | held |  |
| 2027-01-05 | X | 666665 | replace-of-12 | 20 | 20 | 45 | held |  |
| 2027-01-05 | X | 666665 | motions | 25 | 24 | 9 | held |  |
| 2027-01-05 | X | 666665 | resharing-of-4 | 141 | 141 | 54 | held |  |
| 2027-01-05 | X | 666665 | resharing-of-7 | 85 | 85 | 81 | held |  |
| 2027-01-05 | X | 666665 | images | 31 | 31 | 9 | held |  |
| 2027-01-05 | X | 666665 | handover-at-the-close | 31 | 59 | 8 | held |  |
| 2027-01-05 | X | 666665 | lying-member | 44 | 44 | 1 | held |  |
| 2027-01-05 | X | 666665 | two-handovers | 80 | 101 | 46 | held |  |
| 2027-01-05 | X | 666665 | two-sets-under-one-key | 25 | 25 | 2 | held |  |
| 2027-01-05 | X | 666665 | lying-members-of-7 | 44 | 44 | 2 | held |  |
| 2027-01-05 | X | 666665 | revoked-under-noise | 74 | 74 | 8 | held |  |
| 2027-01-05 | X | 666665 | time-and-number | 24 | 24 | 1 | held |  |
| 2027-01-05 | X | 666665 | swapped-records | 33 | 46 | 12 | held |  |
| 2027-01-05 | X | 666665 | hostile-models | 44 | 44 | 7 | held |  |
| 2027-01-05 | X | 666665 | revoked-before-a-final | 48 | 54 | 17 | held |  |
| 2027-01-05 | X | 666665 | same-records | 54 | 78 | 3 | held |  |
| 2027-01-05 | X | 666665 | a-day-behind | 5 | 5 | 2 | held |  |
| 2027-01-05 | X | 666665 | forged-proofs | 21 | 31 | 22 | held, but **a doctored history was not caught** | the check's |
| 2027-01-05 | X | 666665 | lies-in-consensus-of-7 | 27 | 27 | 19 | held |  |
| 2027-01-05 | X | 666665 | several-targets | 25 | 38 | 27 | held |  |
| 2027-01-05 | X | 666665 | slow-at-the-close | 15 | 15 | 4 | held |  |
| 2027-01-05 | X | 666665 | midnight | 115 | 115 | 7 | held |  |
| 2027-01-05 | X | 666665 | lies-in-consensus | 78 | 78 | 10 | held |  |
| 2027-01-05 | X | 666665 | training-budgets | 1 | 1 | 61 | held |  |
| 2027-01-05 | X | 666665 | stepped-clock | 23 | 23 | 1 | held |  |
| 2027-01-05 | X | 666665 | prying | 9 | 11 | 4 | held |  |
| 2027-01-05 | X | 666665 | a-fork | 9 | 9 | 20 | held |  |
| 2027-01-05 | X | 666665 | training-with-dropouts | 12 | 16 | 42 | held |  |
| 2027-01-05 | X | 666665 | flood | 14 | 14 | 9 | held |  |
| 2027-01-05 | X | 666665 | wrong-clocks | 95 | 103 | 53 | held |  |
| 2027-01-05 | X | 666665 | wrong-clocks-of-7 | 46 | 54 | 51 | held |  |
| 2027-01-05 | X | 666665 | wrong-clocks-years-on | 95 | 103 | 46 | held |  |
| 2027-01-05 | X | 666665 | uneven-subgroups | 40 | 68 | 34 | held |  |
| 2027-01-05 | X | 666665 | damaged-disks | 34 | 34 | 9 | held |  |
| 2027-01-05 | X | 666665 | own-results | 9 | 12 | 2 | held |  |
| 2027-01-05 | X | 666665 | approvals | 16 | 16 | 10 | held |  |
| 2027-01-05 | X | 666665 | training-through-changes | 8 | 8 | 17 | held |  |
| 2027-01-05 | X | 666665 | self-test | 35 | 52 | 3 | held |  |
| 2027-01-05 | X | 666665 | rotten-ledger | 110 | 110 | 28 | held |  |
| 2027-01-05 | X | 666665 | all-at-once | 34 | 46 | 26 | held |  |
| 2027-01-05 | X | 666665 | lying-hospitals, after the edits | 33 | 61 | 4 | held |  |
| 2027-01-05 | X | 695927 | lying-hospitals | 33 | 64 | 4 | held |  |
| 2027-01-05 | X | 611030 | sick-sandboxes | 90 | 90 | 9 | held |  |
| 2027-01-05 | X | 346713 | mayhem-of-4 | 109 | 109 | 133 | held |  |
| 2027-01-05 | X | 727297 | mayhem-of-4 | 95 | 95 | 136 | held |  |
| 2027-01-05 | X | 727297 | churn-of-4 | 95 | 100 | 57 | held |  |
| 2027-01-05 | X | 727297 | sick-hospitals | 91 | 92 | 10 | held |  |
| 2027-01-05 | X | 727297 | mayhem-of-7 | 60 | 60 | 162 | held |  |
| 2027-01-05 | X | 727297 | most-disks-very-old | 66 | 66 | 8 | held |  |
| 2027-01-05 | X | 727297 | survivor-hiccups | 68 | 68 | 9 | held |  |
| 2027-01-05 | X | 727297 | long-absence | 141 | 141 | 2 | held |  |
| 2027-01-05 | X | 1 | wrong-clocks | 93 | 101 | 41 | held |  |
| 2027-01-05 | X | 829133 | wrong-clocks | 93 | 101 | 52 | held |  |
| 2027-01-05 | X | 1 | wrong-clocks-of-7 | 51 | 59 | 61 | held |  |
| 2027-01-05 | X | 829133 | wrong-clocks-of-7 | 65 | 73 | 72 | held |  |
| 2027-01-05 | X | 1 | a-day-behind | 9 | 9 | 2 | held |  |
| 2027-01-05 | X | 829133 | a-day-behind | 3 | 3 | 2 | held |  |
| 2027-01-05 | X | 1 | slow-at-the-close | 19 | 19 | 4 | held |  |
| 2027-01-05 | X | 829133 | slow-at-the-close | 21 | 21 | 4 | held |  |
| 2027-01-05 | X | 1 | time-and-number | 24 | 24 | 7 | held |  |
| 2027-01-05 | X | 776657 | time-and-number | 24 | 24 | 8 | held |  |
| 2027-01-05 | X | 937418 | time-and-number | 24 | 24 | 18 | held |  |
| 2027-01-05 | X | 1 | several-targets | 26 | 40 | 21 | held |  |
| 2027-01-05 | X | 1 | prying | 12 | 16 | 4 | held |  |
| 2027-01-05 | X | 1 | a-fork | 9 | 9 | 20 | held |  |
| 2027-01-05 | X | 1 | calm | 39 | 39 | 0 | held |  |
| 2027-01-05 | X | 1 | same-records | 54 | 74 | 3 | held |  |
| 2027-01-05 | X | 1 | midnight | 118 | 118 | 7 | held |  |
| 2027-01-05 | X | 3 | calm | 39 | 39 | 0 | held |  |
| 2027-01-05 | X | 360106 | self-test | 50 | 81 | 3 | held |  |
| 2027-01-05 | X | 678698 | quiet-ledger | 6 | 6 | 31 | held |  |
| 2027-01-05 | X | 678698 | sick-hospitals | 91 | 92 | 10 | held |  |
| 2027-01-05 | X | 678698 | churn-of-4 | 95 | 101 | 48 | held |  |
| 2027-01-05 | X | 678698 | mayhem-of-4 | 100 | 100 | 141 | held |  |
| 2027-01-05 | X | 1 | survivor-hiccups | 100 | 100 | 9 | held |  |
| 2027-01-05 | X | 1 | most-disks-old | 40 | 40 | 8 | held |  |
| 2027-01-05 | X | 1 | most-disks-very-old | 89 | 89 | 8 | held |  |
| 2027-01-05 | X | 1 | most-disks-old-of-12 | 68 | 68 | 24 | held |  |
| 2027-01-05 | X | 1 | replace-of-12 | 24 | 24 | 33 | held |  |
| 2027-01-05 | X | 1 | tight-budget | 80 | 106 | 1 | held |  |
| 2027-01-05 | X | 1 | latecomers | 27 | 38 | 13 | held |  |
| 2027-01-05 | X | 1 | low-threshold | 4 | 8 | 1 | held |  |
| 2027-01-05 | X | 2 | survivor-hiccups | 61 | 61 | 9 | held |  |
| 2027-01-05 | X | 2 | most-disks-old | 20 | 20 | 8 | held |  |
| 2027-01-05 | X | 2 | most-disks-very-old | 56 | 56 | 8 | held |  |
| 2027-01-05 | X | 2 | most-disks-old-of-12 | 40 | 40 | 24 | held |  |
| 2027-01-05 | X | 2 | replace-of-12 | 18 | 18 | 36 | held |  |
| 2027-01-05 | X | 2 | tight-budget | 80 | 106 | 1 | held |  |
| 2027-01-05 | X | 2 | latecomers | 18 | 28 | 13 | held |  |
| 2027-01-05 | X | 2 | low-threshold | 4 | 8 | 1 | held |  |
| 2027-01-05 | X | 3 | survivor-hiccups | 84 | 84 | 9 | held |  |
| 2027-01-05 | X | 3 | most-disks-old | 44 | 44 | 8 | held |  |
| 2027-01-05 | X | 3 | most-disks-very-old | 77 | 77 | 8 | held |  |
| 2027-01-05 | X | 3 | most-disks-old-of-12 | 63 | 63 | 24 | held |  |
| 2027-01-05 | X | 3 | replace-of-12 | 26 | 26 | 27 | held |  |
| 2027-01-05 | X | 3 | tight-budget | 80 | 106 | 1 | held |  |
| 2027-01-05 | X | 3 | latecomers | 30 | 50 | 13 | held |  |
| 2027-01-05 | X | 3 | low-threshold | 4 | 8 | 1 | held |  |
| 2027-01-05 | X | 7 | survivor-hiccups | 92 | 92 | 9 | held |  |
| 2027-01-05 | X | 7 | most-disks-old | 45 | 45 | 8 | held |  |
| 2027-01-05 | X | 7 | most-disks-very-old | 95 | 95 | 8 | held |  |
| 2027-01-05 | X | 7 | most-disks-old-of-12 | 76 | 76 | 24 | held |  |
| 2027-01-05 | X | 7 | replace-of-12 | 36 | 36 | 34 | held |  |
| 2027-01-05 | X | 7 | tight-budget | 80 | 107 | 1 | held |  |
| 2027-01-05 | X | 7 | latecomers | 42 | 53 | 13 | held |  |
| 2027-01-05 | X | 7 | low-threshold | 4 | 8 | 1 | held |  |
| 2027-01-05 | X | 4242 | survivor-hiccups | 90 | 90 | 9 | held |  |
| 2027-01-05 | X | 4242 | most-disks-old | 43 | 43 | 8 | held |  |
| 2027-01-05 | X | 4242 | most-disks-very-old | 85 | 85 | 8 | held |  |
| 2027-01-05 | X | 4242 | most-disks-old-of-12 | 73 | 73 | 24 | held |  |
| 2027-01-05 | X | 4242 | replace-of-12 | 30 | 30 | 32 | held |  |
| 2027-01-05 | X | 4242 | tight-budget | 80 | 107 | 1 | held |  |
| 2027-01-05 | X | 4242 | latecomers | 40 | 64 | 13 | held |  |
| 2027-01-05 | X | 4242 | low-threshold | 4 | 8 | 1 | held |  |
| 2027-01-05 | X | 773169 | survivor-hiccups | 90 | 90 | 9 | held |  |
| 2027-01-05 | X | 773169 | most-disks-old | 38 | 38 | 8 | held |  |
| 2027-01-05 | X | 773169 | most-disks-very-old | 79 | 79 | 8 | held |  |
| 2027-01-05 | X | 773169 | most-disks-old-of-12 | 69 | 69 | 24 | held |  |
| 2027-01-05 | X | 773169 | replace-of-12 | 20 | 20 | 32 | held |  |
| 2027-01-05 | X | 242713 | survivor-hiccups | 91 | 91 | 9 | held |  |
| 2027-01-05 | X | 242713 | most-disks-old | 45 | 45 | 8 | held |  |
| 2027-01-05 | X | 242713 | most-disks-very-old | 91 | 91 | 8 | held |  |
| 2027-01-05 | X | 242713 | most-disks-old-of-12 | 69 | 69 | 24 | held |  |
| 2027-01-05 | X | 242713 | replace-of-12 | 24 | 24 | 38 | held |  |
| 2027-01-05 | X | 269731 | survivor-hiccups | 95 | 95 | 9 | held |  |
| 2027-01-05 | X | 269731 | most-disks-old | 45 | 45 | 8 | held |  |
| 2027-01-05 | X | 269731 | most-disks-very-old | 87 | 87 | 8 | held |  |
| 2027-01-05 | X | 269731 | most-disks-old-of-12 | 77 | 77 | 24 | held |  |
| 2027-01-05 | X | 269731 | replace-of-12 | 24 | 24 | 33 | held |  |
| 2027-01-05 | X | 666665 | forged-proofs, after the edits | 21 | 31 | 22 | held |  |
| 2027-01-05 | X | 666665 | all-at-once, after the edits | 33 | 44 | 26 | held |  |
| 2027-01-05 | X | 666665 | lying-member, after the edits | 44 | 44 | 1 | held |  |
| 2027-01-05 | X | 666665 | lying-members-of-7, after the edits | 44 | 44 | 2 | held |  |
| 2027-01-05 | X | 666665 | images, after the edits | 32 | 36 | 9 | held |  |
| 2027-01-05 | Y | 120524 | sick-sandboxes | 87 | 87 | 9 | held |  |
| 2027-01-05 | Y | 120524 | calm | 39 | 39 | 0 | held |  |
| 2027-01-05 | Y | 120524 | most-disks-lost | 45 | 45 | 14 | held |  |
| 2027-01-05 | Y | 120524 | quiet-ledger | 6 | 6 | 31 | held |  |
| 2027-01-05 | Y | 120524 | lost-disks-of-12 | 33 | 33 | 24 | held |  |
| 2027-01-05 | Y | 120524 | sick-hospitals | 91 | 92 | 10 | held |  |
| 2027-01-05 | Y | 120524 | lost-disks | 74 | 74 | 23 | held |  |
| 2027-01-05 | Y | 120524 | churn-of-4 | 94 | 104 | 50 | held |  |
| 2027-01-05 | Y | 120524 | most-disks-old | 44 | 44 | 8 | held |  |
| 2027-01-05 | Y | 120524 | mayhem-of-4 | 103 | 103 | 129 | held |  |
| 2027-01-05 | Y | 120524 | bad-links | 92 | 92 | 4 | held |  |
| 2027-01-05 | Y | 120524 | mayhem-of-7 | 74 | 74 | 156 | held |  |
| 2027-01-05 | Y | 120524 | churn-of-12 | 63 | 68 | 54 | held |  |
| 2027-01-05 | Y | 120524 | outages | 101 | 101 | 10 | held |  |
| 2027-01-05 | Y | 120524 | long-partition | 16 | 16 | 5 | held |  |
| 2027-01-05 | Y | 120524 | most-disks-very-old | 81 | 81 | 8 | held |  |
| 2027-01-05 | Y | 120524 | survivor-hiccups | 85 | 85 | 9 | held |  |
| 2027-01-05 | Y | 120524 | most-disks-old-of-12 | 70 | 70 | 24 | held |  |
| 2027-01-05 | Y | 120524 | power-cuts | 99 | 99 | 56 | held |  |
| 2027-01-05 | Y | 120524 | dying-disks | 124 | 124 | 19 | held |  |
| 2027-01-05 | Y | 120524 | crashes-in-recovery | 114 | 114 | 49 | held |  |
| 2027-01-05 | Y | 120524 | full-disks | 113 | 126 | 41 | held |  |
| 2027-01-05 | Y | 120524 | twins-from-the-start | 92 | 92 | 10 | held |  |
| 2027-01-05 | Y | 120524 | quota-race | 60 | 60 | 5 | held |  |
| 2027-01-05 | Y | 120524 | gone-for-good | 47 | 63 | 12 | held |  |
| 2027-01-05 | Y | 120524 | tight-budget | 80 | 106 | 1 | held |  |
| 2027-01-05 | Y | 120524 | latecomers | 39 | 61 | 13 | held |  |
| 2027-01-05 | Y | 120524 | dropouts | 70 | 104 | 18 | held |  |
| 2027-01-05 | Y | 120524 | twins | 115 | 115 | 10 | held |  |
| 2027-01-05 | Y | 120524 | large-models | 24 | 24 | 13 | held |  |
| 2027-01-05 | Y | 120524 | twins-that-fall-silent | 154 | 154 | 4 | held |  |
| 2027-01-05 | Y | 120524 | burst | 280 | 280 | 31 | **broke D19** | [X80](bugs/X80-a-stopping-member-refuses-good-models.md) |
| 2027-01-05 | Y | 120524 | long-absence | 163 | 163 | 2 | held |  |
| 2027-01-05 | Y | 120524 | new-key | 20 | 20 | 1 | held |  |
| 2027-01-05 | Y | 120524 | low-threshold | 4 | 8 | 1 | held |  |
| 2027-01-05 | Y | 120524 | backlog | 2060 | 2060 | 15 | held |  |
| 2027-01-05 | Y | 120524 | close-in-an-outage | 20 | 26 | 7 | held |  |
| 2027-01-05 | Y | 120524 | awkward-final | 15 | 18 | 16 | held |  |
| 2027-01-05 | Y | 120524 | newcomer-never-comes | 26 | 26 | 9 | held |  |
| 2027-01-05 | Y | 120524 | replace-of-4 | 44 | 44 | 11 | held |  |
| 2027-01-05 | Y | 120524 | final | 52 | 69 | 41 | held |  |
| 2027-01-05 | Y | 120524 | replace-of-12 | 26 | 26 | 35 | held |  |
| 2027-01-05 | Y | 120524 | motions | 31 | 30 | 11 | held |  |
| 2027-01-05 | Y | 120524 | resharing-of-4 | 127 | 127 | 54 | held |  |
| 2027-01-05 | Y | 120524 | resharing-of-7 | 88 | 88 | 89 | held |  |
| 2027-01-05 | Y | 120524 | lying-hospitals | 33 | 64 | 4 | held |  |
| 2027-01-05 | Y | 120524 | two-sets-under-one-key | 34 | 34 | 3 | held |  |
| 2027-01-05 | Y | 120524 | lying-member | 53 | 53 | 1 | held |  |
| 2027-01-05 | Y | 120524 | lying-members-of-7 | 53 | 53 | 2 | held |  |
| 2027-01-05 | Y | 120524 | revoked-under-noise | 74 | 74 | 7 | held |  |
| 2027-01-05 | Y | 120524 | swapped-records | 37 | 53 | 12 | held |  |
| 2027-01-05 | Y | 120524 | handover-at-the-close | 50 | 82 | 8 | held |  |
| 2027-01-05 | Y | 120524 | two-handovers | 80 | 97 | 50 | held |  |
| 2027-01-05 | Y | 120524 | images | 39 | 39 | 9 | held |  |
| 2027-01-05 | Y | 120524 | time-and-number | 24 | 24 | 8 | held |  |
| 2027-01-05 | Y | 120524 | hostile-models | 47 | 47 | 7 | held |  |
| 2027-01-05 | Y | 120524 | revoked-before-a-final | 48 | 55 | 15 | held |  |
| 2027-01-05 | Y | 120524 | same-records | 54 | 76 | 3 | held |  |
| 2027-01-05 | Y | 120524 | a-day-behind | 10 | 10 | 2 | held |  |
| 2027-01-05 | Y | 120524 | forged-proofs | 26 | 42 | 24 | held |  |
| 2027-01-05 | Y | 120524 | lies-in-consensus-of-7 | 35 | 35 | 19 | held |  |
| 2027-01-05 | Y | 120524 | slow-at-the-close | 21 | 21 | 4 | held |  |
| 2027-01-05 | Y | 120524 | midnight | 118 | 118 | 8 | held |  |
| 2027-01-05 | Y | 120524 | several-targets | 33 | 48 | 28 | held |  |
| 2027-01-05 | Y | 120524 | lies-in-consensus | 87 | 87 | 10 | held |  |
| 2027-01-05 | Y | 120524 | training-budgets | 1 | 1 | 58 | held |  |
| 2027-01-05 | Y | 120524 | stepped-clock | 34 | 34 | 1 | held |  |
| 2027-01-05 | Y | 120524 | prying | 15 | 21 | 4 | held |  |
| 2027-01-05 | Y | 120524 | uneven-subgroups | 51 | 90 | 32 | held |  |
| 2027-01-05 | Y | 120524 | a-fork | 9 | 9 | 20 | held |  |
| 2027-01-05 | Y | 120524 | training-with-dropouts | 18 | 24 | 46 | held |  |
| 2027-01-05 | Y | 120524 | wrong-clocks | 88 | 96 | 57 | held |  |
| 2027-01-05 | Y | 120524 | wrong-clocks-years-on | 88 | 96 | 50 | held |  |
| 2027-01-05 | Y | 120524 | wrong-clocks-of-7 | 59 | 67 | 60 | held |  |
| 2027-01-05 | Y | 120524 | flood | 16 | 16 | 9 | held |  |
| 2027-01-05 | Y | 120524 | damaged-disks | 40 | 40 | 9 | held |  |
| 2027-01-05 | Y | 120524 | own-results | 9 | 12 | 2 | held |  |
| 2027-01-05 | Y | 120524 | approvals | 18 | 18 | 7 | held |  |
| 2027-01-05 | Y | 120524 | training-through-changes | 12 | 12 | 19 | held |  |
| 2027-01-05 | Y | 120524 | self-test | 45 | 70 | 3 | held |  |
| 2027-01-05 | Y | 120524 | rotten-ledger | 82 | 82 | 28 | held |  |
| 2027-01-05 | Y | 120524 | all-at-once | 42 | 59 | 38 | **broke D7** | the check's |
| 2027-01-05 | Z | 120524 | burst | 288 | 288 | 33 | held |  |

### The scenarios that lose disks, around the attack on P60

Seven ran unchanged, two at a time on three busy cores, before and after the fixes of P90 to P94. **All held.** The row marked "attempt" had the fix of P95 too, in its first form; the others did not.
None has a hospital lose its folder while the members remember a restore: *a-fork* ends on the true history. So only the tests of [P60](bugs/P60-lost-folder-in-a-fork.md) try that.

"Before" is "Say what was run of the wide workloads after R44, and how large a forest may be".
"After" is "Let no liar widen a restore or fill a node with names, forget no budget that is listed later, and charge norms for each result (P90 to P96)".

| date | commit | seed | scenario | saved | scores | faults | result | bug |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2027-01-05 | before | 955185 | a-fork | 9 | 9 | 20 | held |  |
| 2027-01-05 | before | 955185 | lost-disks | 58 | 58 | 23 | held |  |
| 2027-01-05 | before | 955185 | most-disks-lost | 36 | 36 | 14 | held |  |
| 2027-01-05 | before | 955185 | most-disks-old | 34 | 34 | 8 | held |  |
| 2027-01-05 | before | 955185 | survivor-hiccups | 75 | 75 | 9 | held |  |
| 2027-01-05 | before | 955185 | same-records | 54 | 76 | 3 | held |  |
| 2027-01-05 | before | 955185 | replace-of-4 | 39 | 39 | 16 | held |  |
| 2027-01-05 | after | 54901 | a-fork | 9 | 9 | 20 | held |  |
| 2027-01-05 | after | 54901 | lost-disks | 73 | 80 | 23 | held |  |
| 2027-01-05 | after | 54901 | most-disks-lost | 41 | 41 | 14 | held |  |
| 2027-01-05 | after | 54901 | most-disks-old | 37 | 37 | 8 | held |  |
| 2027-01-05 | after | 54901 | survivor-hiccups | 90 | 90 | 9 | held |  |
| 2027-01-05 | after | 54901 | same-records | 54 | 74 | 3 | held |  |
| 2027-01-05 | after | 54901 | replace-of-4 | 38 | 38 | 14 | held |  |
| 2027-01-05 | attempt | 54901 | a-fork | 9 | 9 | 20 | held |  |

### The scenarios that lose disks, after P106, P110 and P111

Four ran once, unchanged, two at a time on four busy cores. **All held.** None has a member lie about a restore, so they show only that honest recoveries still work.
The commit is "Have a member that cannot tell ask on about a restore, and let no liar hide a second one from a hospital (P110, P111)", before it was rebased.

| date | seed | scenario | saved | scores | faults | result |
| --- | --- | --- | --- | --- | --- | --- |
| 2027-01-05 | 731905 | a-fork | 9 | 9 | 20 | held |
| 2027-01-05 | 731905 | lost-disks | 82 | 82 | 23 | held |
| 2027-01-05 | 731905 | most-disks-old | 45 | 45 | 8 | held |
| 2027-01-05 | 731905 | most-disks-lost | 45 | 45 | 14 | held |

### The scenarios that lose disks or set clocks wrong, after L130, L131 and L140 to L143

Eight ran unchanged, four at a time on a busy machine, and again with a new seed once L143 had been found and fixed. **All held.** None aims at a lock on a lost block, so they show only that honest recoveries and wrong clocks fare as before.
Seed 523956 had the code of "Let no member say that it lacks a block which it holds or has decided (L140, L141), and mark that a lost block can come back (L142)".
Seed 260698 had that of "Skip on from a wait for a block that is lost (L143)". Both ran before those were rebased.

| date | seed | scenario | saved | scores | faults | longest stall | result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 2027-01-05 | 523956 | survivor-hiccups | 87 | 87 | 9 | 1 s | held |
| 2027-01-05 | 523956 | most-disks-old | 45 | 45 | 8 | 1 s | held |
| 2027-01-05 | 523956 | most-disks-very-old | 83 | 83 | 8 | 1 s | held |
| 2027-01-05 | 523956 | most-disks-lost | 45 | 45 | 14 | 2 s | held |
| 2027-01-05 | 523956 | crashes-in-recovery | 133 | 133 | 49 | 2 s | held |
| 2027-01-05 | 523956 | wrong-clocks | 95 | 103 | 52 | 3 s | held |
| 2027-01-05 | 523956 | a-day-behind | 8 | 8 | 2 | 2 s | held |
| 2027-01-05 | 523956 | slow-at-the-close | 26 | 26 | 4 | 2 s | held |
| 2027-01-05 | 260698 | survivor-hiccups | 64 | 64 | 9 | 1 s | held |
| 2027-01-05 | 260698 | most-disks-old | 33 | 33 | 8 | 1 s | held |
| 2027-01-05 | 260698 | most-disks-very-old | 59 | 59 | 8 | 1 s | held |
| 2027-01-05 | 260698 | most-disks-lost | 41 | 41 | 14 | 1 s | held |
| 2027-01-05 | 260698 | crashes-in-recovery | 87 | 87 | 49 | 2 s | held |
| 2027-01-05 | 260698 | wrong-clocks | 70 | 78 | 61 | 3 s | held |
| 2027-01-05 | 260698 | a-day-behind | 5 | 5 | 2 | 1 s | held |
| 2027-01-05 | 260698 | slow-at-the-close | 14 | 14 | 4 | 1 s | held |

### All 82, after the last fixes

All 82 ran once, unchanged, with the fresh seed 338699, fourteen at a time on 32 cores that CI shared, with a load that passed 270. **All finished, and all held.** None was run again.
They saved 6,524 submissions and gave 6,920 scores through 1,844 faults. All 89 doctored histories were caught. The longest stall was 5 s, where 30 are allowed.

Commit AA is "Record a second reading of L150, L152, L153 and S130, and of the tests that changed for R101 and S121". Its last fixes are those of P140 and P141.

This is one seed, and what [the check does not cover](#edits-to-what-was-there) is as before. *all-at-once* held, but its judge is not mended, so it can still break D7 as it did at commit Y.

| date | commit | seed | scenario | saved | scores | faults | longest stall | result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2027-01-05 | AA | 338699 | sick-sandboxes | 61 | 61 | 9 | 3 s | held |
| 2027-01-05 | AA | 338699 | quiet-ledger | 6 | 6 | 31 | 3 s | held |
| 2027-01-05 | AA | 338699 | calm | 39 | 39 | 0 | 2 s | held |
| 2027-01-05 | AA | 338699 | most-disks-lost | 43 | 43 | 14 | 3 s | held |
| 2027-01-05 | AA | 338699 | sick-hospitals | 91 | 92 | 10 | 2 s | held |
| 2027-01-05 | AA | 338699 | lost-disks | 62 | 62 | 23 | 2 s | held |
| 2027-01-05 | AA | 338699 | lost-disks-of-12 | 31 | 31 | 24 | 3 s | held |
| 2027-01-05 | AA | 338699 | churn-of-4 | 83 | 86 | 58 | 2 s | held |
| 2027-01-05 | AA | 338699 | mayhem-of-4 | 86 | 86 | 131 | 2 s | held |
| 2027-01-05 | AA | 338699 | bad-links | 83 | 83 | 4 | 4 s | held |
| 2027-01-05 | AA | 338699 | most-disks-old | 38 | 38 | 8 | 1 s | held |
| 2027-01-05 | AA | 338699 | mayhem-of-7 | 59 | 59 | 155 | 2 s | held |
| 2027-01-05 | AA | 338699 | outages | 95 | 95 | 10 | 3 s | held |
| 2027-01-05 | AA | 338699 | churn-of-12 | 52 | 59 | 46 | 4 s | held |
| 2027-01-05 | AA | 338699 | long-partition | 13 | 13 | 5 | 2 s | held |
| 2027-01-05 | AA | 338699 | most-disks-very-old | 65 | 65 | 8 | 2 s | held |
| 2027-01-05 | AA | 338699 | survivor-hiccups | 74 | 74 | 9 | 1 s | held |
| 2027-01-05 | AA | 338699 | most-disks-old-of-12 | 59 | 59 | 24 | 2 s | held |
| 2027-01-05 | AA | 338699 | power-cuts | 85 | 85 | 56 | 2 s | held |
| 2027-01-05 | AA | 338699 | dying-disks | 137 | 137 | 19 | 3 s | held |
| 2027-01-05 | AA | 338699 | crashes-in-recovery | 113 | 113 | 49 | 3 s | held |
| 2027-01-05 | AA | 338699 | full-disks | 113 | 123 | 35 | 2 s | held |
| 2027-01-05 | AA | 338699 | gone-for-good | 39 | 46 | 15 | 1 s | held |
| 2027-01-05 | AA | 338699 | tight-budget | 80 | 106 | 1 | 1 s | held |
| 2027-01-05 | AA | 338699 | latecomers | 34 | 55 | 13 | 1 s | held |
| 2027-01-05 | AA | 338699 | quota-race | 60 | 60 | 9 | 2 s | held |
| 2027-01-05 | AA | 338699 | twins-from-the-start | 88 | 88 | 10 | 1 s | held |
| 2027-01-05 | AA | 338699 | large-models | 23 | 23 | 20 | 2 s | held |
| 2027-01-05 | AA | 338699 | twins | 117 | 117 | 10 | 2 s | held |
| 2027-01-05 | AA | 338699 | low-threshold | 4 | 8 | 1 | 0 s | held |
| 2027-01-05 | AA | 338699 | dropouts | 54 | 81 | 18 | 1 s | held |
| 2027-01-05 | AA | 338699 | burst | 288 | 288 | 28 | 2 s | held |
| 2027-01-05 | AA | 338699 | long-absence | 156 | 156 | 2 | 3 s | held |
| 2027-01-05 | AA | 338699 | close-in-an-outage | 21 | 27 | 7 | 1 s | held |
| 2027-01-05 | AA | 338699 | twins-that-fall-silent | 153 | 153 | 4 | 2 s | held |
| 2027-01-05 | AA | 338699 | new-key | 20 | 20 | 1 | 1 s | held |
| 2027-01-05 | AA | 338699 | backlog | 2060 | 2060 | 14 | 2 s | held |
| 2027-01-05 | AA | 338699 | awkward-final | 15 | 18 | 16 | 0 s | held |
| 2027-01-05 | AA | 338699 | replace-of-4 | 42 | 42 | 14 | 2 s | held |
| 2027-01-05 | AA | 338699 | newcomer-never-comes | 24 | 24 | 9 | 1 s | held |
| 2027-01-05 | AA | 338699 | final | 48 | 63 | 48 | 2 s | held |
| 2027-01-05 | AA | 338699 | replace-of-12 | 26 | 26 | 42 | 2 s | held |
| 2027-01-05 | AA | 338699 | motions | 25 | 24 | 15 | 2 s | held |
| 2027-01-05 | AA | 338699 | resharing-of-4 | 137 | 137 | 54 | 4 s | held |
| 2027-01-05 | AA | 338699 | lying-hospitals | 33 | 64 | 4 | 1 s | held |
| 2027-01-05 | AA | 338699 | resharing-of-7 | 70 | 70 | 78 | 5 s | held |
| 2027-01-05 | AA | 338699 | lying-member | 43 | 43 | 1 | 1 s | held |
| 2027-01-05 | AA | 338699 | two-sets-under-one-key | 31 | 31 | 3 | 0 s | held |
| 2027-01-05 | AA | 338699 | lying-members-of-7 | 43 | 43 | 2 | 1 s | held |
| 2027-01-05 | AA | 338699 | handover-at-the-close | 38 | 67 | 8 | 1 s | held |
| 2027-01-05 | AA | 338699 | swapped-records | 35 | 48 | 12 | 0 s | held |
| 2027-01-05 | AA | 338699 | two-handovers | 72 | 96 | 49 | 2 s | held |
| 2027-01-05 | AA | 338699 | revoked-under-noise | 74 | 74 | 10 | 1 s | held |
| 2027-01-05 | AA | 338699 | hostile-models | 49 | 49 | 7 | 1 s | held |
| 2027-01-05 | AA | 338699 | time-and-number | 24 | 24 | 8 | 2 s | held |
| 2027-01-05 | AA | 338699 | images | 37 | 37 | 10 | 1 s | held |
| 2027-01-05 | AA | 338699 | revoked-before-a-final | 48 | 55 | 17 | 0 s | held |
| 2027-01-05 | AA | 338699 | a-day-behind | 9 | 9 | 2 | 1 s | held |
| 2027-01-05 | AA | 338699 | same-records | 54 | 78 | 3 | 1 s | held |
| 2027-01-05 | AA | 338699 | lies-in-consensus-of-7 | 32 | 32 | 19 | 4 s | held |
| 2027-01-05 | AA | 338699 | several-targets | 28 | 40 | 31 | 2 s | held |
| 2027-01-05 | AA | 338699 | slow-at-the-close | 20 | 20 | 4 | 3 s | held |
| 2027-01-05 | AA | 338699 | lies-in-consensus | 70 | 70 | 10 | 4 s | held |
| 2027-01-05 | AA | 338699 | midnight | 120 | 120 | 11 | 2 s | held |
| 2027-01-05 | AA | 338699 | training-budgets | 1 | 1 | 69 | 0 s | held |
| 2027-01-05 | AA | 338699 | a-fork | 9 | 9 | 20 | 2 s | held |
| 2027-01-05 | AA | 338699 | forged-proofs | 43 | 69 | 21 | 2 s | held |
| 2027-01-05 | AA | 338699 | stepped-clock | 28 | 28 | 1 | 1 s | held |
| 2027-01-05 | AA | 338699 | training-with-dropouts | 18 | 30 | 41 | 2 s | held |
| 2027-01-05 | AA | 338699 | wrong-clocks | 75 | 83 | 53 | 3 s | held |
| 2027-01-05 | AA | 338699 | wrong-clocks-of-7 | 48 | 56 | 55 | 2 s | held |
| 2027-01-05 | AA | 338699 | uneven-subgroups | 46 | 72 | 50 | 1 s | held |
| 2027-01-05 | AA | 338699 | prying | 15 | 21 | 4 | 1 s | held |
| 2027-01-05 | AA | 338699 | damaged-disks | 37 | 37 | 9 | 1 s | held |
| 2027-01-05 | AA | 338699 | wrong-clocks-years-on | 76 | 84 | 46 | 2 s | held |
| 2027-01-05 | AA | 338699 | flood | 19 | 19 | 9 | 1 s | held |
| 2027-01-05 | AA | 338699 | own-results | 9 | 12 | 2 | 0 s | held |
| 2027-01-05 | AA | 338699 | approvals | 18 | 18 | 13 | 2 s | held |
| 2027-01-05 | AA | 338699 | self-test | 38 | 56 | 3 | 0 s | held |
| 2027-01-05 | AA | 338699 | training-through-changes | 11 | 11 | 19 | 0 s | held |
| 2027-01-05 | AA | 338699 | rotten-ledger | 62 | 62 | 28 | 3 s | held |
| 2027-01-05 | AA | 338699 | all-at-once | 39 | 51 | 33 | 4 s | held |

## Pass 3

**At commit AB, where pass 2 ended, no promise was broken.** No run was repeated to make it pass. Scenarios ran twelve at a time, on 30 cores that other work shared, with a load that passed 280.

| runs | what, by the check as pass 2 left it |
| --- | --- |
| 82 | every scenario, with the fresh seed 666646. They saved 7,052 submissions and gave 7,543 scores through 1,758 faults, and all 89 doctored histories were caught |
| 40 | *survivor-hiccups*, *most-disks-old*, *most-disks-very-old*, *most-disks-old-of-12* and *replace-of-12*, with seeds 1, 2, 3, 7 and 4242, and the fresh 843265, 811622 and 635836 |
| 15 | *tight-budget*, *latecomers* and *low-threshold*, with the first five |
| 42 | every other scenario and seed that this file names as having broken a promise or failed in its set-up, even by the check's fault |

The longest stall was 8 s, where 30 are allowed. Runs that were only cut short, for want of cores or process ids, were not repeated with their seeds.
The check as it stood at ba3a578 again stopped in the set-up of *calm*, for want of `allow_unproved_models`.

Commit AC has this pass's first fixes. There 30 of the 85 scenarios ran with the fresh seed 718419, by the edited check, fifteen at a time with a load that passed 380. **All held.**
The longest stall was 20 s, in *several-targets*, and six more were of 10 to 14 s. Whether the load or a fix lengthened them was not tried. The other 55 have not run on those fixes.

### The judge of D7, in pass 3

D7 excused a score for 30 s after a hospital's fault, and took a lie to end when the check lifted it. But a forger goes on sending the false reports that it has made, and members take those at one in 5 s.
That gave the false alarm of *all-at-once* with seed 120524. **This edit eases the judge for that case,** and has had [a second reading](#a-second-reading-of-those-edits-in-pass-3).

| file | edit |
| --- | --- |
| `consortium.py` | `watch_for_refusals` follows the log of each hospital that runs as the lab's. For each report that f+1 members refuse it writes the event `refused report`, dated by the check's clock. It sends nothing. |
| `promises.py` | `lies_still_arriving` keeps such an event only if that hospital had a fault `lying`, the tally is no newer than the last that was saved before the lie ended, and it is the first refusal on that tally since the lie was lifted. |
| `promises.py` | D7 passes over a score only if it lacks that very hospital, and was saved at most 10 s after such a refusal. That is two turns of 5 s. The 30 s after a fault are as they were. |
| `selftest.py` | Four doctors of *forged-proofs* each miss one condition, and are caught: 11 s, a later tally, a second refusal on one tally, and a score that lacks another hospital. |

With no such event the judge is the old one, so only scenarios with a lab hospital can differ. The history of the false alarm was not kept, and it did not come back in the runs below, though false reports
were refused up to 37 s after a lie had ended. So its case was planted in a history of *all-at-once*: a score without the forger, saved 3.4 s after a late refusal. That holds, and without the refusal it breaks D7.

### The new scenarios of pass 3

| scenario | what it adds |
| --- | --- |
| *reformed-forger* | A hospital forges proofs until it has a backlog of false reports, and turns honest with no restart, under load. |
| *false-deals* | Of seven members, one deals junk as the key is made. Another deals falsely in eight resharings, with junk, old deals, spoilt ones and another's. Each must be on record once, fresh shares must be dealt, and both liars' shares are then needed. |
| *aimed-noise* | Three hospitals of seven put the most noise on right answers and none on wrong ones, through crashes and lost disks. D42 wants no gain on average. |

They bring three more edits, which have had that reading too. No limit, timing, load or seed of an earlier scenario changed.

- B4 and D11 measure noise by `spread`, and not by the stated σ. It is that σ unless a hospital in the score aims its noise, which threat-model.md says widens it. No earlier scenario has one in a score with noise.
- D25 and D33 gained a condition each, on events that only *false-deals* writes.
- `liars.py` has `consortium_id` as a function of its own, with the same lines.

In the two runs of *false-deals* that ended while it was written, 14 of the 16 false deals in resharings came before their ceremony's end. In those of *aimed-noise* the counts moved by −0.02 and −0.03 standard deviations, where 0.24 would be caught.
**Not covered:** a deal that is good but for one member's share, which takes a prover; aimed noise in bins; and a second draw of noise.

### A second reading of those edits, in pass 3

**D7 is as strict as before, except while a forger's own false reports are still being refused.** That exception is right: threat-model.md says that members then take one report in 5 s, so the hospital is not yet healthy.
It ends, since each tally from before the lie's end gives one excuse at most. A refusal that the watcher misses makes the judge stricter.

- *forged-proofs* and *reformed-forger* were run with the fresh seed 831907, on "Record the third pass's outside check of all 82 scenarios, the seed lists and every seed that has failed". Both held.
  They had 3 and 8 late refusals, up to 13 s after a lie. The old and the new judge made the same checks of D7 on each, none and 83, so the excuse was not used.
- Each of the four conditions was taken out or widened in turn, and its doctor then went uncaught. So the doctors test what they say.
- **The excuse covers the whole score.** A planted one that lacked the forger and six others passed. Some others must go, since a cohort leaves out whole cells, and the 30 s after a fault always excused as much. D7 does not ask how many.
- The watcher cannot tell a false report from a true one that is wrongly refused, once, on such an old tally.

The other edits ease nothing for an earlier scenario. `spread` is σ where nobody aims, and the only earlier hospital that aims, in *training-through-changes*, is in a challenge with exact counts.
The conditions of D25, D33 and D42 only add checks, and `consortium_id` has the same lines. *false-deals* and *aimed-noise* were read, and not run again.

### All 85, after most fixes of pass 3

**At commit AD no promise was broken.** It has the changes to consensus, restores on the ledger, the shorter queue and the new default tables. Every scenario ran once with the fresh seed 416130, eleven at a time,
on 30 cores that other work shared, with a load from 80 to over 240. They saved 7,158 submissions and gave 7,611 scores through 1,913 faults, and all 97 doctored histories were caught.

The longest stall was 5 s. In *several-targets* it was 2 s, against 20 s at commit AC and 3 s at AB. That points to the load of 380 and not to a fix, but neither that load nor that seed was tried again.

An independent reading went through the edits that the new default tables made to `consortium.py`. No limit, timing, load or seed changed.

| edit | verdict |
| --- | --- |
| `bins = 64` for two classes, by the first fix of [W43](bugs/W43-bins-on-few-records.md) | Taken out again by its second. Nothing of it is left. |
| `bins = 64` for a lone number with exact counts, by the fix of [W173](bugs/W173-an-error-on-few-records.md) | **Not needed, and taken out.** Only *time-and-number* has such a challenge, and there the client fits all bins. The setting kept the one scenario that tries D86 off the new default of 100 bins. |

The run of all 85 still had that setting. Without it, *time-and-number* held with seed 416130, in 100 bins, and with seeds 1, 776657 and 937418.

Commit AE has further fixes. There eight scenarios ran without the setting, with the fresh seed 398686, and held. The other 77 have not run on those fixes, and the lists of seeds have not run since commit AB.

### The scenarios that lose disks, after L200 and L202, in pass 3

At commit AF six scenarios ran once with each of the seeds 1, 7 and 4242, fifteen at a time on shared cores, and all 18 held. The longest stall was 5 s. No other scenario ran.
They did not show [L210](bugs/L210-a-fork-of-one-block.md), which takes backups from just as a block is due, and a newer folder that starts late.

### All 85, after the last fix of pass 3

**At commit AG no promise was broken.** Every scenario ran once with the fresh seed 408996, sixteen at a time, on 30 cores that other work shared, with a load from under 80 to over 350.
They saved 7,486 submissions and gave 7,988 scores through 1,857 faults, and all 97 doctored histories were caught. The longest stall was 7 s, in *lies-in-consensus*.
Nothing in the check was changed for this run. The lists of seeds did not run, and nor did any later commit.

### Every run of pass 3

Commit AB is "Record the last runs of the second pass".
Commit AC is "Record the run of R160's fix on real members".
Commit AD is "Merge the record of restores on the ledger".
Commit AE is "Refuse DuckDB's 33-bit deltas (W380), read pandas' wide footers (R230), stage long narrow row groups (R231), and quote no cell of a bad page (R232)".
Commit AF is "Keep restored members off the record, and from forking, when a newer backup starts late (L200, L202); record L201 and attempts on P210 and P211".
Commit AG is "Refuse a time on visits whose sample or grid cannot hold its C-index (W252, in part)".

| date | commit | seed | scenario | saved | scores | faults | longest stall | result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2027-01-05 | AB | 666646 | calm, as at ba3a578 |  |  |  |  | stopped in its set-up |
| 2027-01-05 | AB | 666646 | sick-sandboxes | 89 | 89 | 9 | 3 s | held |
| 2027-01-05 | AB | 666646 | calm | 39 | 39 | 0 | 2 s | held |
| 2027-01-05 | AB | 666646 | quiet-ledger | 6 | 6 | 31 | 3 s | held |
| 2027-01-05 | AB | 666646 | sick-hospitals | 91 | 92 | 10 | 2 s | held |
| 2027-01-05 | AB | 666646 | lost-disks | 68 | 68 | 23 | 2 s | held |
| 2027-01-05 | AB | 666646 | churn-of-4 | 99 | 99 | 54 | 3 s | held |
| 2027-01-05 | AB | 666646 | mayhem-of-4 | 101 | 101 | 127 | 2 s | held |
| 2027-01-05 | AB | 666646 | mayhem-of-7 | 67 | 67 | 151 | 3 s | held |
| 2027-01-05 | AB | 666646 | bad-links | 92 | 92 | 4 | 3 s | held |
| 2027-01-05 | AB | 666646 | churn-of-12 | 59 | 61 | 55 | 2 s | held |
| 2027-01-05 | AB | 666646 | outages | 109 | 109 | 10 | 2 s | held |
| 2027-01-05 | AB | 666646 | most-disks-lost | 45 | 45 | 14 | 1 s | held |
| 2027-01-05 | AB | 666646 | lost-disks-of-12 | 38 | 38 | 24 | 2 s | held |
| 2027-01-05 | AB | 666646 | most-disks-old | 45 | 45 | 8 | 1 s | held |
| 2027-01-05 | AB | 666646 | long-partition | 16 | 16 | 5 | 1 s | held |
| 2027-01-05 | AB | 666646 | most-disks-very-old | 72 | 72 | 8 | 1 s | held |
| 2027-01-05 | AB | 666646 | survivor-hiccups | 75 | 75 | 9 | 1 s | held |
| 2027-01-05 | AB | 666646 | power-cuts | 90 | 90 | 56 | 2 s | held |
| 2027-01-05 | AB | 666646 | most-disks-old-of-12 | 67 | 67 | 24 | 1 s | held |
| 2027-01-05 | AB | 666646 | dying-disks | 141 | 141 | 19 | 2 s | held |
| 2027-01-05 | AB | 666646 | crashes-in-recovery | 117 | 117 | 49 | 3 s | held |
| 2027-01-05 | AB | 666646 | full-disks | 123 | 137 | 38 | 2 s | held |
| 2027-01-05 | AB | 666646 | twins-from-the-start | 95 | 95 | 10 | 2 s | held |
| 2027-01-05 | AB | 666646 | twins | 121 | 121 | 10 | 2 s | held |
| 2027-01-05 | AB | 666646 | latecomers | 41 | 68 | 13 | 1 s | held |
| 2027-01-05 | AB | 666646 | gone-for-good | 50 | 60 | 9 | 1 s | held |
| 2027-01-05 | AB | 666646 | tight-budget | 80 | 106 | 1 | 1 s | held |
| 2027-01-05 | AB | 666646 | dropouts | 67 | 106 | 18 | 2 s | held |
| 2027-01-05 | AB | 666646 | large-models | 26 | 26 | 19 | 2 s | held |
| 2027-01-05 | AB | 666646 | twins-that-fall-silent | 169 | 169 | 4 | 2 s | held |
| 2027-01-05 | AB | 666646 | long-absence | 178 | 178 | 2 | 2 s | held |
| 2027-01-05 | AB | 666646 | burst | 288 | 320 | 23 | 3 s | held |
| 2027-01-05 | AB | 666646 | low-threshold | 4 | 8 | 1 | 0 s | held |
| 2027-01-05 | AB | 666646 | quota-race | 60 | 60 | 6 | 1 s | held |
| 2027-01-05 | AB | 666646 | new-key | 20 | 20 | 1 | 1 s | held |
| 2027-01-05 | AB | 666646 | awkward-final | 15 | 18 | 26 | 1 s | held |
| 2027-01-05 | AB | 666646 | backlog | 2060 | 2060 | 13 | 2 s | held |
| 2027-01-05 | AB | 666646 | close-in-an-outage | 14 | 20 | 7 | 1 s | held |
| 2027-01-05 | AB | 666646 | replace-of-4 | 51 | 51 | 13 | 2 s | held |
| 2027-01-05 | AB | 666646 | newcomer-never-comes | 31 | 31 | 9 | 3 s | held |
| 2027-01-05 | AB | 666646 | final | 66 | 83 | 48 | 2 s | held |
| 2027-01-05 | AB | 666646 | replace-of-12 | 30 | 30 | 42 | 2 s | held |
| 2027-01-05 | AB | 666646 | motions | 36 | 35 | 8 | 2 s | held |
| 2027-01-05 | AB | 666646 | resharing-of-4 | 142 | 142 | 51 | 6 s | held |
| 2027-01-05 | AB | 666646 | resharing-of-7 | 82 | 82 | 65 | 5 s | held |
| 2027-01-05 | AB | 666646 | handover-at-the-close | 43 | 72 | 8 | 1 s | held |
| 2027-01-05 | AB | 666646 | two-handovers | 80 | 107 | 45 | 2 s | held |
| 2027-01-05 | AB | 666646 | lying-hospitals | 33 | 64 | 4 | 1 s | held |
| 2027-01-05 | AB | 666646 | lying-member | 54 | 54 | 1 | 2 s | held |
| 2027-01-05 | AB | 666646 | two-sets-under-one-key | 39 | 39 | 3 | 1 s | held |
| 2027-01-05 | AB | 666646 | swapped-records | 43 | 59 | 12 | 1 s | held |
| 2027-01-05 | AB | 666646 | lying-members-of-7 | 54 | 54 | 2 | 1 s | held |
| 2027-01-05 | AB | 666646 | images | 45 | 45 | 10 | 1 s | held |
| 2027-01-05 | AB | 666646 | revoked-under-noise | 74 | 74 | 9 | 1 s | held |
| 2027-01-05 | AB | 666646 | hostile-models | 54 | 54 | 7 | 1 s | held |
| 2027-01-05 | AB | 666646 | time-and-number | 24 | 24 | 11 | 1 s | held |
| 2027-01-05 | AB | 666646 | revoked-before-a-final | 48 | 55 | 16 | 0 s | held |
| 2027-01-05 | AB | 666646 | same-records | 54 | 76 | 3 | 1 s | held |
| 2027-01-05 | AB | 666646 | a-day-behind | 9 | 9 | 2 | 1 s | held |
| 2027-01-05 | AB | 666646 | lies-in-consensus-of-7 | 38 | 38 | 19 | 3 s | held |
| 2027-01-05 | AB | 666646 | several-targets | 36 | 50 | 23 | 3 s | held |
| 2027-01-05 | AB | 666646 | lies-in-consensus | 78 | 78 | 10 | 1 s | held |
| 2027-01-05 | AB | 666646 | slow-at-the-close | 26 | 26 | 4 | 3 s | held |
| 2027-01-05 | AB | 666646 | forged-proofs | 51 | 87 | 26 | 1 s | held |
| 2027-01-05 | AB | 666646 | stepped-clock | 39 | 39 | 1 | 1 s | held |
| 2027-01-05 | AB | 666646 | midnight | 120 | 120 | 8 | 1 s | held |
| 2027-01-05 | AB | 666646 | a-fork | 9 | 9 | 20 | 2 s | held |
| 2027-01-05 | AB | 666646 | training-budgets | 1 | 1 | 51 | 1 s | held |
| 2027-01-05 | AB | 666646 | wrong-clocks | 85 | 93 | 44 | 3 s | held |
| 2027-01-05 | AB | 666646 | prying | 16 | 25 | 4 | 1 s | held |
| 2027-01-05 | AB | 666646 | wrong-clocks-of-7 | 58 | 66 | 56 | 2 s | held |
| 2027-01-05 | AB | 666646 | training-with-dropouts | 22 | 31 | 31 | 2 s | held |
| 2027-01-05 | AB | 666646 | wrong-clocks-years-on | 85 | 93 | 52 | 3 s | held |
| 2027-01-05 | AB | 666646 | uneven-subgroups | 55 | 100 | 40 | 1 s | held |
| 2027-01-05 | AB | 666646 | own-results | 9 | 12 | 2 | 0 s | held |
| 2027-01-05 | AB | 666646 | flood | 20 | 20 | 9 | 2 s | held |
| 2027-01-05 | AB | 666646 | damaged-disks | 38 | 38 | 9 | 1 s | held |
| 2027-01-05 | AB | 666646 | approvals | 18 | 18 | 13 | 1 s | held |
| 2027-01-05 | AB | 666646 | training-through-changes | 13 | 13 | 18 | 0 s | held |
| 2027-01-05 | AB | 666646 | self-test | 45 | 69 | 3 | 1 s | held |
| 2027-01-05 | AB | 666646 | rotten-ledger | 116 | 116 | 28 | 3 s | held |
| 2027-01-05 | AB | 666646 | all-at-once | 45 | 60 | 27 | 6 s | held |
| 2027-01-05 | AB | 120524 | all-at-once | 42 | 54 | 38 | 5 s | held |
| 2027-01-05 | AB | 120524 | burst | 288 | 288 | 31 | 2 s | held |
| 2027-01-05 | AB | 1 | wrong-clocks | 90 | 98 | 40 | 4 s | held |
| 2027-01-05 | AB | 1 | wrong-clocks-of-7 | 51 | 59 | 68 | 2 s | held |
| 2027-01-05 | AB | 1 | a-day-behind | 9 | 9 | 2 | 2 s | held |
| 2027-01-05 | AB | 1 | slow-at-the-close | 18 | 18 | 4 | 2 s | held |
| 2027-01-05 | AB | 1 | midnight | 119 | 119 | 7 | 2 s | held |
| 2027-01-05 | AB | 1 | a-fork | 9 | 9 | 20 | 2 s | held |
| 2027-01-05 | AB | 1 | prying | 16 | 22 | 4 | 1 s | held |
| 2027-01-05 | AB | 1 | same-records | 54 | 78 | 3 | 1 s | held |
| 2027-01-05 | AB | 1 | several-targets | 26 | 40 | 27 | 3 s | held |
| 2027-01-05 | AB | 1 | time-and-number | 24 | 24 | 10 | 4 s | held |
| 2027-01-05 | AB | 1 | calm | 39 | 39 | 0 | 0 s | held |
| 2027-01-05 | AB | 1 | self-test | 39 | 61 | 3 | 1 s | held |
| 2027-01-05 | AB | 1 | sick-sandboxes | 90 | 90 | 9 | 7 s | held |
| 2027-01-05 | AB | 1 | final | 53 | 70 | 39 | 3 s | held |
| 2027-01-05 | AB | 1 | motions | 24 | 23 | 12 | 1 s | held |
| 2027-01-05 | AB | 1 | dropouts | 65 | 83 | 18 | 2 s | held |
| 2027-01-05 | AB | 829133 | wrong-clocks | 93 | 101 | 51 | 3 s | held |
| 2027-01-05 | AB | 829133 | wrong-clocks-of-7 | 62 | 70 | 71 | 2 s | held |
| 2027-01-05 | AB | 829133 | a-day-behind | 3 | 3 | 2 | 3 s | held |
| 2027-01-05 | AB | 829133 | slow-at-the-close | 20 | 20 | 4 | 2 s | held |
| 2027-01-05 | AB | 3 | calm | 39 | 39 | 0 | 2 s | held |
| 2027-01-05 | AB | 346713 | mayhem-of-4 | 105 | 105 | 126 | 2 s | held |
| 2027-01-05 | AB | 360106 | self-test | 51 | 83 | 3 | 1 s | held |
| 2027-01-05 | AB | 611030 | sick-sandboxes | 88 | 88 | 9 | 3 s | held |
| 2027-01-05 | AB | 666665 | forged-proofs | 21 | 31 | 22 | 1 s | held |
| 2027-01-05 | AB | 666665 | lying-hospitals | 33 | 64 | 4 | 1 s | held |
| 2027-01-05 | AB | 695927 | lying-hospitals | 33 | 64 | 4 | 1 s | held |
| 2027-01-05 | AB | 678698 | quiet-ledger | 6 | 6 | 31 | 2 s | held |
| 2027-01-05 | AB | 678698 | sick-hospitals | 91 | 92 | 10 | 1 s | held |
| 2027-01-05 | AB | 678698 | churn-of-4 | 96 | 105 | 48 | 3 s | held |
| 2027-01-05 | AB | 678698 | mayhem-of-4 | 103 | 103 | 143 | 2 s | held |
| 2027-01-05 | AB | 727297 | churn-of-4 | 95 | 99 | 57 | 2 s | held |
| 2027-01-05 | AB | 727297 | long-absence | 155 | 155 | 2 | 4 s | held |
| 2027-01-05 | AB | 727297 | mayhem-of-4 | 94 | 94 | 136 | 3 s | held |
| 2027-01-05 | AB | 727297 | mayhem-of-7 | 60 | 60 | 159 | 2 s | held |
| 2027-01-05 | AB | 727297 | most-disks-very-old | 69 | 69 | 8 | 2 s | held |
| 2027-01-05 | AB | 727297 | sick-hospitals | 91 | 92 | 10 | 1 s | held |
| 2027-01-05 | AB | 727297 | survivor-hiccups | 70 | 70 | 9 | 2 s | held |
| 2027-01-05 | AB | 776657 | time-and-number | 24 | 24 | 15 | 2 s | held |
| 2027-01-05 | AB | 937418 | time-and-number | 24 | 24 | 20 | 3 s | held |
| 2027-01-05 | AB | 1 | survivor-hiccups | 86 | 86 | 9 | 2 s | held |
| 2027-01-05 | AB | 1 | most-disks-old | 40 | 40 | 8 | 1 s | held |
| 2027-01-05 | AB | 1 | most-disks-very-old | 82 | 82 | 8 | 2 s | held |
| 2027-01-05 | AB | 1 | most-disks-old-of-12 | 71 | 71 | 24 | 2 s | held |
| 2027-01-05 | AB | 1 | replace-of-12 | 25 | 25 | 33 | 3 s | held |
| 2027-01-05 | AB | 2 | survivor-hiccups | 62 | 62 | 9 | 3 s | held |
| 2027-01-05 | AB | 2 | most-disks-old | 20 | 20 | 8 | 1 s | held |
| 2027-01-05 | AB | 2 | most-disks-very-old | 52 | 52 | 8 | 1 s | held |
| 2027-01-05 | AB | 2 | most-disks-old-of-12 | 39 | 39 | 24 | 2 s | held |
| 2027-01-05 | AB | 2 | replace-of-12 | 18 | 18 | 36 | 2 s | held |
| 2027-01-05 | AB | 3 | survivor-hiccups | 78 | 78 | 9 | 1 s | held |
| 2027-01-05 | AB | 3 | most-disks-old | 44 | 44 | 8 | 1 s | held |
| 2027-01-05 | AB | 3 | most-disks-very-old | 75 | 75 | 8 | 1 s | held |
| 2027-01-05 | AB | 3 | most-disks-old-of-12 | 65 | 65 | 24 | 1 s | held |
| 2027-01-05 | AB | 3 | replace-of-12 | 26 | 26 | 27 | 5 s | held |
| 2027-01-05 | AB | 7 | survivor-hiccups | 104 | 104 | 9 | 2 s | held |
| 2027-01-05 | AB | 7 | most-disks-old | 45 | 45 | 8 | 2 s | held |
| 2027-01-05 | AB | 7 | most-disks-very-old | 116 | 116 | 8 | 5 s | held |
| 2027-01-05 | AB | 7 | most-disks-old-of-12 | 85 | 85 | 24 | 5 s | held |
| 2027-01-05 | AB | 7 | replace-of-12 | 42 | 42 | 31 | 6 s | held |
| 2027-01-05 | AB | 4242 | survivor-hiccups | 115 | 115 | 9 | 4 s | held |
| 2027-01-05 | AB | 4242 | most-disks-old | 43 | 43 | 8 | 4 s | held |
| 2027-01-05 | AB | 4242 | most-disks-very-old | 96 | 96 | 8 | 3 s | held |
| 2027-01-05 | AB | 4242 | most-disks-old-of-12 | 78 | 78 | 24 | 2 s | held |
| 2027-01-05 | AB | 4242 | replace-of-12 | 30 | 30 | 32 | 1 s | held |
| 2027-01-05 | AB | 843265 | survivor-hiccups | 71 | 71 | 9 | 2 s | held |
| 2027-01-05 | AB | 843265 | most-disks-old | 37 | 37 | 8 | 1 s | held |
| 2027-01-05 | AB | 843265 | most-disks-very-old | 73 | 73 | 8 | 2 s | held |
| 2027-01-05 | AB | 843265 | most-disks-old-of-12 | 59 | 59 | 24 | 2 s | held |
| 2027-01-05 | AB | 843265 | replace-of-12 | 28 | 28 | 34 | 8 s | held |
| 2027-01-05 | AB | 811622 | survivor-hiccups | 88 | 88 | 9 | 5 s | held |
| 2027-01-05 | AB | 811622 | most-disks-old | 43 | 43 | 8 | 2 s | held |
| 2027-01-05 | AB | 811622 | most-disks-very-old | 89 | 89 | 8 | 4 s | held |
| 2027-01-05 | AB | 811622 | most-disks-old-of-12 | 77 | 77 | 24 | 3 s | held |
| 2027-01-05 | AB | 811622 | replace-of-12 | 28 | 28 | 31 | 4 s | held |
| 2027-01-05 | AB | 635836 | survivor-hiccups | 84 | 84 | 9 | 5 s | held |
| 2027-01-05 | AB | 635836 | most-disks-old | 36 | 36 | 8 | 3 s | held |
| 2027-01-05 | AB | 635836 | most-disks-very-old | 78 | 78 | 8 | 3 s | held |
| 2027-01-05 | AB | 635836 | most-disks-old-of-12 | 67 | 67 | 24 | 2 s | held |
| 2027-01-05 | AB | 635836 | replace-of-12 | 23 | 23 | 35 | 5 s | held |
| 2027-01-05 | AB | 1 | tight-budget | 80 | 106 | 1 | 2 s | held |
| 2027-01-05 | AB | 1 | latecomers | 27 | 40 | 13 | 2 s | held |
| 2027-01-05 | AB | 1 | low-threshold | 4 | 8 | 1 | 0 s | held |
| 2027-01-05 | AB | 2 | tight-budget | 80 | 106 | 1 | 1 s | held |
| 2027-01-05 | AB | 2 | latecomers | 18 | 26 | 13 | 1 s | held |
| 2027-01-05 | AB | 2 | low-threshold | 4 | 8 | 1 | 0 s | held |
| 2027-01-05 | AB | 3 | tight-budget | 80 | 110 | 1 | 0 s | held |
| 2027-01-05 | AB | 3 | latecomers | 30 | 48 | 13 | 1 s | held |
| 2027-01-05 | AB | 3 | low-threshold | 4 | 8 | 1 | 0 s | held |
| 2027-01-05 | AB | 7 | tight-budget | 80 | 110 | 1 | 0 s | held |
| 2027-01-05 | AB | 7 | latecomers | 41 | 54 | 13 | 1 s | held |
| 2027-01-05 | AB | 7 | low-threshold | 4 | 8 | 1 | 0 s | held |
| 2027-01-05 | AB | 4242 | tight-budget | 80 | 110 | 1 | 0 s | held |
| 2027-01-05 | AB | 4242 | latecomers | 40 | 66 | 13 | 0 s | held |
| 2027-01-05 | AB | 4242 | low-threshold | 4 | 8 | 1 | 0 s | held |
| 2027-01-05 | AB | 1 | false-deals, by the check as it was being edited |  |  |  |  | stopped by a slip in the new scenario, which asked a member that was still starting |
| 2027-01-05 | AB | 1 | aimed-noise, by the check as it was being edited | 70 | 70 | 28 | 0 s | held |
| 2027-01-05 | AB | 1 | forged-proofs, by the check as it was being edited | 45 | 75 | 24 | 2 s | held |
| 2027-01-05 | AB | 1 | false-deals, by the check as it was being edited | 27 | 27 | 25 | 3 s | held |
| 2027-01-05 | AB | 1 | reformed-forger, by the check as it was being edited | 137 | 180 | 1 | 5 s | held |
| 2027-01-05 | AB | 120524 | all-at-once, by the check as it was being edited | 42 | 57 | 38 | 4 s | held |
| 2027-01-05 | AB | 666646 | aimed-noise, by the check as it was being edited | 70 | 70 | 32 | 0 s | held |
| 2027-01-05 | AB | 666646 | false-deals, by the check as it was being edited | 35 | 35 | 25 | 3 s | held |
| 2027-01-05 | AB | 666646 | reformed-forger, by the check as it was being edited | 135 | 193 | 1 | 4 s | held |
| 2027-01-05 | AB | 597444 | aimed-noise, by the edited check | 70 | 70 | 24 | 0 s | held |
| 2027-01-05 | AB | 597444 | self-test, by the edited check | 49 | 76 | 3 | 2 s | held |
| 2027-01-05 | AB | 597444 | forged-proofs, by the edited check | 34 | 52 | 20 | 2 s | held |
| 2027-01-05 | AB | 597444 | lying-hospitals, by the edited check | 33 | 64 | 4 | 1 s | held |
| 2027-01-05 | AB | 597444 | false-deals, by the edited check | 53 | 53 | 25 | 5 s | held |
| 2027-01-05 | AB | 597444 | reformed-forger, by the edited check | 157 | 218 | 1 | 4 s | held |
| 2027-01-05 | AB | 597444 | all-at-once, by the edited check | 51 | 68 | 26 | 4 s | held |
| 2027-01-05 | AC | 718419 | flood | 19 | 19 | 9 | 10 s | held |
| 2027-01-05 | AC | 718419 | hostile-models | 56 | 56 | 3 | 5 s | held |
| 2027-01-05 | AC | 718419 | large-models | 26 | 26 | 23 | 4 s | held |
| 2027-01-05 | AC | 718419 | training-budgets | 1 | 1 | 104 | 1 s | held |
| 2027-01-05 | AC | 718419 | images | 54 | 54 | 10 | 6 s | held |
| 2027-01-05 | AC | 718419 | time-and-number | 24 | 24 | 47 | 11 s | held |
| 2027-01-05 | AC | 718419 | same-records | 54 | 73 | 3 | 2 s | held |
| 2027-01-05 | AC | 718419 | mayhem-of-4 | 97 | 97 | 116 | 11 s | held |
| 2027-01-05 | AC | 718419 | all-at-once | 36 | 55 | 19 | 10 s | held |
| 2027-01-05 | AC | 718419 | churn-of-12 | 54 | 54 | 51 | 13 s | held |
| 2027-01-05 | AC | 718419 | burst | 288 | 288 | 13 | 9 s | held |
| 2027-01-05 | AC | 718419 | training-through-changes | 18 | 18 | 17 | 0 s | held |
| 2027-01-05 | AC | 718419 | several-targets | 24 | 42 | 15 | 20 s | held |
| 2027-01-05 | AC | 718419 | training-with-dropouts | 41 | 47 | 32 | 14 s | held |
| 2027-01-05 | AC | 718419 | quota-race | 60 | 60 | 9 | 1 s | held |
| 2027-01-05 | AC | 718419 | calm | 39 | 39 | 0 | 1 s | held |
| 2027-01-05 | AC | 718419 | midnight | 115 | 115 | 4 | 6 s | held |
| 2027-01-05 | AC | 718419 | lies-in-consensus | 84 | 84 | 10 | 4 s | held |
| 2027-01-05 | AC | 718419 | own-results | 9 | 12 | 2 | 1 s | held |
| 2027-01-05 | AC | 718419 | replace-of-4 | 59 | 59 | 12 | 4 s | held |
| 2027-01-05 | AC | 718419 | final | 38 | 49 | 25 | 4 s | held |
| 2027-01-05 | AC | 718419 | self-test | 44 | 67 | 3 | 1 s | held |
| 2027-01-05 | AC | 718419 | sick-sandboxes | 72 | 72 | 9 | 3 s | held |
| 2027-01-05 | AC | 718419 | uneven-subgroups | 50 | 88 | 34 | 2 s | held |
| 2027-01-05 | AC | 718419 | swapped-records | 45 | 61 | 12 | 2 s | held |
| 2027-01-05 | AC | 718419 | most-disks-very-old | 124 | 124 | 8 | 4 s | held |
| 2027-01-05 | AC | 718419 | backlog | 2060 | 2060 | 17 | 3 s | held |
| 2027-01-05 | AC | 718419 | power-cuts | 130 | 130 | 56 | 3 s | held |
| 2027-01-05 | AC | 718419 | prying | 41 | 70 | 4 | 2 s | held |
| 2027-01-05 | AC | 718419 | false-deals | 45 | 45 | 25 | 5 s | held |
| 2027-01-05 | AD | 416130 | sick-sandboxes | 90 | 90 | 9 | 3 s | held |
| 2027-01-05 | AD | 416130 | quiet-ledger | 6 | 6 | 31 | 3 s | held |
| 2027-01-05 | AD | 416130 | calm | 39 | 39 | 0 | 1 s | held |
| 2027-01-05 | AD | 416130 | sick-hospitals | 91 | 92 | 10 | 1 s | held |
| 2027-01-05 | AD | 416130 | churn-of-4 | 105 | 128 | 45 | 2 s | held |
| 2027-01-05 | AD | 416130 | mayhem-of-4 | 112 | 112 | 127 | 2 s | held |
| 2027-01-05 | AD | 416130 | mayhem-of-7 | 67 | 67 | 162 | 2 s | held |
| 2027-01-05 | AD | 416130 | churn-of-12 | 57 | 57 | 43 | 4 s | held |
| 2027-01-05 | AD | 416130 | bad-links | 103 | 103 | 4 | 2 s | held |
| 2027-01-05 | AD | 416130 | lost-disks | 67 | 67 | 23 | 2 s | held |
| 2027-01-05 | AD | 416130 | most-disks-lost | 45 | 45 | 14 | 2 s | held |
| 2027-01-05 | AD | 416130 | outages | 113 | 113 | 10 | 2 s | held |
| 2027-01-05 | AD | 416130 | lost-disks-of-12 | 29 | 29 | 24 | 2 s | held |
| 2027-01-05 | AD | 416130 | long-partition | 16 | 16 | 5 | 1 s | held |
| 2027-01-05 | AD | 416130 | most-disks-old | 37 | 37 | 8 | 2 s | held |
| 2027-01-05 | AD | 416130 | most-disks-very-old | 83 | 83 | 8 | 2 s | held |
| 2027-01-05 | AD | 416130 | survivor-hiccups | 85 | 85 | 9 | 2 s | held |
| 2027-01-05 | AD | 416130 | power-cuts | 100 | 100 | 56 | 2 s | held |
| 2027-01-05 | AD | 416130 | most-disks-old-of-12 | 70 | 70 | 24 | 2 s | held |
| 2027-01-05 | AD | 416130 | dying-disks | 146 | 146 | 19 | 3 s | held |
| 2027-01-05 | AD | 416130 | crashes-in-recovery | 116 | 116 | 49 | 2 s | held |
| 2027-01-05 | AD | 416130 | full-disks | 128 | 139 | 50 | 3 s | held |
| 2027-01-05 | AD | 416130 | twins-from-the-start | 103 | 103 | 10 | 1 s | held |
| 2027-01-05 | AD | 416130 | twins | 130 | 130 | 10 | 2 s | held |
| 2027-01-05 | AD | 416130 | tight-budget | 80 | 107 | 1 | 0 s | held |
| 2027-01-05 | AD | 416130 | latecomers | 27 | 40 | 13 | 1 s | held |
| 2027-01-05 | AD | 416130 | gone-for-good | 42 | 51 | 12 | 0 s | held |
| 2027-01-05 | AD | 416130 | twins-that-fall-silent | 184 | 184 | 4 | 3 s | held |
| 2027-01-05 | AD | 416130 | long-absence | 188 | 188 | 2 | 5 s | held |
| 2027-01-05 | AD | 416130 | large-models | 17 | 17 | 17 | 2 s | held |
| 2027-01-05 | AD | 416130 | dropouts | 60 | 114 | 18 | 1 s | held |
| 2027-01-05 | AD | 416130 | burst | 288 | 288 | 21 | 2 s | held |
| 2027-01-05 | AD | 416130 | quota-race | 60 | 60 | 5 | 3 s | held |
| 2027-01-05 | AD | 416130 | new-key | 20 | 20 | 1 | 1 s | held |
| 2027-01-05 | AD | 416130 | low-threshold | 4 | 8 | 1 | 0 s | held |
| 2027-01-05 | AD | 416130 | backlog | 2060 | 2060 | 18 | 3 s | held |
| 2027-01-05 | AD | 416130 | awkward-final | 15 | 18 | 24 | 0 s | held |
| 2027-01-05 | AD | 416130 | close-in-an-outage | 13 | 19 | 7 | 0 s | held |
| 2027-01-05 | AD | 416130 | replace-of-4 | 45 | 45 | 14 | 3 s | held |
| 2027-01-05 | AD | 416130 | newcomer-never-comes | 21 | 21 | 9 | 3 s | held |
| 2027-01-05 | AD | 416130 | final | 54 | 76 | 48 | 2 s | held |
| 2027-01-05 | AD | 416130 | replace-of-12 | 21 | 21 | 32 | 3 s | held |
| 2027-01-05 | AD | 416130 | motions | 21 | 20 | 16 | 1 s | held |
| 2027-01-05 | AD | 416130 | resharing-of-4 | 160 | 160 | 53 | 4 s | held |
| 2027-01-05 | AD | 416130 | resharing-of-7 | 85 | 85 | 78 | 5 s | held |
| 2027-01-05 | AD | 416130 | images | 35 | 39 | 9 | 1 s | held |
| 2027-01-05 | AD | 416130 | lying-member | 45 | 45 | 1 | 1 s | held |
| 2027-01-05 | AD | 416130 | handover-at-the-close | 41 | 72 | 8 | 1 s | held |
| 2027-01-05 | AD | 416130 | two-sets-under-one-key | 29 | 29 | 2 | 0 s | held |
| 2027-01-05 | AD | 416130 | lying-members-of-7 | 45 | 45 | 2 | 1 s | held |
| 2027-01-05 | AD | 416130 | swapped-records | 32 | 42 | 12 | 1 s | held |
| 2027-01-05 | AD | 416130 | lying-hospitals | 33 | 64 | 4 | 0 s | held |
| 2027-01-05 | AD | 416130 | two-handovers | 80 | 93 | 55 | 2 s | held |
| 2027-01-05 | AD | 416130 | hostile-models | 43 | 43 | 5 | 0 s | held |
| 2027-01-05 | AD | 416130 | time-and-number | 24 | 24 | 6 | 1 s | held |
| 2027-01-05 | AD | 416130 | revoked-under-noise | 74 | 74 | 13 | 0 s | held |
| 2027-01-05 | AD | 416130 | a-day-behind | 4 | 4 | 2 | 1 s | held |
| 2027-01-05 | AD | 416130 | revoked-before-a-final | 48 | 56 | 22 | 0 s | held |
| 2027-01-05 | AD | 416130 | same-records | 54 | 74 | 3 | 0 s | held |
| 2027-01-05 | AD | 416130 | forged-proofs | 24 | 34 | 32 | 0 s | held |
| 2027-01-05 | AD | 416130 | lies-in-consensus-of-7 | 28 | 28 | 19 | 2 s | held |
| 2027-01-05 | AD | 416130 | slow-at-the-close | 18 | 18 | 4 | 1 s | held |
| 2027-01-05 | AD | 416130 | lies-in-consensus | 78 | 78 | 10 | 1 s | held |
| 2027-01-05 | AD | 416130 | several-targets | 27 | 39 | 25 | 2 s | held |
| 2027-01-05 | AD | 416130 | midnight | 116 | 116 | 12 | 3 s | held |
| 2027-01-05 | AD | 416130 | training-budgets | 1 | 1 | 63 | 2 s | held |
| 2027-01-05 | AD | 416130 | stepped-clock | 25 | 25 | 1 | 1 s | held |
| 2027-01-05 | AD | 416130 | wrong-clocks | 92 | 100 | 51 | 3 s | held |
| 2027-01-05 | AD | 416130 | wrong-clocks-of-7 | 51 | 59 | 56 | 3 s | held |
| 2027-01-05 | AD | 416130 | a-fork | 9 | 9 | 20 | 1 s | held |
| 2027-01-05 | AD | 416130 | wrong-clocks-years-on | 95 | 103 | 47 | 3 s | held |
| 2027-01-05 | AD | 416130 | prying | 8 | 9 | 4 | 1 s | held |
| 2027-01-05 | AD | 416130 | uneven-subgroups | 46 | 73 | 55 | 1 s | held |
| 2027-01-05 | AD | 416130 | training-with-dropouts | 14 | 20 | 38 | 1 s | held |
| 2027-01-05 | AD | 416130 | damaged-disks | 37 | 37 | 9 | 1 s | held |
| 2027-01-05 | AD | 416130 | flood | 12 | 12 | 9 | 1 s | held |
| 2027-01-05 | AD | 416130 | approvals | 18 | 18 | 16 | 1 s | held |
| 2027-01-05 | AD | 416130 | own-results | 9 | 12 | 2 | 0 s | held |
| 2027-01-05 | AD | 416130 | training-through-changes | 4 | 4 | 23 | 0 s | held |
| 2027-01-05 | AD | 416130 | self-test | 38 | 58 | 3 | 1 s | held |
| 2027-01-05 | AD | 416130 | false-deals | 26 | 26 | 25 | 4 s | held |
| 2027-01-05 | AD | 416130 | aimed-noise | 70 | 70 | 28 | 0 s | held |
| 2027-01-05 | AD | 416130 | reformed-forger | 149 | 201 | 1 | 5 s | held |
| 2027-01-05 | AD | 416130 | rotten-ledger | 137 | 137 | 28 | 2 s | held |
| 2027-01-05 | AD | 416130 | all-at-once | 36 | 45 | 44 | 1 s | held |
| 2027-01-05 | AD | 416130 | time-and-number, without `bins = 64` | 24 | 24 | 6 | 2 s | held |
| 2027-01-05 | AD | 1 | time-and-number, without `bins = 64` | 24 | 24 | 8 | 3 s | held |
| 2027-01-05 | AD | 776657 | time-and-number, without `bins = 64` | 24 | 24 | 9 | 2 s | held |
| 2027-01-05 | AD | 937418 | time-and-number, without `bins = 64` | 24 | 24 | 18 | 2 s | held |
| 2027-01-05 | AE | 398686 | time-and-number | 24 | 24 | 16 | 3 s | held |
| 2027-01-05 | AE | 398686 | hostile-models | 58 | 58 | 5 | 3 s | held |
| 2027-01-05 | AE | 398686 | large-models | 26 | 26 | 16 | 4 s | held |
| 2027-01-05 | AE | 398686 | same-records | 54 | 75 | 3 | 1 s | held |
| 2027-01-05 | AE | 398686 | burst | 288 | 288 | 26 | 3 s | held |
| 2027-01-05 | AE | 398686 | backlog | 2060 | 2060 | 15 | 2 s | held |
| 2027-01-05 | AE | 398686 | mayhem-of-4 | 105 | 105 | 129 | 1 s | held |
| 2027-01-05 | AE | 398686 | several-targets | 38 | 51 | 29 | 2 s | held |
| 2027-01-05 | AF | 1 | most-disks-old | 40 | 40 | 8 | 2 s | held |
| 2027-01-05 | AF | 1 | most-disks-lost | 45 | 45 | 14 | 3 s | held |
| 2027-01-05 | AF | 1 | most-disks-very-old | 72 | 72 | 8 | 2 s | held |
| 2027-01-05 | AF | 1 | survivor-hiccups | 78 | 78 | 9 | 4 s | held |
| 2027-01-05 | AF | 1 | most-disks-old-of-12 | 70 | 70 | 24 | 3 s | held |
| 2027-01-05 | AF | 1 | a-fork | 9 | 9 | 20 | 1 s | held |
| 2027-01-05 | AF | 7 | most-disks-old | 45 | 45 | 8 | 2 s | held |
| 2027-01-05 | AF | 7 | most-disks-lost | 45 | 45 | 14 | 3 s | held |
| 2027-01-05 | AF | 7 | most-disks-very-old | 84 | 84 | 8 | 4 s | held |
| 2027-01-05 | AF | 7 | survivor-hiccups | 86 | 86 | 9 | 4 s | held |
| 2027-01-05 | AF | 7 | most-disks-old-of-12 | 82 | 82 | 24 | 3 s | held |
| 2027-01-05 | AF | 7 | a-fork | 9 | 9 | 20 | 1 s | held |
| 2027-01-05 | AF | 4242 | most-disks-old | 42 | 42 | 8 | 3 s | held |
| 2027-01-05 | AF | 4242 | most-disks-lost | 45 | 45 | 14 | 1 s | held |
| 2027-01-05 | AF | 4242 | most-disks-very-old | 78 | 78 | 8 | 4 s | held |
| 2027-01-05 | AF | 4242 | survivor-hiccups | 81 | 81 | 9 | 2 s | held |
| 2027-01-05 | AF | 4242 | most-disks-old-of-12 | 76 | 76 | 24 | 5 s | held |
| 2027-01-05 | AF | 4242 | a-fork | 9 | 9 | 20 | 1 s | held |
| 2027-01-05 | AG | 408996 | sick-sandboxes | 87 | 87 | 9 | 2 s | held |
| 2027-01-05 | AG | 408996 | calm | 39 | 39 | 0 | 2 s | held |
| 2027-01-05 | AG | 408996 | sick-hospitals | 91 | 98 | 10 | 2 s | held |
| 2027-01-05 | AG | 408996 | most-disks-old | 45 | 45 | 8 | 3 s | held |
| 2027-01-05 | AG | 408996 | most-disks-lost | 45 | 45 | 14 | 3 s | held |
| 2027-01-05 | AG | 408996 | quiet-ledger | 6 | 6 | 31 | 3 s | held |
| 2027-01-05 | AG | 408996 | lost-disks-of-12 | 38 | 38 | 24 | 5 s | held |
| 2027-01-05 | AG | 408996 | lost-disks | 84 | 84 | 23 | 3 s | held |
| 2027-01-05 | AG | 408996 | most-disks-very-old | 93 | 93 | 8 | 4 s | held |
| 2027-01-05 | AG | 408996 | mayhem-of-4 | 107 | 107 | 126 | 3 s | held |
| 2027-01-05 | AG | 408996 | churn-of-4 | 107 | 123 | 48 | 3 s | held |
| 2027-01-05 | AG | 408996 | mayhem-of-7 | 72 | 72 | 144 | 2 s | held |
| 2027-01-05 | AG | 408996 | long-partition | 16 | 16 | 5 | 2 s | held |
| 2027-01-05 | AG | 408996 | bad-links | 105 | 105 | 4 | 4 s | held |
| 2027-01-05 | AG | 408996 | churn-of-12 | 69 | 71 | 53 | 3 s | held |
| 2027-01-05 | AG | 408996 | outages | 118 | 118 | 10 | 3 s | held |
| 2027-01-05 | AG | 408996 | power-cuts | 105 | 105 | 56 | 2 s | held |
| 2027-01-05 | AG | 408996 | survivor-hiccups | 93 | 93 | 9 | 3 s | held |
| 2027-01-05 | AG | 408996 | most-disks-old-of-12 | 84 | 84 | 24 | 2 s | held |
| 2027-01-05 | AG | 408996 | dying-disks | 140 | 140 | 19 | 2 s | held |
| 2027-01-05 | AG | 408996 | crashes-in-recovery | 121 | 121 | 49 | 2 s | held |
| 2027-01-05 | AG | 408996 | full-disks | 135 | 144 | 41 | 3 s | held |
| 2027-01-05 | AG | 408996 | gone-for-good | 49 | 59 | 14 | 1 s | held |
| 2027-01-05 | AG | 408996 | latecomers | 42 | 55 | 13 | 1 s | held |
| 2027-01-05 | AG | 408996 | tight-budget | 80 | 106 | 1 | 3 s | held |
| 2027-01-05 | AG | 408996 | twins-from-the-start | 105 | 105 | 10 | 2 s | held |
| 2027-01-05 | AG | 408996 | quota-race | 60 | 60 | 11 | 2 s | held |
| 2027-01-05 | AG | 408996 | twins | 132 | 132 | 10 | 3 s | held |
| 2027-01-05 | AG | 408996 | dropouts | 73 | 106 | 18 | 1 s | held |
| 2027-01-05 | AG | 408996 | large-models | 26 | 26 | 24 | 2 s | held |
| 2027-01-05 | AG | 408996 | burst | 288 | 322 | 28 | 3 s | held |
| 2027-01-05 | AG | 408996 | twins-that-fall-silent | 164 | 164 | 4 | 2 s | held |
| 2027-01-05 | AG | 408996 | low-threshold | 4 | 8 | 1 | 0 s | held |
| 2027-01-05 | AG | 408996 | long-absence | 170 | 170 | 2 | 3 s | held |
| 2027-01-05 | AG | 408996 | new-key | 20 | 20 | 1 | 1 s | held |
| 2027-01-05 | AG | 408996 | close-in-an-outage | 19 | 25 | 7 | 1 s | held |
| 2027-01-05 | AG | 408996 | awkward-final | 15 | 18 | 20 | 1 s | held |
| 2027-01-05 | AG | 408996 | replace-of-4 | 49 | 49 | 14 | 2 s | held |
| 2027-01-05 | AG | 408996 | final | 65 | 84 | 53 | 2 s | held |
| 2027-01-05 | AG | 408996 | backlog | 2060 | 2060 | 20 | 2 s | held |
| 2027-01-05 | AG | 408996 | newcomer-never-comes | 27 | 27 | 9 | 1 s | held |
| 2027-01-05 | AG | 408996 | motions | 33 | 32 | 9 | 1 s | held |
| 2027-01-05 | AG | 408996 | replace-of-12 | 27 | 27 | 35 | 3 s | held |
| 2027-01-05 | AG | 408996 | resharing-of-4 | 152 | 152 | 58 | 4 s | held |
| 2027-01-05 | AG | 408996 | lying-hospitals | 33 | 63 | 4 | 1 s | held |
| 2027-01-05 | AG | 408996 | lying-member | 62 | 62 | 1 | 1 s | held |
| 2027-01-05 | AG | 408996 | two-sets-under-one-key | 39 | 39 | 2 | 0 s | held |
| 2027-01-05 | AG | 408996 | resharing-of-7 | 98 | 98 | 78 | 4 s | held |
| 2027-01-05 | AG | 408996 | lying-members-of-7 | 63 | 63 | 2 | 1 s | held |
| 2027-01-05 | AG | 408996 | time-and-number | 24 | 24 | 7 | 2 s | held |
| 2027-01-05 | AG | 408996 | swapped-records | 42 | 54 | 12 | 0 s | held |
| 2027-01-05 | AG | 408996 | images | 44 | 47 | 9 | 1 s | held |
| 2027-01-05 | AG | 408996 | handover-at-the-close | 46 | 75 | 8 | 1 s | held |
| 2027-01-05 | AG | 408996 | hostile-models | 47 | 47 | 1 | 1 s | held |
| 2027-01-05 | AG | 408996 | revoked-under-noise | 74 | 74 | 10 | 0 s | held |
| 2027-01-05 | AG | 408996 | two-handovers | 80 | 97 | 48 | 1 s | held |
| 2027-01-05 | AG | 408996 | same-records | 54 | 76 | 3 | 0 s | held |
| 2027-01-05 | AG | 408996 | revoked-before-a-final | 48 | 55 | 14 | 0 s | held |
| 2027-01-05 | AG | 408996 | a-day-behind | 8 | 8 | 2 | 1 s | held |
| 2027-01-05 | AG | 408996 | training-budgets | 1 | 1 | 55 | 1 s | held |
| 2027-01-05 | AG | 408996 | forged-proofs | 26 | 40 | 24 | 2 s | held |
| 2027-01-05 | AG | 408996 | slow-at-the-close | 24 | 24 | 4 | 2 s | held |
| 2027-01-05 | AG | 408996 | lies-in-consensus-of-7 | 40 | 40 | 19 | 2 s | held |
| 2027-01-05 | AG | 408996 | several-targets | 39 | 53 | 31 | 3 s | held |
| 2027-01-05 | AG | 408996 | midnight | 119 | 119 | 11 | 2 s | held |
| 2027-01-05 | AG | 408996 | lies-in-consensus | 94 | 94 | 10 | 7 s | held |
| 2027-01-05 | AG | 408996 | a-fork | 9 | 9 | 20 | 2 s | held |
| 2027-01-05 | AG | 408996 | prying | 12 | 17 | 4 | 0 s | held |
| 2027-01-05 | AG | 408996 | stepped-clock | 38 | 38 | 1 | 1 s | held |
| 2027-01-05 | AG | 408996 | training-with-dropouts | 19 | 28 | 45 | 2 s | held |
| 2027-01-05 | AG | 408996 | damaged-disks | 43 | 43 | 9 | 1 s | held |
| 2027-01-05 | AG | 408996 | flood | 17 | 17 | 9 | 1 s | held |
| 2027-01-05 | AG | 408996 | uneven-subgroups | 54 | 97 | 26 | 1 s | held |
| 2027-01-05 | AG | 408996 | wrong-clocks | 97 | 105 | 47 | 3 s | held |
| 2027-01-05 | AG | 408996 | wrong-clocks-of-7 | 66 | 74 | 57 | 3 s | held |
| 2027-01-05 | AG | 408996 | own-results | 9 | 12 | 2 | 0 s | held |
| 2027-01-05 | AG | 408996 | wrong-clocks-years-on | 97 | 105 | 45 | 2 s | held |
| 2027-01-05 | AG | 408996 | approvals | 18 | 18 | 16 | 2 s | held |
| 2027-01-05 | AG | 408996 | training-through-changes | 9 | 9 | 26 | 0 s | held |
| 2027-01-05 | AG | 408996 | self-test | 52 | 80 | 3 | 1 s | held |
| 2027-01-05 | AG | 408996 | aimed-noise | 70 | 70 | 26 | 0 s | held |
| 2027-01-05 | AG | 408996 | false-deals | 29 | 29 | 25 | 4 s | held |
| 2027-01-05 | AG | 408996 | rotten-ledger | 87 | 87 | 28 | 2 s | held |
| 2027-01-05 | AG | 408996 | reformed-forger | 146 | 199 | 1 | 4 s | held |
| 2027-01-05 | AG | 408996 | all-at-once | 49 | 57 | 35 | 2 s | held |

## Pass 4

**No promise was broken in the first 231 runs.** In [the later ones](#after-the-last-fixes-of-pass-4), the judge raised one false alarm, and [on 6 January](#pass-4-on-2027-01-06) one run broke two promises after a hospital was stopped by a signal. [The last check](#the-last-check-of-pass-4) failed on a fix, which was undone. Nothing in the check was changed, and no run was repeated to make it pass. The first 15 ran two at a time on four cores.
The others ran sixteen at a time on 32 cores that other work shared, with a load that passed 600.

| runs | commit | what |
| --- | --- | --- |
| 85 | AH | every scenario, with the fresh seed 477244. They saved 7,956 submissions and gave 8,461 scores through 1,779 faults, and all 97 doctored histories were caught |
| 15 | AH | *tight-budget*, *latecomers* and *low-threshold*, with seeds 1, 2, 3, 7 and 4242 |
| 40 | AI | *survivor-hiccups*, *most-disks-old*, *most-disks-very-old*, *most-disks-old-of-12* and *replace-of-12*, with those five and the fresh 829426, 170090 and 293053 |
| 43 | AI | every other scenario and seed that has ever failed, even by the check's fault: the 42 of pass 3, and *false-deals* with seed 1 |
| 48 | AJ | as many scenarios as there was time for, with the fresh seed 738643, beginning with those nearest to this pass's fixes |

The longest stall was 6 s, in *approvals*, where 30 are allowed. The check as it stood at ba3a578 again stopped in the set-up of *calm*, for want of `allow_unproved_models`.
Commit AH is where pass 3 ended, so the run of all 85 has none of this pass's fixes. The other 37 scenarios did not run at commit AJ, and none of these runs is of a later commit.
*a-fork* wants only that a fork is refused, so it does not clear [L220](bugs/L220-a-survivor-out-of-reach.md). Nor do these runs clear any other open bug.

### The list itself, in pass 4

**No promise was removed, and none has been weakened since pass 1.** The list was compared word by word with the one that was frozen, and each later commit to it was read.
Of the first hundred, 98 have the same words, source and check. D25 lost "or change t", and D62 gained an exception. Each says so, and names its conflict with B8.
The later D102 to D108 and D114 keep their words, with notes that they have lapsed in whole or in part, as [the second check](#the-second-check) recorded.

Of the 158 promises, the check was written to try 48. Of the other 110, 79 name a number in [promises.md](../docs/promises.md), and every test, script, workload and make target that is named there exists.
Whether each of those tests covers the whole of its promise was not read again. **The other 31 name no test,** so one was looked for:

| promise | what guards it |
| --- | --- |
| B13, B19 | Promises 11, 44 and 81 of promises.md. Not kept for a hospital that a model recognises: [P9](bugs/P9-recognised-hospital.md). |
| B16, B20, D48 | Promises 27, 28, 30 and 47. |
| B17 | Promise 40 bounds the queues, and *backlog* has 2,060 submissions. **No test has 5,000 from 40 hospitals, and no whole rush has run since the fixes,** as [performance.md](../docs/performance.md) says. |
| D32, D57 | *lying-member*, *lies-in-consensus* and *all-at-once*; promises 37, 160 and 280. |
| D47 | The check lists a hospital's listening ports, and promise 11 searches logs. **No test holds all that a hospital sends against the privacy officer's table.** |
| D54 | *lost-disks* and promise 34, for members and hospitals. None was found that starts a team or an organiser from its key alone. |
| D63 | `revocation.txt`, for a team. `entries.txt` shows who may invite and open. None was found that tries every other step with an organiser's key. |
| D67 | `e2e.ABudgetOutlivesTheDiskAndBadJobsAreRefused` |
| D71 | `test_a_model_converts_to_the_same_bytes_in_another_process`, `test_estimator`, `test_each_error_has_its_type_and_a_way_out` |
| D72, D77 | Every scenario, and `cli.AFailedAuditHasItsErrorBesideItsResult`; *own-results*. |
| D80 | `score.TheDefaultSampleLetsUnderThreeInAThousandThrough` |
| D89 | `model.EachHeadReadsItsOwnScores`, and *several-targets* |
| D90, D91 | `trial.OutputsInAnotherOrderAreNoticed`, `test_outcomes.py`, and *time-and-number* |
| D94 | `records.EveryFormOfTheSameImagesGivesOneSet`, `e2e.LargeImagesAndSignalsAreScoredFromDisk` |
| D96 | `tallies.LargeModelsAreUsedOneAtATime`, and promise 143 for the pool. `e2e.HeavyAttacksLeaveAMemberWithinItsMemory` offers over 2 GiB of uploads, but measures memory and not the disk. |
| D100, D101 | `same-records.txt`; `hospital.RecordsServeALaterChallengeOnlyWholeAndOnTheSameTerms` |
| D103, D105, D107 | None: what they describe was taken out. |
| D113 | `golden.EveryOldLedgerReplaysToTheSameRoots`, `golden.EveryOldReceiptStillProvesTheSame` |
| D115 | `trial.WithoutASandboxPythonRunsTheTrial`, `nosandbox.ARawLogitIsStoppedWithoutASandboxToo` |
| D117, D118, D119 | `tally.ColludingHospitalsPushesMostlyCancel`; `e2e.TheCommandsThatChangeARoster`; `e2e.Tutorial` |

So B17 and parts of D47, D54, D63 and D96 have neither a test nor a known issue. None of them was seen to be broken.

### Every run of pass 4

Commit AH is "Save a pair between the vote and the handover (C21), and record the last runs of the third pass".
Commit AI is "Choose a time's intervals only from a large enough sample, set visits and the time 0 apart, and allow for heaps and strong models in every table (W252; W134 in part)".
Commit AJ is "Spend no bins on negative lengths (W430), try a model whose bins are waived (W431), and stop the flat votes that missed their limit (W402)".

| date | commit | seed | scenario | saved | scores | faults | longest stall | result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2027-01-05 | AH | 477244 | calm, as at ba3a578 |  |  |  |  | stopped in its set-up |
| 2027-01-05 | AH | 1 | low-threshold | 4 | 8 | 1 | 0 s | held |
| 2027-01-05 | AH | 1 | tight-budget | 80 | 106 | 1 | 3 s | held |
| 2027-01-05 | AH | 1 | latecomers | 30 | 45 | 13 | 2 s | held |
| 2027-01-05 | AH | 2 | low-threshold | 4 | 8 | 1 | 0 s | held |
| 2027-01-05 | AH | 2 | tight-budget | 80 | 106 | 1 | 5 s | held |
| 2027-01-05 | AH | 2 | latecomers | 18 | 25 | 13 | 2 s | held |
| 2027-01-05 | AH | 3 | low-threshold | 4 | 8 | 1 | 0 s | held |
| 2027-01-05 | AH | 3 | tight-budget | 80 | 106 | 1 | 3 s | held |
| 2027-01-05 | AH | 3 | latecomers | 36 | 60 | 13 | 5 s | held |
| 2027-01-05 | AH | 7 | low-threshold | 4 | 8 | 1 | 0 s | held |
| 2027-01-05 | AH | 7 | tight-budget | 80 | 106 | 1 | 2 s | held |
| 2027-01-05 | AH | 7 | latecomers | 45 | 59 | 13 | 3 s | held |
| 2027-01-05 | AH | 4242 | low-threshold | 4 | 8 | 1 | 0 s | held |
| 2027-01-05 | AH | 4242 | tight-budget | 80 | 106 | 1 | 5 s | held |
| 2027-01-05 | AH | 4242 | latecomers | 49 | 78 | 13 | 4 s | held |
| 2027-01-05 | AH | 477244 | aimed-noise | 70 | 70 | 30 | 0 s | held |
| 2027-01-05 | AH | 477244 | self-test | 45 | 74 | 3 | 1 s | held |
| 2027-01-05 | AH | 477244 | own-results | 9 | 12 | 2 | 3 s | held |
| 2027-01-05 | AH | 477244 | approvals | 18 | 18 | 16 | 6 s | held |
| 2027-01-05 | AH | 477244 | flood | 20 | 20 | 9 | 2 s | held |
| 2027-01-05 | AH | 477244 | rotten-ledger | 92 | 92 | 28 | 4 s | held |
| 2027-01-05 | AH | 477244 | training-through-changes | 8 | 8 | 13 | 0 s | held |
| 2027-01-05 | AH | 477244 | false-deals | 44 | 44 | 25 | 6 s | held |
| 2027-01-05 | AH | 477244 | reformed-forger | 164 | 221 | 1 | 4 s | held |
| 2027-01-05 | AH | 477244 | a-fork | 9 | 9 | 20 | 1 s | held |
| 2027-01-05 | AH | 477244 | prying | 17 | 24 | 4 | 1 s | held |
| 2027-01-05 | AH | 477244 | uneven-subgroups | 54 | 89 | 21 | 1 s | held |
| 2027-01-05 | AH | 477244 | damaged-disks | 41 | 41 | 9 | 1 s | held |
| 2027-01-05 | AH | 477244 | training-with-dropouts | 25 | 27 | 42 | 2 s | held |
| 2027-01-05 | AH | 477244 | midnight | 119 | 119 | 8 | 2 s | held |
| 2027-01-05 | AH | 477244 | stepped-clock | 37 | 37 | 1 | 2 s | held |
| 2027-01-05 | AH | 477244 | a-day-behind | 6 | 6 | 2 | 1 s | held |
| 2027-01-05 | AH | 477244 | lies-in-consensus-of-7 | 40 | 40 | 19 | 1 s | held |
| 2027-01-05 | AH | 477244 | training-budgets | 1 | 1 | 63 | 2 s | held |
| 2027-01-05 | AH | 477244 | lies-in-consensus | 104 | 104 | 10 | 6 s | held |
| 2027-01-05 | AH | 477244 | slow-at-the-close | 25 | 25 | 4 | 4 s | held |
| 2027-01-05 | AH | 477244 | wrong-clocks-years-on | 113 | 121 | 43 | 2 s | held |
| 2027-01-05 | AH | 477244 | wrong-clocks | 113 | 121 | 38 | 2 s | held |
| 2027-01-05 | AH | 477244 | all-at-once | 45 | 62 | 32 | 4 s | held |
| 2027-01-05 | AH | 477244 | wrong-clocks-of-7 | 62 | 70 | 50 | 2 s | held |
| 2027-01-05 | AH | 477244 | hostile-models | 55 | 55 | 8 | 1 s | held |
| 2027-01-05 | AH | 477244 | revoked-under-noise | 74 | 74 | 10 | 1 s | held |
| 2027-01-05 | AH | 477244 | several-targets | 38 | 50 | 23 | 3 s | held |
| 2027-01-05 | AH | 477244 | same-records | 54 | 77 | 3 | 1 s | held |
| 2027-01-05 | AH | 477244 | revoked-before-a-final | 48 | 54 | 19 | 0 s | held |
| 2027-01-05 | AH | 477244 | forged-proofs | 48 | 83 | 21 | 1 s | held |
| 2027-01-05 | AH | 477244 | two-sets-under-one-key | 36 | 36 | 3 | 1 s | held |
| 2027-01-05 | AH | 477244 | handover-at-the-close | 44 | 72 | 8 | 1 s | held |
| 2027-01-05 | AH | 477244 | time-and-number | 24 | 24 | 34 | 4 s | held |
| 2027-01-05 | AH | 477244 | swapped-records | 43 | 62 | 12 | 4 s | held |
| 2027-01-05 | AH | 477244 | two-handovers | 80 | 108 | 49 | 2 s | held |
| 2027-01-05 | AH | 477244 | lying-hospitals | 33 | 64 | 4 | 1 s | held |
| 2027-01-05 | AH | 477244 | lying-member | 62 | 62 | 1 | 5 s | held |
| 2027-01-05 | AH | 477244 | images | 48 | 48 | 9 | 2 s | held |
| 2027-01-05 | AH | 477244 | lying-members-of-7 | 63 | 63 | 2 | 3 s | held |
| 2027-01-05 | AH | 477244 | motions | 32 | 31 | 8 | 2 s | held |
| 2027-01-05 | AH | 477244 | resharing-of-7 | 102 | 102 | 63 | 4 s | held |
| 2027-01-05 | AH | 477244 | newcomer-never-comes | 38 | 38 | 9 | 3 s | held |
| 2027-01-05 | AH | 477244 | low-threshold | 4 | 8 | 1 | 0 s | held |
| 2027-01-05 | AH | 477244 | new-key | 20 | 20 | 1 | 1 s | held |
| 2027-01-05 | AH | 477244 | awkward-final | 15 | 18 | 17 | 2 s | held |
| 2027-01-05 | AH | 477244 | close-in-an-outage | 17 | 23 | 7 | 2 s | held |
| 2027-01-05 | AH | 477244 | replace-of-12 | 34 | 34 | 34 | 3 s | held |
| 2027-01-05 | AH | 477244 | final | 53 | 71 | 36 | 3 s | held |
| 2027-01-05 | AH | 477244 | resharing-of-4 | 156 | 156 | 45 | 3 s | held |
| 2027-01-05 | AH | 477244 | replace-of-4 | 52 | 52 | 14 | 2 s | held |
| 2027-01-05 | AH | 477244 | large-models | 26 | 26 | 18 | 2 s | held |
| 2027-01-05 | AH | 477244 | quota-race | 60 | 60 | 14 | 2 s | held |
| 2027-01-05 | AH | 477244 | burst | 288 | 288 | 16 | 2 s | held |
| 2027-01-05 | AH | 477244 | twins-from-the-start | 126 | 126 | 10 | 4 s | held |
| 2027-01-05 | AH | 477244 | latecomers | 36 | 59 | 13 | 2 s | held |
| 2027-01-05 | AH | 477244 | dropouts | 82 | 120 | 18 | 3 s | held |
| 2027-01-05 | AH | 477244 | tight-budget | 80 | 106 | 1 | 2 s | held |
| 2027-01-05 | AH | 477244 | twins | 150 | 150 | 10 | 6 s | held |
| 2027-01-05 | AH | 477244 | twins-that-fall-silent | 193 | 193 | 4 | 4 s | held |
| 2027-01-05 | AH | 477244 | backlog | 2060 | 2060 | 10 | 3 s | held |
| 2027-01-05 | AH | 477244 | gone-for-good | 46 | 58 | 10 | 2 s | held |
| 2027-01-05 | AH | 477244 | dying-disks | 142 | 142 | 19 | 3 s | held |
| 2027-01-05 | AH | 477244 | long-absence | 217 | 217 | 2 | 5 s | held |
| 2027-01-05 | AH | 477244 | crashes-in-recovery | 160 | 160 | 49 | 3 s | held |
| 2027-01-05 | AH | 477244 | most-disks-old-of-12 | 85 | 85 | 24 | 2 s | held |
| 2027-01-05 | AH | 477244 | full-disks | 165 | 174 | 47 | 3 s | held |
| 2027-01-05 | AH | 477244 | power-cuts | 136 | 136 | 56 | 2 s | held |
| 2027-01-05 | AH | 477244 | survivor-hiccups | 117 | 117 | 9 | 4 s | held |
| 2027-01-05 | AH | 477244 | quiet-ledger | 6 | 6 | 31 | 3 s | held |
| 2027-01-05 | AH | 477244 | lost-disks-of-12 | 36 | 36 | 24 | 3 s | held |
| 2027-01-05 | AH | 477244 | most-disks-very-old | 118 | 118 | 8 | 3 s | held |
| 2027-01-05 | AH | 477244 | lost-disks | 99 | 99 | 23 | 3 s | held |
| 2027-01-05 | AH | 477244 | most-disks-lost | 45 | 45 | 14 | 2 s | held |
| 2027-01-05 | AH | 477244 | outages | 136 | 136 | 10 | 5 s | held |
| 2027-01-05 | AH | 477244 | bad-links | 118 | 118 | 4 | 5 s | held |
| 2027-01-05 | AH | 477244 | churn-of-4 | 118 | 128 | 45 | 3 s | held |
| 2027-01-05 | AH | 477244 | mayhem-of-4 | 126 | 126 | 122 | 6 s | held |
| 2027-01-05 | AH | 477244 | churn-of-12 | 70 | 70 | 54 | 4 s | held |
| 2027-01-05 | AH | 477244 | mayhem-of-7 | 82 | 82 | 148 | 2 s | held |
| 2027-01-05 | AH | 477244 | sick-sandboxes | 90 | 90 | 9 | 3 s | held |
| 2027-01-05 | AH | 477244 | calm | 39 | 39 | 0 | 1 s | held |
| 2027-01-05 | AH | 477244 | most-disks-old | 45 | 45 | 8 | 2 s | held |
| 2027-01-05 | AH | 477244 | sick-hospitals | 91 | 92 | 10 | 1 s | held |
| 2027-01-05 | AH | 477244 | long-partition | 14 | 14 | 5 | 1 s | held |
| 2027-01-05 | AI | 1 | most-disks-old | 40 | 40 | 8 | 2 s | held |
| 2027-01-05 | AI | 2 | most-disks-old | 21 | 21 | 8 | 2 s | held |
| 2027-01-05 | AI | 3 | most-disks-old | 43 | 43 | 8 | 2 s | held |
| 2027-01-05 | AI | 1 | survivor-hiccups | 102 | 102 | 9 | 3 s | held |
| 2027-01-05 | AI | 1 | most-disks-very-old | 95 | 95 | 8 | 3 s | held |
| 2027-01-05 | AI | 2 | most-disks-very-old | 56 | 56 | 8 | 3 s | held |
| 2027-01-05 | AI | 2 | survivor-hiccups | 70 | 70 | 9 | 3 s | held |
| 2027-01-05 | AI | 1 | replace-of-12 | 27 | 27 | 29 | 5 s | held |
| 2027-01-05 | AI | 3 | survivor-hiccups | 85 | 85 | 9 | 3 s | held |
| 2027-01-05 | AI | 1 | most-disks-old-of-12 | 77 | 77 | 24 | 3 s | held |
| 2027-01-05 | AI | 2 | most-disks-old-of-12 | 43 | 43 | 24 | 5 s | held |
| 2027-01-05 | AI | 3 | most-disks-very-old | 84 | 84 | 8 | 3 s | held |
| 2027-01-05 | AI | 2 | replace-of-12 | 20 | 20 | 33 | 3 s | held |
| 2027-01-05 | AI | 3 | most-disks-old-of-12 | 75 | 75 | 24 | 3 s | held |
| 2027-01-05 | AI | 7 | most-disks-old | 45 | 45 | 8 | 2 s | held |
| 2027-01-05 | AI | 7 | survivor-hiccups | 95 | 95 | 9 | 2 s | held |
| 2027-01-05 | AI | 3 | replace-of-12 | 27 | 27 | 27 | 4 s | held |
| 2027-01-05 | AI | 4242 | most-disks-old | 43 | 43 | 8 | 1 s | held |
| 2027-01-05 | AI | 7 | most-disks-very-old | 91 | 91 | 8 | 2 s | held |
| 2027-01-05 | AI | 829426 | most-disks-old | 28 | 28 | 8 | 3 s | held |
| 2027-01-05 | AI | 7 | most-disks-old-of-12 | 82 | 82 | 24 | 2 s | held |
| 2027-01-05 | AI | 7 | replace-of-12 | 36 | 36 | 31 | 4 s | held |
| 2027-01-05 | AI | 4242 | most-disks-very-old | 87 | 87 | 8 | 3 s | held |
| 2027-01-05 | AI | 4242 | survivor-hiccups | 94 | 94 | 9 | 3 s | held |
| 2027-01-05 | AI | 829426 | survivor-hiccups | 75 | 75 | 9 | 4 s | held |
| 2027-01-05 | AI | 829426 | most-disks-very-old | 76 | 76 | 8 | 5 s | held |
| 2027-01-05 | AI | 4242 | most-disks-old-of-12 | 83 | 83 | 24 | 5 s | held |
| 2027-01-05 | AI | 4242 | replace-of-12 | 31 | 31 | 32 | 4 s | held |
| 2027-01-05 | AI | 829426 | most-disks-old-of-12 | 56 | 56 | 24 | 2 s | held |
| 2027-01-05 | AI | 170090 | most-disks-old | 36 | 36 | 8 | 3 s | held |
| 2027-01-05 | AI | 829426 | replace-of-12 | 21 | 21 | 33 | 2 s | held |
| 2027-01-05 | AI | 170090 | survivor-hiccups | 78 | 78 | 9 | 2 s | held |
| 2027-01-05 | AI | 170090 | most-disks-very-old | 75 | 75 | 8 | 2 s | held |
| 2027-01-05 | AI | 293053 | most-disks-old | 35 | 35 | 8 | 2 s | held |
| 2027-01-05 | AI | 170090 | most-disks-old-of-12 | 62 | 62 | 24 | 2 s | held |
| 2027-01-05 | AI | 170090 | replace-of-12 | 25 | 25 | 25 | 5 s | held |
| 2027-01-05 | AI | 293053 | survivor-hiccups | 79 | 79 | 9 | 3 s | held |
| 2027-01-05 | AI | 293053 | most-disks-very-old | 78 | 78 | 8 | 3 s | held |
| 2027-01-05 | AI | 293053 | most-disks-old-of-12 | 62 | 62 | 24 | 3 s | held |
| 2027-01-05 | AI | 293053 | replace-of-12 | 22 | 22 | 34 | 3 s | held |
| 2027-01-05 | AI | 1 | a-day-behind | 9 | 9 | 2 | 2 s | held |
| 2027-01-05 | AI | 120524 | burst | 288 | 288 | 31 | 3 s | held |
| 2027-01-05 | AI | 1 | a-fork | 9 | 9 | 20 | 2 s | held |
| 2027-01-05 | AI | 1 | prying | 17 | 24 | 4 | 1 s | held |
| 2027-01-05 | AI | 1 | slow-at-the-close | 18 | 18 | 4 | 2 s | held |
| 2027-01-05 | AI | 1 | time-and-number | 24 | 24 | 13 | 4 s | held |
| 2027-01-05 | AI | 1 | midnight | 118 | 118 | 7 | 2 s | held |
| 2027-01-05 | AI | 1 | same-records | 54 | 78 | 3 | 1 s | held |
| 2027-01-05 | AI | 1 | calm | 39 | 39 | 0 | 1 s | held |
| 2027-01-05 | AI | 1 | sick-sandboxes | 90 | 90 | 9 | 2 s | held |
| 2027-01-05 | AI | 1 | self-test | 39 | 61 | 3 | 2 s | held |
| 2027-01-05 | AI | 829133 | a-day-behind | 3 | 3 | 2 | 1 s | held |
| 2027-01-05 | AI | 1 | motions | 27 | 26 | 12 | 2 s | held |
| 2027-01-05 | AI | 1 | wrong-clocks | 91 | 99 | 40 | 3 s | held |
| 2027-01-05 | AI | 1 | wrong-clocks-of-7 | 51 | 59 | 67 | 3 s | held |
| 2027-01-05 | AI | 120524 | all-at-once | 42 | 52 | 38 | 4 s | held |
| 2027-01-05 | AI | 1 | several-targets | 26 | 39 | 27 | 3 s | held |
| 2027-01-05 | AI | 3 | calm | 39 | 39 | 0 | 1 s | held |
| 2027-01-05 | AI | 1 | final | 52 | 70 | 39 | 3 s | held |
| 2027-01-05 | AI | 611030 | sick-sandboxes | 88 | 88 | 9 | 6 s | held |
| 2027-01-05 | AI | 829133 | slow-at-the-close | 20 | 20 | 4 | 1 s | held |
| 2027-01-05 | AI | 360106 | self-test | 50 | 81 | 3 | 1 s | held |
| 2027-01-05 | AI | 1 | dropouts | 65 | 86 | 18 | 2 s | held |
| 2027-01-05 | AI | 666665 | forged-proofs | 21 | 31 | 22 | 0 s | held |
| 2027-01-05 | AI | 678698 | quiet-ledger | 6 | 6 | 31 | 2 s | held |
| 2027-01-05 | AI | 695927 | lying-hospitals | 33 | 64 | 4 | 1 s | held |
| 2027-01-05 | AI | 666665 | lying-hospitals | 33 | 64 | 4 | 2 s | held |
| 2027-01-05 | AI | 346713 | mayhem-of-4 | 108 | 108 | 133 | 2 s | held |
| 2027-01-05 | AI | 829133 | wrong-clocks | 95 | 103 | 52 | 2 s | held |
| 2027-01-05 | AI | 829133 | wrong-clocks-of-7 | 63 | 71 | 71 | 3 s | held |
| 2027-01-05 | AI | 678698 | sick-hospitals | 91 | 92 | 10 | 1 s | held |
| 2027-01-05 | AI | 678698 | churn-of-4 | 96 | 104 | 48 | 3 s | held |
| 2027-01-05 | AI | 727297 | churn-of-4 | 82 | 86 | 53 | 3 s | held |
| 2027-01-05 | AI | 678698 | mayhem-of-4 | 102 | 102 | 143 | 2 s | held |
| 2027-01-05 | AI | 776657 | time-and-number | 24 | 24 | 17 | 2 s | held |
| 2027-01-05 | AI | 937418 | time-and-number | 24 | 24 | 20 | 2 s | held |
| 2027-01-05 | AI | 727297 | most-disks-very-old | 68 | 68 | 8 | 1 s | held |
| 2027-01-05 | AI | 727297 | sick-hospitals | 91 | 92 | 10 | 1 s | held |
| 2027-01-05 | AI | 727297 | mayhem-of-4 | 91 | 91 | 132 | 3 s | held |
| 2027-01-05 | AI | 727297 | mayhem-of-7 | 60 | 60 | 157 | 2 s | held |
| 2027-01-05 | AI | 727297 | survivor-hiccups | 72 | 72 | 9 | 2 s | held |
| 2027-01-05 | AI | 727297 | long-absence | 152 | 152 | 2 | 4 s | held |
| 2027-01-05 | AI | 1 | false-deals | 31 | 31 | 25 | 3 s | held |
| 2027-01-05 | AJ | 738643 | time-and-number | 24 | 24 | 11 | 2 s | held |
| 2027-01-05 | AJ | 738643 | calm | 39 | 39 | 0 | 1 s | held |
| 2027-01-05 | AJ | 738643 | hostile-models | 51 | 51 | 8 | 1 s | held |
| 2027-01-05 | AJ | 738643 | images | 43 | 49 | 10 | 1 s | held |
| 2027-01-05 | AJ | 738643 | awkward-final | 15 | 18 | 17 | 0 s | held |
| 2027-01-05 | AJ | 738643 | large-models | 26 | 26 | 19 | 3 s | held |
| 2027-01-05 | AJ | 738643 | same-records | 54 | 73 | 3 | 1 s | held |
| 2027-01-05 | AJ | 738643 | motions | 40 | 39 | 17 | 2 s | held |
| 2027-01-05 | AJ | 738643 | sick-sandboxes | 85 | 85 | 9 | 3 s | held |
| 2027-01-05 | AJ | 738643 | several-targets | 32 | 45 | 27 | 3 s | held |
| 2027-01-05 | AJ | 738643 | self-test | 46 | 69 | 3 | 1 s | held |
| 2027-01-05 | AJ | 738643 | final | 60 | 88 | 37 | 2 s | held |
| 2027-01-05 | AJ | 738643 | forged-proofs | 29 | 42 | 23 | 3 s | held |
| 2027-01-05 | AJ | 738643 | quota-race | 60 | 60 | 9 | 2 s | held |
| 2027-01-05 | AJ | 738643 | prying | 18 | 28 | 4 | 1 s | held |
| 2027-01-05 | AJ | 738643 | own-results | 9 | 12 | 2 | 1 s | held |
| 2027-01-05 | AJ | 738643 | sick-hospitals | 91 | 92 | 10 | 1 s | held |
| 2027-01-05 | AJ | 738643 | uneven-subgroups | 50 | 87 | 42 | 1 s | held |
| 2027-01-05 | AJ | 738643 | swapped-records | 41 | 56 | 12 | 1 s | held |
| 2027-01-05 | AJ | 738643 | training-with-dropouts | 20 | 28 | 35 | 2 s | held |
| 2027-01-05 | AJ | 738643 | tight-budget | 80 | 108 | 1 | 1 s | held |
| 2027-01-05 | AJ | 738643 | a-fork | 9 | 9 | 20 | 2 s | held |
| 2027-01-05 | AJ | 738643 | lying-hospitals | 33 | 64 | 4 | 2 s | held |
| 2027-01-05 | AJ | 738643 | all-at-once | 41 | 57 | 20 | 3 s | held |
| 2027-01-05 | AJ | 738643 | lost-disks | 71 | 71 | 23 | 2 s | held |
| 2027-01-05 | AJ | 738643 | burst | 288 | 288 | 26 | 3 s | held |
| 2027-01-05 | AJ | 738643 | replace-of-4 | 50 | 50 | 13 | 3 s | held |
| 2027-01-05 | AJ | 738643 | approvals | 18 | 18 | 10 | 4 s | held |
| 2027-01-05 | AJ | 738643 | aimed-noise | 70 | 70 | 37 | 0 s | held |
| 2027-01-05 | AJ | 738643 | mayhem-of-4 | 96 | 96 | 128 | 2 s | held |
| 2027-01-05 | AJ | 738643 | churn-of-12 | 59 | 59 | 48 | 4 s | held |
| 2027-01-05 | AJ | 738643 | lies-in-consensus | 84 | 84 | 10 | 3 s | held |
| 2027-01-05 | AJ | 738643 | a-day-behind | 10 | 10 | 2 | 3 s | held |
| 2027-01-05 | AJ | 738643 | damaged-disks | 42 | 42 | 9 | 2 s | held |
| 2027-01-05 | AJ | 738643 | false-deals | 38 | 38 | 25 | 5 s | held |
| 2027-01-05 | AJ | 738643 | flood | 21 | 21 | 9 | 3 s | held |
| 2027-01-05 | AJ | 738643 | lies-in-consensus-of-7 | 35 | 35 | 19 | 2 s | held |
| 2027-01-05 | AJ | 738643 | midnight | 119 | 119 | 12 | 2 s | held |
| 2027-01-05 | AJ | 738643 | reformed-forger | 140 | 196 | 1 | 4 s | held |
| 2027-01-05 | AJ | 738643 | revoked-before-a-final | 48 | 63 | 20 | 1 s | held |
| 2027-01-05 | AJ | 738643 | rotten-ledger | 71 | 71 | 28 | 4 s | held |
| 2027-01-05 | AJ | 738643 | slow-at-the-close | 22 | 22 | 4 | 5 s | held |
| 2027-01-05 | AJ | 738643 | stepped-clock | 37 | 37 | 1 | 2 s | held |
| 2027-01-05 | AJ | 738643 | training-budgets | 1 | 1 | 72 | 0 s | held |
| 2027-01-05 | AJ | 738643 | training-through-changes | 15 | 15 | 16 | 0 s | held |
| 2027-01-05 | AJ | 738643 | wrong-clocks-of-7 | 56 | 64 | 55 | 4 s | held |
| 2027-01-05 | AJ | 738643 | wrong-clocks-years-on | 83 | 91 | 39 | 2 s | held |
| 2027-01-05 | AJ | 738643 | wrong-clocks | 83 | 91 | 50 | 3 s | held |

### After the last fixes of pass 4

**Of 122 more runs, 121 held. One, *aimed-noise* with seed 616381, was judged to break D15, and the fault is the judge's.**
Nothing in the check was changed, and no run was repeated. They ran about sixteen at a time, on 32 cores that other work shared.

| runs | commit | what |
| --- | --- | --- |
| 85 | AK | every scenario, with the fresh seed 616381. They saved 7,584 submissions and gave 8,178 scores through 1,789 faults, and every doctored history was caught |
| 37 | AL | as many as there was time for, with the fresh seed 245581, beginning with those that compare figures |

Commit AK is ba566eef, "Record attempts to break the fixes of C50, W461 and W462".
Commit AL is 9d03c48f, "Give W402 another marked test, since the new bins stop the vote of its first". Its one change to the product since AK narrows [W481](bugs/W481-ties-in-a-whole-numbers-tail.md).
The other 48 scenarios have no result at commit AL. The longest stall was 10 s, in *several-targets*, where 30 are allowed. These runs clear no open bug.

**The false alarm.** Two scores had no rank, with balanced accuracies of 0.520 and 0.507 among three classes, and the judge held that noise could not account for those.
Their noisy counts add up to 2,760 and 2,735, for 2,129 records. The product first shares out that difference, as [privacy.md](../docs/explanation/privacy.md) says.
The judge's `best_by_luck` does not, so it took the noise's standard deviations to be 0.030 and 0.028. Worked out apart from both, they are 0.039 and 0.035, and a simulation gave 0.040 and 0.036.
So the scores lead chance by 4.8 and 4.9 standard deviations, under the five that [metrics.md](../docs/reference/metrics.md) asks for a rank, and the board was right.
In a trial that shared out the difference in the judge too, the same history broke no promise. That edit was made in the check after these runs: [X170](bugs/X170-a-judge-that-did-not-centre-counts.md).

| date | commit | seed | scenario | saved | scores | faults | longest stall | result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2027-01-05 | AK | 616381 | survivor-hiccups | 116 | 116 | 9 | 4 s | held |
| 2027-01-05 | AK | 616381 | burst | 288 | 368 | 11 | 2 s | held |
| 2027-01-05 | AK | 616381 | dropouts | 73 | 109 | 18 | 4 s | held |
| 2027-01-05 | AK | 616381 | twins | 125 | 125 | 10 | 5 s | held |
| 2027-01-05 | AK | 616381 | most-disks-old-of-12 | 85 | 85 | 24 | 4 s | held |
| 2027-01-05 | AK | 616381 | several-targets | 27 | 43 | 12 | 10 s | held |
| 2027-01-05 | AK | 616381 | long-partition | 16 | 16 | 5 | 2 s | held |
| 2027-01-05 | AK | 616381 | twins-that-fall-silent | 156 | 156 | 4 | 3 s | held |
| 2027-01-05 | AK | 616381 | wrong-clocks-of-7 | 52 | 60 | 58 | 8 s | held |
| 2027-01-05 | AK | 616381 | wrong-clocks-years-on | 89 | 97 | 41 | 7 s | held |
| 2027-01-05 | AK | 616381 | all-at-once | 38 | 51 | 29 | 6 s | held |
| 2027-01-05 | AK | 616381 | outages | 117 | 117 | 10 | 5 s | held |
| 2027-01-05 | AK | 616381 | full-disks | 154 | 165 | 44 | 3 s | held |
| 2027-01-05 | AK | 616381 | uneven-subgroups | 61 | 107 | 44 | 3 s | held |
| 2027-01-05 | AK | 616381 | long-absence | 195 | 195 | 2 | 4 s | held |
| 2027-01-05 | AK | 616381 | backlog | 2060 | 2060 | 15 | 2 s | held |
| 2027-01-05 | AK | 616381 | power-cuts | 104 | 104 | 56 | 2 s | held |
| 2027-01-05 | AK | 616381 | resharing-of-4 | 143 | 143 | 42 | 4 s | held |
| 2027-01-05 | AK | 616381 | replace-of-12 | 33 | 33 | 37 | 5 s | held |
| 2027-01-05 | AK | 616381 | resharing-of-7 | 98 | 98 | 68 | 5 s | held |
| 2027-01-05 | AK | 616381 | churn-of-12 | 68 | 69 | 55 | 3 s | held |
| 2027-01-05 | AK | 616381 | reformed-forger | 145 | 194 | 1 | 9 s | held |
| 2027-01-05 | AK | 616381 | wrong-clocks | 102 | 110 | 42 | 3 s | held |
| 2027-01-05 | AK | 616381 | two-handovers | 80 | 110 | 40 | 3 s | held |
| 2027-01-05 | AK | 616381 | forged-proofs | 50 | 89 | 17 | 4 s | held |
| 2027-01-05 | AK | 616381 | final | 64 | 88 | 40 | 3 s | held |
| 2027-01-05 | AK | 616381 | bad-links | 106 | 106 | 4 | 3 s | held |
| 2027-01-05 | AK | 616381 | mayhem-of-7 | 77 | 77 | 159 | 3 s | held |
| 2027-01-05 | AK | 616381 | crashes-in-recovery | 132 | 132 | 49 | 2 s | held |
| 2027-01-05 | AK | 616381 | churn-of-4 | 113 | 113 | 46 | 4 s | held |
| 2027-01-05 | AK | 616381 | mayhem-of-4 | 123 | 123 | 136 | 2 s | held |
| 2027-01-05 | AK | 616381 | images | 44 | 44 | 10 | 1 s | held |
| 2027-01-05 | AK | 616381 | tight-budget | 80 | 107 | 1 | 0 s | held |
| 2027-01-05 | AK | 616381 | twins-from-the-start | 117 | 117 | 10 | 2 s | held |
| 2027-01-05 | AK | 616381 | most-disks-very-old | 90 | 90 | 8 | 1 s | held |
| 2027-01-05 | AK | 616381 | gone-for-good | 42 | 47 | 11 | 1 s | held |
| 2027-01-05 | AK | 616381 | false-deals | 34 | 34 | 25 | 4 s | held |
| 2027-01-05 | AK | 616381 | lying-members-of-7 | 52 | 52 | 2 | 1 s | held |
| 2027-01-05 | AK | 616381 | lost-disks | 89 | 89 | 23 | 3 s | held |
| 2027-01-05 | AK | 616381 | training-through-changes | 11 | 11 | 16 | 0 s | held |
| 2027-01-05 | AK | 616381 | dying-disks | 158 | 158 | 19 | 2 s | held |
| 2027-01-05 | AK | 616381 | lost-disks-of-12 | 33 | 33 | 24 | 2 s | held |
| 2027-01-05 | AK | 616381 | handover-at-the-close | 48 | 79 | 8 | 1 s | held |
| 2027-01-05 | AK | 616381 | lying-member | 52 | 52 | 1 | 1 s | held |
| 2027-01-05 | AK | 616381 | rotten-ledger | 93 | 93 | 28 | 2 s | held |
| 2027-01-05 | AK | 616381 | lies-in-consensus | 93 | 93 | 10 | 2 s | held |
| 2027-01-05 | AK | 616381 | sick-hospitals | 91 | 92 | 10 | 2 s | held |
| 2027-01-05 | AK | 616381 | time-and-number | 24 | 24 | 10 | 1 s | held |
| 2027-01-05 | AK | 616381 | latecomers | 41 | 64 | 13 | 0 s | held |
| 2027-01-05 | AK | 616381 | damaged-disks | 40 | 40 | 9 | 1 s | held |
| 2027-01-05 | AK | 616381 | lying-hospitals | 33 | 64 | 4 | 1 s | held |
| 2027-01-05 | AK | 616381 | most-disks-lost | 45 | 45 | 14 | 2 s | held |
| 2027-01-05 | AK | 616381 | swapped-records | 41 | 56 | 12 | 1 s | held |
| 2027-01-05 | AK | 616381 | replace-of-4 | 48 | 48 | 12 | 1 s | held |
| 2027-01-05 | AK | 616381 | stepped-clock | 34 | 34 | 1 | 1 s | held |
| 2027-01-05 | AK | 616381 | large-models | 26 | 26 | 15 | 2 s | held |
| 2027-01-05 | AK | 616381 | approvals | 18 | 18 | 10 | 1 s | held |
| 2027-01-05 | AK | 616381 | same-records | 54 | 78 | 3 | 1 s | held |
| 2027-01-05 | AK | 616381 | training-with-dropouts | 20 | 29 | 36 | 4 s | held |
| 2027-01-05 | AK | 616381 | revoked-before-a-final | 48 | 58 | 25 | 0 s | held |
| 2027-01-05 | AK | 616381 | flood | 18 | 18 | 9 | 1 s | held |
| 2027-01-05 | AK | 616381 | two-sets-under-one-key | 38 | 38 | 2 | 0 s | held |
| 2027-01-05 | AK | 616381 | awkward-final | 15 | 18 | 20 | 0 s | held |
| 2027-01-05 | AK | 616381 | lies-in-consensus-of-7 | 36 | 36 | 19 | 2 s | held |
| 2027-01-05 | AK | 616381 | close-in-an-outage | 21 | 27 | 7 | 1 s | held |
| 2027-01-05 | AK | 616381 | self-test | 47 | 74 | 3 | 1 s | held |
| 2027-01-05 | AK | 616381 | revoked-under-noise | 74 | 74 | 9 | 1 s | held |
| 2027-01-05 | AK | 616381 | quota-race | 60 | 60 | 1 | 1 s | held |
| 2027-01-05 | AK | 616381 | most-disks-old | 45 | 45 | 8 | 1 s | held |
| 2027-01-05 | AK | 616381 | newcomer-never-comes | 34 | 34 | 9 | 2 s | held |
| 2027-01-05 | AK | 616381 | aimed-noise | 70 | 70 | 27 | 0 s | broke D15, by the fault of the judge |
| 2027-01-05 | AK | 616381 | own-results | 9 | 12 | 2 | 0 s | held |
| 2027-01-05 | AK | 616381 | new-key | 20 | 20 | 1 | 1 s | held |
| 2027-01-05 | AK | 616381 | quiet-ledger | 6 | 6 | 31 | 2 s | held |
| 2027-01-05 | AK | 616381 | hostile-models | 50 | 50 | 2 | 1 s | held |
| 2027-01-05 | AK | 616381 | motions | 38 | 37 | 17 | 1 s | held |
| 2027-01-05 | AK | 616381 | slow-at-the-close | 24 | 24 | 4 | 2 s | held |
| 2027-01-05 | AK | 616381 | prying | 15 | 22 | 4 | 1 s | held |
| 2027-01-05 | AK | 616381 | calm | 39 | 39 | 0 | 1 s | held |
| 2027-01-05 | AK | 616381 | low-threshold | 4 | 8 | 1 | 0 s | held |
| 2027-01-05 | AK | 616381 | midnight | 120 | 120 | 6 | 1 s | held |
| 2027-01-05 | AK | 616381 | sick-sandboxes | 90 | 90 | 9 | 3 s | held |
| 2027-01-05 | AK | 616381 | training-budgets | 1 | 1 | 78 | 1 s | held |
| 2027-01-05 | AK | 616381 | a-day-behind | 12 | 12 | 2 | 1 s | held |
| 2027-01-05 | AK | 616381 | a-fork | 9 | 9 | 20 | 1 s | held |
| 2027-01-05 | AL | 245581 | several-targets | 24 | 38 | 26 | 2 s | held |
| 2027-01-05 | AL | 245581 | time-and-number | 24 | 24 | 11 | 2 s | held |
| 2027-01-05 | AL | 245581 | self-test | 39 | 58 | 3 | 1 s | held |
| 2027-01-05 | AL | 245581 | calm | 39 | 39 | 0 | 1 s | held |
| 2027-01-05 | AL | 245581 | hostile-models | 44 | 44 | 5 | 1 s | held |
| 2027-01-05 | AL | 245581 | images | 33 | 33 | 10 | 1 s | held |
| 2027-01-05 | AL | 245581 | same-records | 54 | 78 | 3 | 1 s | held |
| 2027-01-05 | AL | 245581 | final | 56 | 75 | 50 | 3 s | held |
| 2027-01-05 | AL | 245581 | awkward-final | 15 | 18 | 19 | 0 s | held |
| 2027-01-05 | AL | 245581 | own-results | 9 | 12 | 2 | 0 s | held |
| 2027-01-05 | AL | 245581 | tight-budget | 80 | 110 | 1 | 0 s | held |
| 2027-01-05 | AL | 245581 | uneven-subgroups | 43 | 79 | 36 | 0 s | held |
| 2027-01-05 | AL | 245581 | swapped-records | 29 | 39 | 12 | 0 s | held |
| 2027-01-05 | AL | 245581 | large-models | 21 | 21 | 24 | 3 s | held |
| 2027-01-05 | AL | 245581 | lying-hospitals | 33 | 64 | 4 | 1 s | held |
| 2027-01-05 | AL | 245581 | sick-sandboxes | 90 | 90 | 9 | 1 s | held |
| 2027-01-05 | AL | 245581 | motions | 25 | 24 | 13 | 1 s | held |
| 2027-01-05 | AL | 245581 | quota-race | 60 | 60 | 10 | 5 s | held |
| 2027-01-05 | AL | 245581 | prying | 10 | 13 | 4 | 0 s | held |
| 2027-01-05 | AL | 245581 | low-threshold | 4 | 8 | 1 | 0 s | held |
| 2027-01-05 | AL | 245581 | training-budgets | 1 | 1 | 65 | 0 s | held |
| 2027-01-05 | AL | 245581 | new-key | 20 | 20 | 1 | 1 s | held |
| 2027-01-05 | AL | 245581 | a-fork | 9 | 9 | 20 | 1 s | held |
| 2027-01-05 | AL | 245581 | a-day-behind | 6 | 6 | 2 | 1 s | held |
| 2027-01-05 | AL | 245581 | midnight | 118 | 118 | 4 | 1 s | held |
| 2027-01-05 | AL | 245581 | slow-at-the-close | 19 | 19 | 4 | 3 s | held |
| 2027-01-05 | AL | 245581 | newcomer-never-comes | 22 | 22 | 9 | 1 s | held |
| 2027-01-05 | AL | 245581 | quiet-ledger | 6 | 6 | 31 | 2 s | held |
| 2027-01-05 | AL | 245581 | most-disks-old | 38 | 38 | 8 | 1 s | held |
| 2027-01-05 | AL | 245581 | revoked-under-noise | 74 | 74 | 7 | 0 s | held |
| 2027-01-05 | AL | 245581 | close-in-an-outage | 18 | 24 | 7 | 2 s | held |
| 2027-01-05 | AL | 245581 | two-sets-under-one-key | 26 | 26 | 2 | 0 s | held |
| 2027-01-05 | AL | 245581 | lies-in-consensus-of-7 | 25 | 25 | 19 | 1 s | held |
| 2027-01-05 | AL | 245581 | replace-of-4 | 41 | 41 | 12 | 1 s | held |
| 2027-01-05 | AL | 245581 | revoked-before-a-final | 48 | 54 | 18 | 0 s | held |
| 2027-01-05 | AL | 245581 | training-with-dropouts | 14 | 17 | 42 | 3 s | held |
| 2027-01-05 | AL | 245581 | latecomers | 25 | 37 | 13 | 0 s | held |

### Pass 4, on 2027-01-06

**Of 163 runs, 162 held. One, *quota-race* with seed 945354, broke D4 and B8, after a signal that the scenario did not send had stopped a hospital.**
No saved submission was lost, and no count was wrong. No limit, timing, load or seed was changed. They ran about eight at a time on nine cores, on a shared machine whose load passed 300.

| runs | commit | what |
| --- | --- | --- |
| 85 | AM | every scenario, with the fresh seed 945354. They saved 7,330 submissions and gave 7,724 scores through 1,800 faults, and all 97 doctored histories were caught |
| 53 | AN | *aimed-noise* with seed 616381, and 52 other pairs of a scenario and a seed that have failed, even by the check's fault |
| 1 | AN | *quota-race* with seed 945354, to see whether the seed brings that stop about. It did not, and that run does not undo the breach |
| 24 | AO | the scenarios nearest to that day's fixes, with the fresh seed 119671 |

Commit AM is cd8da1aa, "Count all the last runs of the outside check".
Commit AN is baab1db7, "Take an id that is a whole number for the same in each spelling (P270)".
Commit AO is ae8aca34, "Name the cure when a member's ledger contradicts a handover that a restore has lost (R260)".
The other 61 scenarios have no result at commit AO, and none of these runs is of a later commit. The full lists of seeds for restored members did not run.
In the runs that held, the longest stall was 8 s, where 30 are allowed. These runs clear no open bug.

**The breach.** Hospital h4 ended with status 0 after 16 s, and logged nothing. The check does not start such a node again.
Five scores had covered all six hospitals, so the other 55 waited for h4, and the board stood still for 106 s. Their status gave the reason: leaving it out would expose a hospital's results.

- It was an orderly stop. The hospital wrote its file `seen` at that moment, off its beat of five seconds, as it does when it stops.
- By the code, `hospital run` ends with status 0 only on SIGINT or SIGTERM. A failure of its own gives status 1 and a line in the log.
- The scenario signals only members, and its first SIGTERM came 13 s later. A hospital sends neither signal to any process.

So we infer that the signal came from other work on the machine, which a scenario's namespaces do not keep out. **The sender was not found.** No fault in the product was found, and nothing in it was changed.

**The check as it stood at ba3a578** again stopped in the set-up of *calm*, for want of `allow_unproved_models`. Its *final* ran to the end, and that history was judged to break three promises.
D19 and D23 broke because 15 models that cannot be proved were refused, for want of `inference = "provable"`, and one of its clients failed on such a refusal.
B10 broke in 25 scores, which differed only in `not_ranked`. [The second check](#the-second-check) has the reading of those edits. These two runs are not among the 163.

**One edit to the judge** followed these runs: it now centres the counts for an AUROC too, and allows less for luck. [X170](bugs/X170-a-judge-that-did-not-centre-counts.md) has the figures.
The 157 histories that were kept were judged again for D15, and held.

| date | commit | seed | scenario | saved | scores | faults | longest stall | result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2027-01-06 | AM | 1 | calm, as at ba3a578 |  |  |  |  | stopped in its set-up |
| 2027-01-06 | AM | 1 | final, as at ba3a578 |  |  |  |  | broke B10, D19 and D23, for want of the edits of pass 1 |
| 2027-01-06 | AM | 945354 | sick-sandboxes | 85 | 85 | 9 | 2 s | held |
| 2027-01-06 | AM | 945354 | calm | 39 | 39 | 0 | 3 s | held |
| 2027-01-06 | AM | 945354 | sick-hospitals | 91 | 92 | 10 | 2 s | held |
| 2027-01-06 | AM | 945354 | quiet-ledger | 6 | 6 | 31 | 6 s | held |
| 2027-01-06 | AM | 945354 | churn-of-4 | 105 | 112 | 36 | 4 s | held |
| 2027-01-06 | AM | 945354 | bad-links | 101 | 101 | 4 | 6 s | held |
| 2027-01-06 | AM | 945354 | churn-of-12 | 57 | 61 | 58 | 3 s | held |
| 2027-01-06 | AM | 945354 | outages | 119 | 119 | 10 | 6 s | held |
| 2027-01-06 | AM | 945354 | long-partition | 16 | 16 | 5 | 1 s | held |
| 2027-01-06 | AM | 945354 | lost-disks | 72 | 72 | 23 | 4 s | held |
| 2027-01-06 | AM | 945354 | mayhem-of-4 | 111 | 111 | 133 | 4 s | held |
| 2027-01-06 | AM | 945354 | most-disks-lost | 45 | 45 | 14 | 3 s | held |
| 2027-01-06 | AM | 945354 | lost-disks-of-12 | 32 | 32 | 24 | 7 s | held |
| 2027-01-06 | AM | 945354 | mayhem-of-7 | 61 | 61 | 144 | 2 s | held |
| 2027-01-06 | AM | 945354 | most-disks-old | 44 | 44 | 8 | 1 s | held |
| 2027-01-06 | AM | 945354 | most-disks-very-old | 81 | 81 | 8 | 3 s | held |
| 2027-01-06 | AM | 945354 | survivor-hiccups | 84 | 84 | 9 | 3 s | held |
| 2027-01-06 | AM | 945354 | most-disks-old-of-12 | 71 | 71 | 24 | 3 s | held |
| 2027-01-06 | AM | 945354 | power-cuts | 110 | 110 | 56 | 2 s | held |
| 2027-01-06 | AM | 945354 | dying-disks | 147 | 147 | 19 | 3 s | held |
| 2027-01-06 | AM | 945354 | full-disks | 147 | 158 | 38 | 2 s | held |
| 2027-01-06 | AM | 945354 | crashes-in-recovery | 153 | 153 | 49 | 4 s | held |
| 2027-01-06 | AM | 945354 | long-absence | 171 | 171 | 2 | 5 s | held |
| 2027-01-06 | AM | 945354 | twins | 137 | 137 | 10 | 2 s | held |
| 2027-01-06 | AM | 945354 | twins-from-the-start | 106 | 106 | 10 | 2 s | held |
| 2027-01-06 | AM | 945354 | gone-for-good | 45 | 59 | 8 | 1 s | held |
| 2027-01-06 | AM | 945354 | latecomers | 40 | 59 | 13 | 1 s | held |
| 2027-01-06 | AM | 945354 | tight-budget | 80 | 106 | 1 | 1 s | held |
| 2027-01-06 | AM | 945354 | dropouts | 62 | 78 | 18 | 1 s | held |
| 2027-01-06 | AM | 945354 | twins-that-fall-silent | 181 | 181 | 4 | 3 s | held |
| 2027-01-06 | AM | 945354 | burst | 288 | 288 | 22 | 3 s | held |
| 2027-01-06 | AM | 945354 | large-models | 26 | 26 | 20 | 3 s | held |
| 2027-01-06 | AM | 945354 | quota-race | 60 | 5 | 16 | 106 s | broke D4 and B8, after a hospital was stopped by a signal |
| 2027-01-06 | AM | 945354 | close-in-an-outage | 20 | 26 | 7 | 2 s | held |
| 2027-01-06 | AM | 945354 | low-threshold | 4 | 8 | 1 | 0 s | held |
| 2027-01-06 | AM | 945354 | new-key | 20 | 20 | 1 | 1 s | held |
| 2027-01-06 | AM | 945354 | awkward-final | 15 | 18 | 24 | 1 s | held |
| 2027-01-06 | AM | 945354 | final | 64 | 85 | 43 | 2 s | held |
| 2027-01-06 | AM | 945354 | replace-of-4 | 42 | 42 | 12 | 3 s | held |
| 2027-01-06 | AM | 945354 | backlog | 2060 | 2060 | 13 | 3 s | held |
| 2027-01-06 | AM | 945354 | replace-of-12 | 25 | 25 | 24 | 2 s | held |
| 2027-01-06 | AM | 945354 | newcomer-never-comes | 29 | 29 | 9 | 2 s | held |
| 2027-01-06 | AM | 945354 | resharing-of-4 | 155 | 155 | 42 | 3 s | held |
| 2027-01-06 | AM | 945354 | motions | 29 | 28 | 9 | 2 s | held |
| 2027-01-06 | AM | 945354 | resharing-of-7 | 86 | 86 | 69 | 4 s | held |
| 2027-01-06 | AM | 945354 | two-handovers | 80 | 98 | 46 | 2 s | held |
| 2027-01-06 | AM | 945354 | handover-at-the-close | 40 | 72 | 8 | 1 s | held |
| 2027-01-06 | AM | 945354 | lying-member | 52 | 52 | 1 | 2 s | held |
| 2027-01-06 | AM | 945354 | lying-hospitals | 33 | 63 | 4 | 1 s | held |
| 2027-01-06 | AM | 945354 | lying-members-of-7 | 51 | 51 | 2 | 3 s | held |
| 2027-01-06 | AM | 945354 | two-sets-under-one-key | 32 | 32 | 3 | 0 s | held |
| 2027-01-06 | AM | 945354 | swapped-records | 38 | 51 | 12 | 1 s | held |
| 2027-01-06 | AM | 945354 | images | 38 | 38 | 9 | 1 s | held |
| 2027-01-06 | AM | 945354 | revoked-under-noise | 74 | 74 | 12 | 1 s | held |
| 2027-01-06 | AM | 945354 | hostile-models | 48 | 48 | 9 | 1 s | held |
| 2027-01-06 | AM | 945354 | time-and-number | 24 | 24 | 23 | 3 s | held |
| 2027-01-06 | AM | 945354 | revoked-before-a-final | 48 | 60 | 17 | 1 s | held |
| 2027-01-06 | AM | 945354 | same-records | 54 | 76 | 3 | 1 s | held |
| 2027-01-06 | AM | 945354 | several-targets | 34 | 48 | 26 | 3 s | held |
| 2027-01-06 | AM | 945354 | forged-proofs | 25 | 41 | 17 | 4 s | held |
| 2027-01-06 | AM | 945354 | lies-in-consensus-of-7 | 36 | 36 | 19 | 2 s | held |
| 2027-01-06 | AM | 945354 | lies-in-consensus | 83 | 83 | 10 | 3 s | held |
| 2027-01-06 | AM | 945354 | a-day-behind | 10 | 10 | 2 | 1 s | held |
| 2027-01-06 | AM | 945354 | wrong-clocks | 91 | 99 | 47 | 2 s | held |
| 2027-01-06 | AM | 945354 | slow-at-the-close | 21 | 21 | 4 | 2 s | held |
| 2027-01-06 | AM | 945354 | wrong-clocks-of-7 | 54 | 62 | 55 | 2 s | held |
| 2027-01-06 | AM | 945354 | midnight | 119 | 119 | 6 | 1 s | held |
| 2027-01-06 | AM | 945354 | wrong-clocks-years-on | 92 | 100 | 43 | 2 s | held |
| 2027-01-06 | AM | 945354 | stepped-clock | 32 | 32 | 1 | 1 s | held |
| 2027-01-06 | AM | 945354 | training-with-dropouts | 21 | 30 | 39 | 4 s | held |
| 2027-01-06 | AM | 945354 | a-fork | 9 | 9 | 20 | 2 s | held |
| 2027-01-06 | AM | 945354 | training-budgets | 1 | 1 | 57 | 1 s | held |
| 2027-01-06 | AM | 945354 | uneven-subgroups | 49 | 81 | 43 | 2 s | held |
| 2027-01-06 | AM | 945354 | prying | 13 | 18 | 4 | 1 s | held |
| 2027-01-06 | AM | 945354 | flood | 14 | 14 | 9 | 2 s | held |
| 2027-01-06 | AM | 945354 | damaged-disks | 39 | 39 | 9 | 1 s | held |
| 2027-01-06 | AM | 945354 | approvals | 18 | 18 | 13 | 2 s | held |
| 2027-01-06 | AM | 945354 | own-results | 9 | 12 | 2 | 0 s | held |
| 2027-01-06 | AM | 945354 | training-through-changes | 10 | 10 | 20 | 0 s | held |
| 2027-01-06 | AM | 945354 | rotten-ledger | 77 | 77 | 28 | 3 s | held |
| 2027-01-06 | AM | 945354 | aimed-noise | 70 | 70 | 29 | 0 s | held |
| 2027-01-06 | AM | 945354 | false-deals | 29 | 29 | 25 | 4 s | held |
| 2027-01-06 | AM | 945354 | self-test | 43 | 70 | 3 | 2 s | held |
| 2027-01-06 | AM | 945354 | reformed-forger | 152 | 200 | 1 | 5 s | held |
| 2027-01-06 | AM | 945354 | all-at-once | 45 | 58 | 29 | 2 s | held |
| 2027-01-06 | AN | 1 | a-day-behind | 9 | 9 | 2 | 2 s | held |
| 2027-01-06 | AN | 1 | a-fork | 9 | 9 | 20 | 2 s | held |
| 2027-01-06 | AN | 1 | calm | 39 | 39 | 0 | 1 s | held |
| 2027-01-06 | AN | 1 | dropouts | 64 | 103 | 18 | 1 s | held |
| 2027-01-06 | AN | 1 | false-deals | 28 | 28 | 25 | 3 s | held |
| 2027-01-06 | AN | 1 | final | 58 | 75 | 42 | 3 s | held |
| 2027-01-06 | AN | 1 | latecomers | 28 | 39 | 13 | 1 s | held |
| 2027-01-06 | AN | 1 | low-threshold | 4 | 8 | 1 | 0 s | held |
| 2027-01-06 | AN | 1 | midnight | 119 | 119 | 7 | 1 s | held |
| 2027-01-06 | AN | 1 | most-disks-very-old | 77 | 77 | 8 | 2 s | held |
| 2027-01-06 | AN | 1 | motions | 24 | 23 | 12 | 1 s | held |
| 2027-01-06 | AN | 1 | prying | 12 | 15 | 4 | 1 s | held |
| 2027-01-06 | AN | 1 | same-records | 54 | 74 | 3 | 1 s | held |
| 2027-01-06 | AN | 1 | self-test | 41 | 64 | 3 | 1 s | held |
| 2027-01-06 | AN | 1 | several-targets | 26 | 40 | 27 | 4 s | held |
| 2027-01-06 | AN | 1 | sick-sandboxes | 90 | 90 | 9 | 2 s | held |
| 2027-01-06 | AN | 1 | slow-at-the-close | 19 | 19 | 4 | 1 s | held |
| 2027-01-06 | AN | 1 | tight-budget | 80 | 106 | 1 | 0 s | held |
| 2027-01-06 | AN | 1 | time-and-number | 24 | 24 | 5 | 2 s | held |
| 2027-01-06 | AN | 1 | wrong-clocks-of-7 | 51 | 59 | 60 | 2 s | held |
| 2027-01-06 | AN | 1 | wrong-clocks | 91 | 99 | 41 | 3 s | held |
| 2027-01-06 | AN | 120524 | all-at-once | 43 | 58 | 38 | 2 s | held |
| 2027-01-06 | AN | 120524 | burst | 288 | 288 | 31 | 3 s | held |
| 2027-01-06 | AN | 2 | latecomers | 18 | 26 | 13 | 1 s | held |
| 2027-01-06 | AN | 3 | calm | 39 | 39 | 0 | 1 s | held |
| 2027-01-06 | AN | 3 | latecomers | 30 | 50 | 13 | 1 s | held |
| 2027-01-06 | AN | 3 | replace-of-12 | 26 | 26 | 27 | 4 s | held |
| 2027-01-06 | AN | 346713 | mayhem-of-4 | 107 | 107 | 131 | 2 s | held |
| 2027-01-06 | AN | 360106 | self-test | 51 | 84 | 3 | 1 s | held |
| 2027-01-06 | AN | 4242 | latecomers | 40 | 66 | 13 | 1 s | held |
| 2027-01-06 | AN | 611030 | sick-sandboxes | 88 | 88 | 9 | 8 s | held |
| 2027-01-06 | AN | 616381 | aimed-noise | 70 | 70 | 27 | 0 s | held |
| 2027-01-06 | AN | 666665 | forged-proofs | 21 | 31 | 22 | 1 s | held |
| 2027-01-06 | AN | 666665 | lying-hospitals | 33 | 64 | 4 | 1 s | held |
| 2027-01-06 | AN | 678698 | churn-of-4 | 96 | 105 | 48 | 2 s | held |
| 2027-01-06 | AN | 678698 | mayhem-of-4 | 103 | 107 | 145 | 2 s | held |
| 2027-01-06 | AN | 678698 | quiet-ledger | 6 | 6 | 31 | 2 s | held |
| 2027-01-06 | AN | 678698 | sick-hospitals | 91 | 92 | 10 | 1 s | held |
| 2027-01-06 | AN | 695927 | lying-hospitals | 33 | 64 | 4 | 1 s | held |
| 2027-01-06 | AN | 7 | latecomers | 40 | 52 | 13 | 2 s | held |
| 2027-01-06 | AN | 727297 | churn-of-4 | 94 | 99 | 57 | 3 s | held |
| 2027-01-06 | AN | 727297 | long-absence | 155 | 155 | 2 | 5 s | held |
| 2027-01-06 | AN | 727297 | mayhem-of-4 | 91 | 91 | 136 | 2 s | held |
| 2027-01-06 | AN | 727297 | mayhem-of-7 | 60 | 60 | 160 | 2 s | held |
| 2027-01-06 | AN | 727297 | most-disks-very-old | 67 | 67 | 8 | 1 s | held |
| 2027-01-06 | AN | 727297 | sick-hospitals | 91 | 92 | 10 | 1 s | held |
| 2027-01-06 | AN | 727297 | survivor-hiccups | 68 | 68 | 9 | 1 s | held |
| 2027-01-06 | AN | 776657 | time-and-number | 24 | 24 | 8 | 3 s | held |
| 2027-01-06 | AN | 829133 | a-day-behind | 3 | 3 | 2 | 1 s | held |
| 2027-01-06 | AN | 829133 | slow-at-the-close | 20 | 20 | 4 | 1 s | held |
| 2027-01-06 | AN | 829133 | wrong-clocks-of-7 | 63 | 71 | 71 | 2 s | held |
| 2027-01-06 | AN | 829133 | wrong-clocks | 93 | 101 | 52 | 2 s | held |
| 2027-01-06 | AN | 937418 | time-and-number | 24 | 24 | 19 | 2 s | held |
| 2027-01-06 | AN | 945354 | quota-race | 60 | 60 | 6 | 2 s | held |
| 2027-01-06 | AO | 119671 | latecomers | 32 | 38 | 13 | 2 s | held |
| 2027-01-06 | AO | 119671 | approvals | 18 | 18 | 10 | 2 s | held |
| 2027-01-06 | AO | 119671 | swapped-records | 39 | 54 | 12 | 0 s | held |
| 2027-01-06 | AO | 119671 | training-through-changes | 10 | 10 | 21 | 0 s | held |
| 2027-01-06 | AO | 119671 | survivor-hiccups | 78 | 78 | 9 | 2 s | held |
| 2027-01-06 | AO | 119671 | training-with-dropouts | 22 | 27 | 48 | 3 s | held |
| 2027-01-06 | AO | 119671 | handover-at-the-close | 42 | 77 | 8 | 1 s | held |
| 2027-01-06 | AO | 119671 | two-handovers | 80 | 103 | 40 | 2 s | held |
| 2027-01-06 | AO | 119671 | newcomer-never-comes | 26 | 26 | 9 | 2 s | held |
| 2027-01-06 | AO | 119671 | replace-of-4 | 51 | 51 | 14 | 3 s | held |
| 2027-01-06 | AO | 119671 | lost-disks | 71 | 71 | 23 | 3 s | held |
| 2027-01-06 | AO | 119671 | images | 38 | 38 | 10 | 1 s | held |
| 2027-01-06 | AO | 119671 | damaged-disks | 39 | 39 | 9 | 2 s | held |
| 2027-01-06 | AO | 119671 | same-records | 54 | 78 | 3 | 1 s | held |
| 2027-01-06 | AO | 119671 | most-disks-lost | 45 | 45 | 14 | 2 s | held |
| 2027-01-06 | AO | 119671 | two-sets-under-one-key | 37 | 37 | 3 | 0 s | held |
| 2027-01-06 | AO | 119671 | calm | 39 | 39 | 0 | 1 s | held |
| 2027-01-06 | AO | 119671 | most-disks-old | 45 | 45 | 8 | 1 s | held |
| 2027-01-06 | AO | 119671 | training-budgets | 1 | 1 | 56 | 0 s | held |
| 2027-01-06 | AO | 119671 | close-in-an-outage | 20 | 26 | 7 | 3 s | held |
| 2027-01-06 | AO | 119671 | self-test | 49 | 73 | 3 | 1 s | held |
| 2027-01-06 | AO | 119671 | a-fork | 9 | 9 | 20 | 1 s | held |
| 2027-01-06 | AO | 119671 | own-results | 9 | 12 | 2 | 0 s | held |
| 2027-01-06 | AO | 119671 | dying-disks | 130 | 130 | 19 | 2 s | held |

### All 85, after the last fixes of 2027-01-06, in pass 4

**All 85 scenarios ran once with the seed 158792, and all held.** They saved 7,603 submissions and gave 8,089 scores through 1,836 faults, and all 97 doctored histories were caught.
That seed had failed at 6c5763e7, through a rule for [W480](bugs/W480-a-feature-in-two-clusters.md) that has since been undone. No limit, timing, load, seed or judge was changed.
They ran seventeen at a time on 30 cores, on a shared machine whose load passed 280. The longest stall was 6 s, where 30 are allowed.

The run is of d9711f15, "Try a new list of teams again until its set is enrolled (P280)".
So it lacks the one line that 7b54a07d then added to the hospital for [P280](bugs/P280-a-list-saved-during-the-enrolment.md). It clears no open bug.

| date | commit | seed | scenario | saved | scores | faults | longest stall | result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2027-01-06 | d9711f15 | 158792 | sick-sandboxes | 81 | 81 | 9 | 4 s | held |
| 2027-01-06 | d9711f15 | 158792 | quiet-ledger | 6 | 6 | 31 | 3 s | held |
| 2027-01-06 | d9711f15 | 158792 | calm | 39 | 39 | 0 | 3 s | held |
| 2027-01-06 | d9711f15 | 158792 | most-disks-old | 45 | 45 | 8 | 3 s | held |
| 2027-01-06 | d9711f15 | 158792 | most-disks-lost | 45 | 45 | 14 | 3 s | held |
| 2027-01-06 | d9711f15 | 158792 | sick-hospitals | 91 | 92 | 10 | 2 s | held |
| 2027-01-06 | d9711f15 | 158792 | lost-disks | 86 | 86 | 23 | 3 s | held |
| 2027-01-06 | d9711f15 | 158792 | most-disks-very-old | 92 | 92 | 8 | 4 s | held |
| 2027-01-06 | d9711f15 | 158792 | survivor-hiccups | 97 | 97 | 9 | 4 s | held |
| 2027-01-06 | d9711f15 | 158792 | lost-disks-of-12 | 34 | 34 | 24 | 2 s | held |
| 2027-01-06 | d9711f15 | 158792 | churn-of-4 | 114 | 121 | 47 | 3 s | held |
| 2027-01-06 | d9711f15 | 158792 | mayhem-of-4 | 117 | 117 | 133 | 2 s | held |
| 2027-01-06 | d9711f15 | 158792 | long-partition | 16 | 16 | 5 | 1 s | held |
| 2027-01-06 | d9711f15 | 158792 | bad-links | 106 | 106 | 4 | 6 s | held |
| 2027-01-06 | d9711f15 | 158792 | mayhem-of-7 | 80 | 80 | 148 | 3 s | held |
| 2027-01-06 | d9711f15 | 158792 | churn-of-12 | 69 | 69 | 52 | 3 s | held |
| 2027-01-06 | d9711f15 | 158792 | outages | 127 | 127 | 10 | 3 s | held |
| 2027-01-06 | d9711f15 | 158792 | power-cuts | 109 | 109 | 56 | 2 s | held |
| 2027-01-06 | d9711f15 | 158792 | most-disks-old-of-12 | 80 | 80 | 24 | 2 s | held |
| 2027-01-06 | d9711f15 | 158792 | dying-disks | 148 | 148 | 19 | 2 s | held |
| 2027-01-06 | d9711f15 | 158792 | crashes-in-recovery | 138 | 138 | 49 | 2 s | held |
| 2027-01-06 | d9711f15 | 158792 | gone-for-good | 41 | 44 | 7 | 1 s | held |
| 2027-01-06 | d9711f15 | 158792 | latecomers | 35 | 46 | 13 | 1 s | held |
| 2027-01-06 | d9711f15 | 158792 | tight-budget | 80 | 106 | 1 | 1 s | held |
| 2027-01-06 | d9711f15 | 158792 | full-disks | 138 | 147 | 41 | 2 s | held |
| 2027-01-06 | d9711f15 | 158792 | quota-race | 60 | 60 | 8 | 4 s | held |
| 2027-01-06 | d9711f15 | 158792 | twins-from-the-start | 120 | 120 | 10 | 2 s | held |
| 2027-01-06 | d9711f15 | 158792 | large-models | 26 | 26 | 18 | 2 s | held |
| 2027-01-06 | d9711f15 | 158792 | awkward-final | 15 | 18 | 24 | 1 s | held |
| 2027-01-06 | d9711f15 | 158792 | close-in-an-outage | 22 | 28 | 7 | 2 s | held |
| 2027-01-06 | d9711f15 | 158792 | twins | 144 | 144 | 10 | 2 s | held |
| 2027-01-06 | d9711f15 | 158792 | dropouts | 82 | 129 | 18 | 1 s | held |
| 2027-01-06 | d9711f15 | 158792 | burst | 288 | 288 | 25 | 2 s | held |
| 2027-01-06 | d9711f15 | 158792 | twins-that-fall-silent | 184 | 184 | 4 | 2 s | held |
| 2027-01-06 | d9711f15 | 158792 | long-absence | 209 | 209 | 2 | 4 s | held |
| 2027-01-06 | d9711f15 | 158792 | low-threshold | 4 | 8 | 1 | 0 s | held |
| 2027-01-06 | d9711f15 | 158792 | new-key | 20 | 20 | 1 | 2 s | held |
| 2027-01-06 | d9711f15 | 158792 | final | 47 | 66 | 35 | 3 s | held |
| 2027-01-06 | d9711f15 | 158792 | newcomer-never-comes | 26 | 26 | 9 | 1 s | held |
| 2027-01-06 | d9711f15 | 158792 | backlog | 2060 | 2060 | 15 | 3 s | held |
| 2027-01-06 | d9711f15 | 158792 | replace-of-4 | 50 | 50 | 15 | 2 s | held |
| 2027-01-06 | d9711f15 | 158792 | replace-of-12 | 29 | 29 | 28 | 1 s | held |
| 2027-01-06 | d9711f15 | 158792 | motions | 38 | 37 | 20 | 2 s | held |
| 2027-01-06 | d9711f15 | 158792 | two-sets-under-one-key | 34 | 34 | 2 | 0 s | held |
| 2027-01-06 | d9711f15 | 158792 | resharing-of-7 | 91 | 91 | 77 | 4 s | held |
| 2027-01-06 | d9711f15 | 158792 | resharing-of-4 | 155 | 155 | 49 | 4 s | held |
| 2027-01-06 | d9711f15 | 158792 | lying-hospitals | 33 | 64 | 4 | 1 s | held |
| 2027-01-06 | d9711f15 | 158792 | swapped-records | 39 | 54 | 12 | 1 s | held |
| 2027-01-06 | d9711f15 | 158792 | time-and-number | 24 | 24 | 14 | 3 s | held |
| 2027-01-06 | d9711f15 | 158792 | lying-member | 58 | 58 | 1 | 2 s | held |
| 2027-01-06 | d9711f15 | 158792 | lying-members-of-7 | 58 | 58 | 2 | 3 s | held |
| 2027-01-06 | d9711f15 | 158792 | images | 41 | 41 | 9 | 1 s | held |
| 2027-01-06 | d9711f15 | 158792 | hostile-models | 52 | 52 | 8 | 1 s | held |
| 2027-01-06 | d9711f15 | 158792 | revoked-under-noise | 74 | 74 | 17 | 1 s | held |
| 2027-01-06 | d9711f15 | 158792 | handover-at-the-close | 46 | 80 | 8 | 2 s | held |
| 2027-01-06 | d9711f15 | 158792 | two-handovers | 80 | 101 | 51 | 3 s | held |
| 2027-01-06 | d9711f15 | 158792 | a-day-behind | 11 | 11 | 2 | 1 s | held |
| 2027-01-06 | d9711f15 | 158792 | revoked-before-a-final | 48 | 60 | 20 | 1 s | held |
| 2027-01-06 | d9711f15 | 158792 | same-records | 54 | 76 | 3 | 1 s | held |
| 2027-01-06 | d9711f15 | 158792 | lies-in-consensus-of-7 | 35 | 35 | 19 | 2 s | held |
| 2027-01-06 | d9711f15 | 158792 | training-budgets | 1 | 1 | 59 | 0 s | held |
| 2027-01-06 | d9711f15 | 158792 | slow-at-the-close | 23 | 23 | 4 | 2 s | held |
| 2027-01-06 | d9711f15 | 158792 | forged-proofs | 32 | 56 | 14 | 1 s | held |
| 2027-01-06 | d9711f15 | 158792 | lies-in-consensus | 92 | 92 | 10 | 4 s | held |
| 2027-01-06 | d9711f15 | 158792 | midnight | 115 | 115 | 7 | 2 s | held |
| 2027-01-06 | d9711f15 | 158792 | several-targets | 34 | 51 | 29 | 2 s | held |
| 2027-01-06 | d9711f15 | 158792 | a-fork | 9 | 9 | 20 | 1 s | held |
| 2027-01-06 | d9711f15 | 158792 | prying | 15 | 21 | 4 | 0 s | held |
| 2027-01-06 | d9711f15 | 158792 | flood | 21 | 21 | 9 | 1 s | held |
| 2027-01-06 | d9711f15 | 158792 | stepped-clock | 35 | 35 | 1 | 1 s | held |
| 2027-01-06 | d9711f15 | 158792 | damaged-disks | 41 | 41 | 9 | 1 s | held |
| 2027-01-06 | d9711f15 | 158792 | training-with-dropouts | 22 | 35 | 51 | 2 s | held |
| 2027-01-06 | d9711f15 | 158792 | uneven-subgroups | 53 | 88 | 49 | 2 s | held |
| 2027-01-06 | d9711f15 | 158792 | wrong-clocks | 94 | 102 | 50 | 2 s | held |
| 2027-01-06 | d9711f15 | 158792 | wrong-clocks-of-7 | 65 | 73 | 36 | 3 s | held |
| 2027-01-06 | d9711f15 | 158792 | wrong-clocks-years-on | 96 | 104 | 49 | 3 s | held |
| 2027-01-06 | d9711f15 | 158792 | own-results | 9 | 12 | 2 | 0 s | held |
| 2027-01-06 | d9711f15 | 158792 | approvals | 18 | 18 | 7 | 2 s | held |
| 2027-01-06 | d9711f15 | 158792 | self-test | 47 | 73 | 3 | 1 s | held |
| 2027-01-06 | d9711f15 | 158792 | aimed-noise | 70 | 70 | 33 | 0 s | held |
| 2027-01-06 | d9711f15 | 158792 | training-through-changes | 11 | 11 | 21 | 0 s | held |
| 2027-01-06 | d9711f15 | 158792 | false-deals | 32 | 32 | 25 | 3 s | held |
| 2027-01-06 | d9711f15 | 158792 | rotten-ledger | 101 | 101 | 28 | 3 s | held |
| 2027-01-06 | d9711f15 | 158792 | reformed-forger | 152 | 205 | 1 | 5 s | held |
| 2027-01-06 | d9711f15 | 158792 | all-at-once | 44 | 59 | 22 | 4 s | held |

### The last check of pass 4

**At commit AP the judge stopped with an error in 67 of 85 runs, and the other 18 held. The rule that caused it was undone, and the 48 runs here that ended after that held.**
Nothing in the check was changed. They ran twelve at a time on 24 cores, on a shared machine whose load passed 600.

| runs | commit | what |
| --- | --- | --- |
| 85 | AP | every scenario, with the fresh seed 158792 |
| 36 | AQ | the scenarios nearest to the changes since AP, with the fresh seed 530856. All 77 of their doctored histories were caught |
| 12 | AR | scenarios in which the judge had stopped, with seed 158792 again |

Commit AP is 6c5763e7, "Give figures of a class with under 20 records as before, hold the tests of clusters to the figures that they name, and record a sample in bands (W480, W481)".
Commit AQ is d9711f15, "Try a new list of teams again until its set is enrolled (P280)".
Commit AR is 7b54a07d, "Post a list of teams that is put back after a failed try (P280)".
The section above has a separate run of all 85 at commit AQ, with seed 158792. Another such run was stopped within two minutes, since it took too much memory beside that of the 36.
The longest stall was 8 s, where 30 are allowed. These runs clear no open bug.

**The failure.** A rule for [W480](bugs/W480-a-feature-in-two-clusters.md) left out an exact AUROC in crowded bins, and took the score's rank. The judge of D15 requires that figure, and stopped where it was missing.
That ended the first run after 14 scenarios. The other 71 then ran with the same seed, under a wrapper that let the rest go on after such an error.
The 67 histories were also judged by a trial copy of the judge, which excused a missing AUROC only where that rule called for it. It found no other breach. That copy was not kept, and those runs do not count as held.

| date | commit | seed | scenario | saved | scores | faults | longest stall | result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2027-01-06 | AP | 158792 | quiet-ledger | 6 | 6 | 31 | 2 s | held |
| 2027-01-06 | AP | 158792 | bad-links | 112 | 112 | 4 | 2 s | the judge stopped; see [W480](bugs/W480-a-feature-in-two-clusters.md) |
| 2027-01-06 | AP | 158792 | calm | 39 | 39 | 0 | 1 s | the judge stopped; see [W480](bugs/W480-a-feature-in-two-clusters.md) |
| 2027-01-06 | AP | 158792 | churn-of-12 | 71 | 71 | 54 | 3 s | the judge stopped; see [W480](bugs/W480-a-feature-in-two-clusters.md) |
| 2027-01-06 | AP | 158792 | churn-of-4 | 125 | 125 | 49 | 2 s | the judge stopped; see [W480](bugs/W480-a-feature-in-two-clusters.md) |
| 2027-01-06 | AP | 158792 | long-partition | 16 | 16 | 5 | 1 s | the judge stopped; see [W480](bugs/W480-a-feature-in-two-clusters.md) |
| 2027-01-06 | AP | 158792 | lost-disks-of-12 | 33 | 33 | 24 | 2 s | the judge stopped; see [W480](bugs/W480-a-feature-in-two-clusters.md) |
| 2027-01-06 | AP | 158792 | lost-disks | 81 | 81 | 23 | 2 s | the judge stopped; see [W480](bugs/W480-a-feature-in-two-clusters.md) |
| 2027-01-06 | AP | 158792 | mayhem-of-4 | 126 | 126 | 136 | 2 s | the judge stopped; see [W480](bugs/W480-a-feature-in-two-clusters.md) |
| 2027-01-06 | AP | 158792 | mayhem-of-7 | 81 | 81 | 153 | 2 s | the judge stopped; see [W480](bugs/W480-a-feature-in-two-clusters.md) |
| 2027-01-06 | AP | 158792 | most-disks-lost | 45 | 45 | 14 | 2 s | the judge stopped; see [W480](bugs/W480-a-feature-in-two-clusters.md) |
| 2027-01-06 | AP | 158792 | outages | 130 | 130 | 10 | 3 s | the judge stopped; see [W480](bugs/W480-a-feature-in-two-clusters.md) |
| 2027-01-06 | AP | 158792 | sick-hospitals | 91 | 92 | 10 | 1 s | the judge stopped; see [W480](bugs/W480-a-feature-in-two-clusters.md) |
| 2027-01-06 | AP | 158792 | sick-sandboxes | 90 | 90 | 9 | 1 s | the judge stopped; see [W480](bugs/W480-a-feature-in-two-clusters.md) |
| 2027-01-06 | AP | 158792 | most-disks-old | 45 | 45 | 8 | 2 s | the judge stopped; see [W480](bugs/W480-a-feature-in-two-clusters.md) |
| 2027-01-06 | AP | 158792 | power-cuts | 110 | 110 | 56 | 2 s | the judge stopped; see [W480](bugs/W480-a-feature-in-two-clusters.md) |
| 2027-01-06 | AP | 158792 | dying-disks | 146 | 146 | 19 | 2 s | the judge stopped; see [W480](bugs/W480-a-feature-in-two-clusters.md) |
| 2027-01-06 | AP | 158792 | crashes-in-recovery | 143 | 143 | 49 | 3 s | the judge stopped; see [W480](bugs/W480-a-feature-in-two-clusters.md) |
| 2027-01-06 | AP | 158792 | most-disks-very-old | 83 | 83 | 8 | 2 s | the judge stopped; see [W480](bugs/W480-a-feature-in-two-clusters.md) |
| 2027-01-06 | AP | 158792 | survivor-hiccups | 88 | 88 | 9 | 2 s | the judge stopped; see [W480](bugs/W480-a-feature-in-two-clusters.md) |
| 2027-01-06 | AP | 158792 | most-disks-old-of-12 | 80 | 80 | 24 | 1 s | the judge stopped; see [W480](bugs/W480-a-feature-in-two-clusters.md) |
| 2027-01-06 | AP | 158792 | twins-from-the-start | 122 | 122 | 10 | 2 s | the judge stopped; see [W480](bugs/W480-a-feature-in-two-clusters.md) |
| 2027-01-06 | AP | 158792 | full-disks | 135 | 144 | 41 | 8 s | the judge stopped; see [W480](bugs/W480-a-feature-in-two-clusters.md) |
| 2027-01-06 | AP | 158792 | twins | 138 | 138 | 10 | 3 s | the judge stopped; see [W480](bugs/W480-a-feature-in-two-clusters.md) |
| 2027-01-06 | AP | 158792 | twins-that-fall-silent | 181 | 181 | 4 | 2 s | held |
| 2027-01-06 | AP | 158792 | long-absence | 177 | 177 | 2 | 3 s | held |
| 2027-01-06 | AP | 158792 | latecomers | 35 | 47 | 13 | 1 s | the judge stopped; see [W480](bugs/W480-a-feature-in-two-clusters.md) |
| 2027-01-06 | AP | 158792 | gone-for-good | 42 | 45 | 7 | 1 s | the judge stopped; see [W480](bugs/W480-a-feature-in-two-clusters.md) |
| 2027-01-06 | AP | 158792 | quota-race | 60 | 60 | 3 | 1 s | the judge stopped; see [W480](bugs/W480-a-feature-in-two-clusters.md) |
| 2027-01-06 | AP | 158792 | large-models | 26 | 26 | 18 | 2 s | the judge stopped; see [W480](bugs/W480-a-feature-in-two-clusters.md) |
| 2027-01-06 | AP | 158792 | tight-budget | 80 | 106 | 1 | 1 s | held |
| 2027-01-06 | AP | 158792 | dropouts | 80 | 124 | 18 | 1 s | the judge stopped; see [W480](bugs/W480-a-feature-in-two-clusters.md) |
| 2027-01-06 | AP | 158792 | backlog | 2060 | 2060 | 15 | 2 s | held |
| 2027-01-06 | AP | 158792 | burst | 288 | 288 | 26 | 3 s | the judge stopped; see [W480](bugs/W480-a-feature-in-two-clusters.md) |
| 2027-01-06 | AP | 158792 | low-threshold | 4 | 8 | 1 | 0 s | the judge stopped; see [W480](bugs/W480-a-feature-in-two-clusters.md) |
| 2027-01-06 | AP | 158792 | new-key | 20 | 20 | 1 | 1 s | the judge stopped; see [W480](bugs/W480-a-feature-in-two-clusters.md) |
| 2027-01-06 | AP | 158792 | awkward-final | 15 | 18 | 24 | 0 s | held |
| 2027-01-06 | AP | 158792 | close-in-an-outage | 19 | 25 | 7 | 2 s | the judge stopped; see [W480](bugs/W480-a-feature-in-two-clusters.md) |
| 2027-01-06 | AP | 158792 | replace-of-4 | 45 | 45 | 15 | 2 s | the judge stopped; see [W480](bugs/W480-a-feature-in-two-clusters.md) |
| 2027-01-06 | AP | 158792 | newcomer-never-comes | 24 | 24 | 9 | 1 s | the judge stopped; see [W480](bugs/W480-a-feature-in-two-clusters.md) |
| 2027-01-06 | AP | 158792 | final | 53 | 68 | 49 | 2 s | the judge stopped; see [W480](bugs/W480-a-feature-in-two-clusters.md) |
| 2027-01-06 | AP | 158792 | replace-of-12 | 28 | 28 | 28 | 2 s | the judge stopped; see [W480](bugs/W480-a-feature-in-two-clusters.md) |
| 2027-01-06 | AP | 158792 | motions | 36 | 35 | 20 | 1 s | the judge stopped; see [W480](bugs/W480-a-feature-in-two-clusters.md) |
| 2027-01-06 | AP | 158792 | resharing-of-4 | 156 | 156 | 52 | 4 s | the judge stopped; see [W480](bugs/W480-a-feature-in-two-clusters.md) |
| 2027-01-06 | AP | 158792 | resharing-of-7 | 99 | 99 | 96 | 4 s | the judge stopped; see [W480](bugs/W480-a-feature-in-two-clusters.md) |
| 2027-01-06 | AP | 158792 | lying-hospitals | 33 | 64 | 4 | 0 s | the judge stopped; see [W480](bugs/W480-a-feature-in-two-clusters.md) |
| 2027-01-06 | AP | 158792 | lying-member | 60 | 60 | 1 | 1 s | the judge stopped; see [W480](bugs/W480-a-feature-in-two-clusters.md) |
| 2027-01-06 | AP | 158792 | handover-at-the-close | 50 | 83 | 8 | 1 s | the judge stopped; see [W480](bugs/W480-a-feature-in-two-clusters.md) |
| 2027-01-06 | AP | 158792 | lying-members-of-7 | 60 | 60 | 2 | 1 s | the judge stopped; see [W480](bugs/W480-a-feature-in-two-clusters.md) |
| 2027-01-06 | AP | 158792 | two-sets-under-one-key | 35 | 35 | 3 | 0 s | the judge stopped; see [W480](bugs/W480-a-feature-in-two-clusters.md) |
| 2027-01-06 | AP | 158792 | swapped-records | 37 | 52 | 12 | 0 s | the judge stopped; see [W480](bugs/W480-a-feature-in-two-clusters.md) |
| 2027-01-06 | AP | 158792 | two-handovers | 80 | 100 | 52 | 3 s | the judge stopped; see [W480](bugs/W480-a-feature-in-two-clusters.md) |
| 2027-01-06 | AP | 158792 | revoked-under-noise | 74 | 74 | 17 | 0 s | held |
| 2027-01-06 | AP | 158792 | images | 40 | 40 | 9 | 1 s | the judge stopped; see [W480](bugs/W480-a-feature-in-two-clusters.md) |
| 2027-01-06 | AP | 158792 | hostile-models | 51 | 51 | 8 | 1 s | the judge stopped; see [W480](bugs/W480-a-feature-in-two-clusters.md) |
| 2027-01-06 | AP | 158792 | time-and-number | 24 | 24 | 16 | 2 s | held |
| 2027-01-06 | AP | 158792 | a-day-behind | 11 | 11 | 2 | 1 s | held |
| 2027-01-06 | AP | 158792 | revoked-before-a-final | 48 | 59 | 22 | 0 s | held |
| 2027-01-06 | AP | 158792 | same-records | 54 | 76 | 3 | 0 s | held |
| 2027-01-06 | AP | 158792 | forged-proofs | 31 | 52 | 15 | 3 s | the judge stopped; see [W480](bugs/W480-a-feature-in-two-clusters.md) |
| 2027-01-06 | AP | 158792 | lies-in-consensus-of-7 | 35 | 35 | 19 | 2 s | the judge stopped; see [W480](bugs/W480-a-feature-in-two-clusters.md) |
| 2027-01-06 | AP | 158792 | slow-at-the-close | 24 | 24 | 4 | 2 s | the judge stopped; see [W480](bugs/W480-a-feature-in-two-clusters.md) |
| 2027-01-06 | AP | 158792 | lies-in-consensus | 91 | 91 | 10 | 3 s | the judge stopped; see [W480](bugs/W480-a-feature-in-two-clusters.md) |
| 2027-01-06 | AP | 158792 | several-targets | 33 | 50 | 29 | 2 s | held |
| 2027-01-06 | AP | 158792 | midnight | 117 | 117 | 7 | 2 s | the judge stopped; see [W480](bugs/W480-a-feature-in-two-clusters.md) |
| 2027-01-06 | AP | 158792 | stepped-clock | 31 | 31 | 1 | 1 s | held |
| 2027-01-06 | AP | 158792 | training-budgets | 1 | 1 | 59 | 0 s | held |
| 2027-01-06 | AP | 158792 | wrong-clocks | 96 | 104 | 51 | 2 s | the judge stopped; see [W480](bugs/W480-a-feature-in-two-clusters.md) |
| 2027-01-06 | AP | 158792 | training-with-dropouts | 22 | 38 | 51 | 3 s | held |
| 2027-01-06 | AP | 158792 | wrong-clocks-of-7 | 65 | 73 | 36 | 2 s | the judge stopped; see [W480](bugs/W480-a-feature-in-two-clusters.md) |
| 2027-01-06 | AP | 158792 | a-fork | 9 | 9 | 20 | 1 s | held |
| 2027-01-06 | AP | 158792 | prying | 14 | 20 | 4 | 0 s | the judge stopped; see [W480](bugs/W480-a-feature-in-two-clusters.md) |
| 2027-01-06 | AP | 158792 | wrong-clocks-years-on | 96 | 104 | 50 | 3 s | the judge stopped; see [W480](bugs/W480-a-feature-in-two-clusters.md) |
| 2027-01-06 | AP | 158792 | uneven-subgroups | 50 | 83 | 49 | 2 s | the judge stopped; see [W480](bugs/W480-a-feature-in-two-clusters.md) |
| 2027-01-06 | AP | 158792 | flood | 21 | 21 | 9 | 2 s | the judge stopped; see [W480](bugs/W480-a-feature-in-two-clusters.md) |
| 2027-01-06 | AP | 158792 | damaged-disks | 42 | 42 | 9 | 1 s | the judge stopped; see [W480](bugs/W480-a-feature-in-two-clusters.md) |
| 2027-01-06 | AP | 158792 | approvals | 18 | 18 | 7 | 0 s | the judge stopped; see [W480](bugs/W480-a-feature-in-two-clusters.md) |
| 2027-01-06 | AP | 158792 | own-results | 9 | 12 | 2 | 0 s | the judge stopped; see [W480](bugs/W480-a-feature-in-two-clusters.md) |
| 2027-01-06 | AP | 158792 | self-test | 47 | 72 | 3 | 2 s | the judge stopped; see [W480](bugs/W480-a-feature-in-two-clusters.md) |
| 2027-01-06 | AP | 158792 | aimed-noise | 70 | 70 | 33 | 0 s | held |
| 2027-01-06 | AP | 158792 | training-through-changes | 13 | 13 | 21 | 0 s | held |
| 2027-01-06 | AP | 158792 | rotten-ledger | 92 | 92 | 28 | 3 s | the judge stopped; see [W480](bugs/W480-a-feature-in-two-clusters.md) |
| 2027-01-06 | AP | 158792 | false-deals | 42 | 42 | 25 | 5 s | the judge stopped; see [W480](bugs/W480-a-feature-in-two-clusters.md) |
| 2027-01-06 | AP | 158792 | reformed-forger | 150 | 208 | 1 | 4 s | the judge stopped; see [W480](bugs/W480-a-feature-in-two-clusters.md) |
| 2027-01-06 | AP | 158792 | all-at-once | 44 | 55 | 22 | 6 s | the judge stopped; see [W480](bugs/W480-a-feature-in-two-clusters.md) |
| 2027-01-06 | AQ | 530856 | calm | 39 | 39 | 0 | 3 s | held |
| 2027-01-06 | AQ | 530856 | self-test | 39 | 61 | 3 | 1 s | held |
| 2027-01-06 | AQ | 530856 | approvals | 18 | 18 | 10 | 3 s | held |
| 2027-01-06 | AQ | 530856 | latecomers | 34 | 45 | 13 | 1 s | held |
| 2027-01-06 | AQ | 530856 | lying-member | 48 | 48 | 1 | 3 s | held |
| 2027-01-06 | AQ | 530856 | revoked-before-a-final | 48 | 54 | 12 | 1 s | held |
| 2027-01-06 | AQ | 530856 | lost-disks | 76 | 76 | 23 | 4 s | held |
| 2027-01-06 | AQ | 530856 | final | 55 | 72 | 28 | 2 s | held |
| 2027-01-06 | AQ | 530856 | dropouts | 60 | 75 | 18 | 1 s | held |
| 2027-01-06 | AQ | 530856 | damaged-disks | 40 | 40 | 9 | 4 s | held |
| 2027-01-06 | AQ | 530856 | several-targets | 31 | 49 | 21 | 5 s | held |
| 2027-01-06 | AQ | 530856 | uneven-subgroups | 51 | 90 | 34 | 2 s | held |
| 2027-01-06 | AQ | 530856 | time-and-number | 24 | 24 | 17 | 3 s | held |
| 2027-01-06 | AQ | 530856 | sick-hospitals | 91 | 92 | 10 | 1 s | held |
| 2027-01-06 | AQ | 530856 | swapped-records | 40 | 54 | 12 | 1 s | held |
| 2027-01-06 | AQ | 530856 | mayhem-of-4 | 106 | 106 | 131 | 3 s | held |
| 2027-01-06 | AQ | 530856 | aimed-noise | 70 | 70 | 29 | 0 s | held |
| 2027-01-06 | AQ | 530856 | same-records | 54 | 76 | 3 | 1 s | held |
| 2027-01-06 | AQ | 530856 | revoked-under-noise | 74 | 74 | 10 | 1 s | held |
| 2027-01-06 | AQ | 530856 | a-fork | 9 | 9 | 20 | 1 s | held |
| 2027-01-06 | AQ | 530856 | churn-of-4 | 106 | 106 | 46 | 3 s | held |
| 2027-01-06 | AQ | 530856 | own-results | 9 | 12 | 2 | 1 s | held |
| 2027-01-06 | AQ | 530856 | most-disks-old | 39 | 39 | 8 | 2 s | held |
| 2027-01-06 | AQ | 530856 | quota-race | 60 | 60 | 3 | 1 s | held |
| 2027-01-06 | AQ | 530856 | tight-budget | 80 | 110 | 1 | 0 s | held |
| 2027-01-06 | AQ | 530856 | hostile-models | 47 | 47 | 2 | 1 s | held |
| 2027-01-06 | AQ | 530856 | new-key | 20 | 20 | 1 | 1 s | held |
| 2027-01-06 | AQ | 530856 | low-threshold | 4 | 8 | 1 | 0 s | held |
| 2027-01-06 | AQ | 530856 | prying | 14 | 21 | 4 | 1 s | held |
| 2027-01-06 | AQ | 530856 | most-disks-lost | 44 | 44 | 14 | 2 s | held |
| 2027-01-06 | AQ | 530856 | two-sets-under-one-key | 33 | 33 | 2 | 0 s | held |
| 2027-01-06 | AQ | 530856 | sick-sandboxes | 90 | 90 | 9 | 6 s | held |
| 2027-01-06 | AQ | 530856 | images | 40 | 40 | 10 | 1 s | held |
| 2027-01-06 | AQ | 530856 | gone-for-good | 44 | 58 | 12 | 1 s | held |
| 2027-01-06 | AQ | 530856 | replace-of-4 | 44 | 44 | 14 | 2 s | held |
| 2027-01-06 | AQ | 530856 | training-budgets | 1 | 1 | 68 | 0 s | held |
| 2027-01-06 | AQ | 158792 | the first twelve |  |  |  |  | stopped by hand for want of memory, before any had ended |
| 2027-01-06 | AR | 158792 | sick-sandboxes | 90 | 90 | 9 | 1 s | held |
| 2027-01-06 | AR | 158792 | calm | 39 | 39 | 0 | 2 s | held |
| 2027-01-06 | AR | 158792 | self-test | 43 | 66 | 3 | 1 s | held |
| 2027-01-06 | AR | 158792 | most-disks-lost | 45 | 45 | 14 | 2 s | held |
| 2027-01-06 | AR | 158792 | approvals | 18 | 18 | 7 | 1 s | held |
| 2027-01-06 | AR | 158792 | sick-hospitals | 91 | 92 | 10 | 1 s | held |
| 2027-01-06 | AR | 158792 | lost-disks | 81 | 81 | 23 | 2 s | held |
| 2027-01-06 | AR | 158792 | lost-disks-of-12 | 34 | 34 | 24 | 2 s | held |
| 2027-01-06 | AR | 158792 | churn-of-4 | 126 | 126 | 49 | 2 s | held |
| 2027-01-06 | AR | 158792 | mayhem-of-4 | 128 | 128 | 136 | 2 s | held |
| 2027-01-06 | AR | 158792 | churn-of-12 | 71 | 71 | 54 | 2 s | held |
| 2027-01-06 | AR | 158792 | bad-links | 112 | 112 | 4 | 3 s | held |
