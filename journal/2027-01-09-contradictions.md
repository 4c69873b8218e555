# The contradictions among the promises

A reading of version 2 found 64 places where a promise, the brief and the pages disagreed. Each was held against today's pages and bug files, and only a few against the code. Only 8 was run at first, and then 2, 12, 14, 22, 27, 36, 37, 42, 44 and 58.

There were three choices for each: mend the page, list a bug, or add an exception to the promise. The last was never taken, since a weaker promise fixes nothing.
A page was mended only where it was out of date, or promised more than another page. "Untested" means a row in [the faults that have no marked test](2027-01-09-not-yet-reproduced.md).

| Q | about | how it was settled |
| --- | --- | --- |
| 1 | results outside the hospital | open: [P9](bugs/P9-recognised-hospital.md), [K11](bugs/K11-scores-give-outcomes-away.md). Exact counts need the hospital's own setting |
| 2 | proof of each step | open: [Q2](bugs/Q2-an-update-is-not-proved.md), [Q44](bugs/Q44-a-sample-misses-a-few-lies.md), [Q47](bugs/Q47-a-wide-network-gets-a-thin-sample.md), [W20](bugs/W20-lies-about-noise-in-step.md) |
| 3 | scores while t members are up | waiting for a safe cohort is required too, and wins. The rest is open: [S3](bugs/S3-one-hospital-sets-the-pace.md), [S5](bugs/S5-failing-model.md), [K16](bugs/K16-the-search-misses-a-safe-sum.md), [K24](bugs/K24-made-up-teams-fill-the-disks.md) |
| 4 | never lost | open: [K3](bugs/K3-a-signed-recovery-gives-blocks-up.md) |
| 5 | an old disk | a witness now finds a snapshot. Open where it goes back too: [P80](bugs/P80-snapshots.md) |
| 6 | lost only by signature | the README's limits mended. Open: [P80](bugs/P80-snapshots.md) |
| 7 | catching up | no fault: a member votes with the state and every recent blob that exists, and gives no answer from an older one that it lacks |
| 8 | a hospital's lost folder | fixed: [K14](bugs/K14-a-recovery-that-lost-nothing.md), [F431](bugs/F431-no-hospital-said-that-it-had-retired.md), and its guide mended. Open, and now with a test: [Q8](bugs/Q8-a-lost-folder-ends-the-audit.md) |
| 9 | exactly the sum | no fault: withdrawals are inside the reports that are summed, and each score states their bound |
| 10 | a score never changes | no fault: a second score is another tally, and the first stays readable |
| 11 | twenty a day | no fault against the brief, which sets a most. Second scores and finalists are no submissions, and a pair is one |
| 12 | correctness for each record | open: [Q12](bugs/Q12-correctness-by-groups.md) |
| 13 | every step on the ledger | no fault: each step is ordered, by its hash, and the seal fixes the score |
| 14 | fewer than t decrypt nothing | growth that lets f decrypt is refused: [P480](bugs/P480-an-outgrown-key.md). The rest is open: [Q14](bugs/Q14-founders-can-still-decrypt.md) |
| 15 | a thousand nodes | open, untested: K25. Memory: [R101](bugs/R101-a-long-queue-outside-the-budget.md) |
| 16 | a hospital's backup | the architecture mended. Open: [F140](bugs/F140-a-withdrawal-before-its-memo.md), [Q8](bugs/Q8-a-lost-folder-ends-the-audit.md) |
| 17 | a member's backup | no fault: the threat model assumes that one disk survives, and a backup is for when none does |
| 18 | one backup | fixed: it holds the archive's evidence |
| 19 | rebuilding in 60 s | open: [K18](bugs/K18-a-slow-return-from-a-lost-disk.md) |
| 20 | a budget spent twice | [F360](bugs/F360-nothing-lost-against-a-witness.md) and [F433](bugs/F433-a-plan-that-knows-of-a-loss-retires-nothing.md) narrowed it. Open: [K3](bugs/K3-a-signed-recovery-gives-blocks-up.md), [P80](bugs/P80-snapshots.md) |
| 21 | when a departed member stops | the changelog now names the ten minutes |
| 22 | a removal and gaps | open: [Q22](bugs/Q22-a-removal-with-gaps.md). It takes the operator's setting, for data that nobody holds |
| 23 | overruling a change | the guide now says "not yet ready" |
| 24 | upgrading under load | from version 2 on, scoring goes on |
| 25 | who enrols | the privacy officer's page mended: a node only repeats an enrolment, for the same records |
| 26 | one party stops the scores | the overview and the README now say that one absence holds under ten hospitals; see 3 |
| 27 | nothing pending after 60 s | open: [S5](bugs/S5-failing-model.md), [F494](bugs/F494-a-long-queue-outlasts-the-minute.md) |
| 28 | saved means scored | the team's guide mended. Promise 103 is the rule for a set-aside. Open: [K3](bugs/K3-a-signed-recovery-gives-blocks-up.md) |
| 29 | scored again | the pages now name the budget. Open: [S4](bugs/S4-second-scores.md) |
| 30 | never waits for the budget | no fault: that wait is for hospitals that claimed an overrun. Where it does not end, it is [S5](bugs/S5-failing-model.md) |
| 31 | one hospital and a final | such a finalist is now dropped ([S10](bugs/S10-waits-for-ever.md)), and the threat model mended. Delay is open: [S3](bugs/S3-one-hospital-sets-the-pace.md) |
| 32 | teams in a final | 10,000 everywhere |
| 33 | a member's memory | open: [R101](bugs/R101-a-long-queue-outside-the-budget.md), [K24](bugs/K24-made-up-teams-fill-the-disks.md) |
| 34 | junk on disks | open: [R163](bugs/R163-refused-entries-on-the-disk.md) |
| 35 | light scores beside large ones | open, and not reproduced: nothing has measured it since those two runs. `make test-large` holds it to one second, and needs an idle machine |
| 36 | a narrow line | the floors are open: [Q36](bugs/Q36-a-very-narrow-line.md). The promise does not say whether the 4/3 of coded fragments is part of a hospital's need, and that was not measured |
| 37 | going on after a break | open: [Q37](bugs/Q37-an-upload-starts-again.md) |
| 38 | what `--timeout` bounds | no fault: a command whose own work grows with the records counts each wait for the members, as its help says |
| 39 | wrong clocks | over f wrong clocks are outside the threat model. Open: [X31](bugs/X31-a-day-behind.md) |
| 40 | the same model counts once | no fault: a model is its file and its bins. The changelog names each release that converts otherwise |
| 41 | no read without a quorum | no fault: the API answers none, and a page says that it is not current |
| 42 | as the library predicts | open: [Q42](bugs/Q42-close-calls-change-class.md), [K6](bugs/K6-the-sandbox-runs-another-graph.md) |
| 43 | refused for rounding | no fault: members refuse none, and the team's own check can be overruled |
| 44 | only true counts | open: [Q44](bugs/Q44-a-sample-misses-a-few-lies.md) |
| 45 | lies go on record | fixed in part. Open: [K26](bugs/K26-a-late-false-report-goes-unrecorded.md) |
| 46 | under 0.3% misreported | fixed: [Q46](bugs/Q46-rare-classes-thin-the-sample.md) |
| 47 | a final is exact | open: [Q47](bugs/Q47-a-wide-network-gets-a-thin-sample.md) |
| 48 | everyone present is in the cohort | no fault: the largest and latecomers stay out by the rule against subtraction, and approval is the hospital's choice |
| 49 | the limit on a subgroup | the guide now explains both figures |
| 50 | the first trust file | growth to where f could forge is refused: [P480](bugs/P480-an-outgrown-key.md). A lying quorum of an earlier roster is outside the threat model |
| 51 | Python on macOS and Windows | the guide now says Linux |
| 52 | which images are proved | four pages mended: up to about 16,000 values, though over 8,192 is called large |
| 53 | nobody is told of a withdrawal | the delay that showed one is fixed: [P780](bugs/P780-a-withdrawal-makes-a-report-late.md). Open: [K10](bugs/K10-withdrawals-let-scores-be-subtracted.md) |
| 54 | randomness | no fault: encryption's is fresh. Noise repeats only for the same counts, as promise 84 requires |
| 55 | a withdrawn patient | the command needs no member now, and a correction cancels the record inside the report. Open: [F140](bugs/F140-a-withdrawal-before-its-memo.md) |
| 56 | little better than chance | open: [K11](bugs/K11-scores-give-outcomes-away.md) |
| 57 | where proved models run | the exception now says a confined process |
| 58 | signalling by failing | the architecture mended. Open: [Q58](bugs/Q58-an-overrun-is-public.md), shown only with a planted fault in the estimate of cost |
| 59 | no open port | the pages now say "to the outside" |
| 60 | all that a hospital sends | the table has those rows |
| 61 | no patient twice | open: [K9](bugs/K9-the-same-patient-twice.md) |
| 62 | a guard for each | each has one |
| 63 | known issues | the README now names promise 19 with 100 members |
| 64 | none is weakened | it stands: 352 to 355 went before version 2, and [promises](../docs/promises.md#promises-that-were-replaced) gives the reason |
