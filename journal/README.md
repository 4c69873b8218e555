# Journal

One entry for each design decision: the problem, the options with their numbers, the choice, and what we had wrong.
Each file's name begins with its date, and its figures are of the code as it then was. An entry that a later one has superseded says so at its top.
Start with the first three.

Each bug has a file in [bugs](bugs). After its status, a `**Found by:**` line says who or what found it, or "not recorded" where the record does not say.

| the job and its speed | |
| --- | --- |
| [main-job](2027-01-04-main-job.md) | the one job, and the one number, that we steer by |
| [where-the-time-goes](2027-01-10-where-the-time-goes.md) | the rush with the template's terms and slow disks: its phases, its tail and its limit |
| [baseline](2027-01-04-baseline.md) | the first commit that did that job, and its figures |
| [rush](2027-01-04-rush.md) | the deadline rush, from the baseline onward |
| [width](2027-01-04-width.md) | what broke with 988 hospitals and with 100 members, short receipts, and what 10,000 would need |
| [desk](2027-01-04-desk.md) | the tail on one machine: pushing votes, and two changes that gained nothing |
| [overload](2027-01-04-overload.md) | why more work than cores brought scoring to a stop, and what holds it steady |
| [capacity](2027-01-04-capacity.md) | credit for reports in place of a collapse, where a member's time goes, and why the window stays |
| [forty-a-second](2027-01-04-forty-a-second.md) | members on standby, gossip held back, blocks run while they are voted on, a slice that pinned every report, and what overload costs |
| [earlier-figures](2027-01-04-earlier-figures.md) | measurements of earlier code: the rush, churn, 100 members, growth, and a comparison with Drynx |

| cryptography | |
| --- | --- |
| [group-and-proof](2027-01-04-group-and-proof.md) | which proof a report carries, and how members check 470 a second |
| [arithmetic](2027-01-04-arithmetic.md) | fast field arithmetic on processors without AVX-512 IFMA |
| [inference-proof](2027-01-04-inference-proof.md) | proving that the counts are the model's results: gnark measured, folding chosen, and what trees cost |
| [spot-check](2027-01-04-spot-check.md) | proving inference on a sample: the old engine against the new, no proof at enrolment, and a prover that cheats |
| [spot-check-review](2027-01-04-spot-check-review.md) | attacks on the spot check and the coin, a second verifier from the text alone, and the three flaws that they found |
| [cheaper-proofs](2027-01-04-cheaper-proofs.md) | what proofs cost members and hospitals, with and without IFMA, and signs for each hospital's noise |
| [key-generation](2027-01-04-key-generation.md) | a key with no dealer, from a record that anyone can replay |
| [threshold](2027-01-04-threshold.md) | why it takes 9 of the 12 members to decrypt a sum |
| [opening](2027-01-04-opening.md) | combining shares, and finding the counts in them |

| the ledger and its members | |
| --- | --- |
| [vouching](2027-01-04-vouching.md) | how blobs are spread and certified beside the ledger |
| [blob-store](2027-01-04-blob-store.md) | how a member keeps blobs on disk |
| [state-tree](2027-01-04-state-tree.md) | the Merkle tree that proves every answer |
| [checkpoints](2027-01-04-checkpoints.md) | why members sign their own checkpoints, in place of a light client |
| [cohort-rule](2027-01-04-cohort-rule.md) | choosing cohorts so that no subtraction exposes a hospital |
| [absence](2027-01-04-absence.md) | less patience for a silent hospital, against the members' word that its links are gone |
| [recovery](2027-01-04-recovery.md) | coming back on an old or empty disk without voting twice |
| [slow-members](2027-01-04-slow-members.md) | staying live when members are slow |
| [syncs](2027-01-04-syncs.md) | which syncs safety needs, and why a block then waited for four |
| [membership](2027-01-04-membership.md) | changing the members while the first trust file stays good |
| [forks](2027-01-04-forks.md) | noticing that a quorum was restored from backups |
| [clocks](2027-01-04-clocks.md) | voting with the time that a quorum's clocks have reached |
| [member-parts](2027-01-04-member-parts.md) | the member's four parts, shares that are made again, and damage that the database hides |
| [crowds](2027-01-04-crowds.md) | made-up teams, many addresses, unread answers, and why receipts were late |
| [floods](2027-01-04-floods.md) | sharing a member's memory and time among parties that may be flooding |

| hospitals and teams | |
| --- | --- |
| [admission](2027-01-04-admission.md) | judging a model from its graph, so that everyone agrees |
| [sandbox](2027-01-04-sandbox.md) | running a stranger's model beside patients' records |
| [forests](2027-01-04-forests.md) | evaluating trees faster than ONNX Runtime, with the same bits |
| [integer-models](2027-01-04-integer-models.md) | turning an ONNX file into the same integers everywhere, and how many bits they need |
| [proved-scores](2027-01-04-proved-scores.md) | putting proofs of inference on the ledger and in receipts, without giving a model away |
| [proved-rush](2027-01-04-proved-rush.md) | the rush with every score proved: five checkers, a one-line leak, the 400 that waited, and near members |
| [proved-by-default](2027-01-04-proved-by-default.md) | the coin, strides for each tally, how far a figure could move, and time slots for proofs |
| [hospital](2027-01-04-hospital.md) | the hospital's order of work, its memory and its audit |
| [running-time](2027-01-04-running-time.md) | hiding how long a model takes, and why resting was not enough |
| [overruns](2027-01-04-overruns.md) | models that hog the hospitals, claims that nobody can check, and setting aside |
| [report-cost](2027-01-04-report-cost.md) | where a report's CPU time went, and how much came back |
| [client](2027-01-04-client.md) | a client that trusts no one member |
| [web](2027-01-04-web.md) | a live board that costs a member little, and the verifier in a browser |
| [metrics](2027-01-04-metrics.md) | 95% intervals from counts alone, and whether they cover |
| [subgroups](2027-01-04-subgroups.md) | subgroups that no few hospitals hold alone |
| [amendments](2027-01-04-amendments.md) | amending a challenge, a hospital's approval of teams, and its own results |
| [final](2027-01-04-final.md) | closing a quiet ledger on time, and one cohort for a blind final |
| [python](2027-01-04-python.md) | a Python package with no verifier of its own, and converters that were silently wrong |
| [operators](2027-01-04-operators.md) | profiles, health, `doctor`, systemd units and guides that are run |
| [noise](2027-01-04-noise.md) | scores that cannot be probed: where to toss the coin, how to size the budget, and two things that the tests found |
| [training](2027-01-04-training.md) | joint training as a chain of tallies, with differential privacy |
| [calibrated-training](2027-01-08-calibrated-training.md) | why trained risks were too sure: a clip that is blind to the label, restarts and a ridge, on 26 tables |
| [one-hospital-widens-the-noise](2027-01-10-one-hospital-widens-the-noise.md) | what intervals and ranks allow for, what that costs a study, and errors that a grid hides |

| the code | |
| --- | --- |
| [versions](2027-01-04-versions.md) | versions, a switch of the rules by a quorum, and the upgrades that this does not allow |
| [version-1](2027-01-08-version-1.md) | freezing version 1: its rules for replay, the formats that each tally names, and the switch |
| [a-small-verifier](2027-01-10-a-small-verifier.md) | provers apart from verifiers, one place that chooses a format, and what is left to review |
| [pins-in-place-of-copies](2027-01-10-pins-in-place-of-copies.md) | version 1 on today's converter and formulas, what holds its results, and the merges that were left |
| [areas-and-programs](2027-01-04-areas-and-programs.md) | a tree that shows the design, a program for each party, and the field's own words |

| how we know that it works | |
| --- | --- |
| [benchmark-inputs](2027-01-04-benchmark-inputs.md) | the benchmark's plan, records, models and counts in the clear |
| [benchmark-driver](2027-01-04-benchmark-driver.md) | what the benchmark counts, and whether it can fail |
| [playing-faults](2027-01-04-playing-faults.md) | cutting, slowing and corrupting real nodes without root |
| [history-checker](2027-01-04-history-checker.md) | an outsider's check of what clients saw against each promise |
| [history-check](2027-01-04-history-check.md) | that check after noise, samples and second scores: a lost coin that held tallies for ever, and which fault tests had eased |
| [pass-1](2027-01-05-pass-1.md) | the first pass over 90 known bugs: what was taken out, and what the fixes broke |
| [pass-2](2027-01-05-pass-2.md) | the second pass: the bugs that the first left open, two forks in its fixes, and wrong clocks |
| [pass-3](2027-01-05-pass-3.md) | the third pass: a real attempt at each bug that still had a fix to try |
| [pass-4](2027-01-05-pass-4.md) | the last pass: the largest workloads, new searches for wrong figures, and what is left open |
| [four-attacks](2027-01-06-four-attacks.md) | the rest of that pass: independent tests of the core, the clients, the operator's tools and the hospital, and of each fix |
| [cost](2027-01-05-cost.md) | what three passes of fixes cost, in alternating runs of the burst and the desk |
| [performance](2027-01-05-performance.md) | the rush, capacity, a thousand nodes and large models, as measured before version 1 |
| [outside-check](2027-01-05-outside-check.md) | the frozen list of promises held against real processes: every run, and the bug behind each breach |
| [outside-check, version 2](2027-01-08-outside-check.md) | recovery, enrolment, the step model and an upgrade held against real processes: what broke, and every run |
| [outside-coverage](2027-01-08-outside-coverage.md) | a second verifier that decrypts each report, scenarios for the new promises, and the whole runs after the last fixes |
| [outside-last-promises](2027-01-09-outside-last-promises.md) | checks for the last promises that a client can observe, a rush that fits one machine, and the last whole run |
| [load-and-faults](2027-01-05-load-and-faults.md) | the first pass's fixes under load and faults on a crowded machine, and three runs that drained too late |
| [new-user](2027-01-05-new-user.md) | eighteen real tables and over 300 submissions against their libraries' own figures, and what was wrong or refused |
| [attack-as-a-team](2027-01-05-attack-as-a-team.md) | reading patients and hospitals after the first pass: a forest's timing, the size of a batch, and what gave nothing |
| [floods-again](2027-01-05-floods-again.md) | a third attack on the list of bounds, and what holds a member's memory under honest load |
| [restores](2027-01-05-restores.md) | recording on the ledger that it may have forked, in the place of what members told each other |
| [explicit-recovery](2027-01-08-explicit-recovery.md) | joining by a nonce, stopping when too many disks are lost, and generations that operators sign |
| [rules-again](2027-01-05-rules-again.md) | a second reading of the ledger's rules, and the fresh seeds that they were run on |
| [end-to-end-tests](2027-01-04-end-to-end-tests.md) | tests on real processes, and whether they can fail |
| [ledger-review](2027-01-04-ledger-review.md) | a second reading of the ledger's rules, and the bugs that it found |
| [protocol-review](2027-01-04-protocol-review.md) | a second verifier, written from the protocol document alone |
| [inference-review](2027-01-04-inference-review.md) | attacks on the proof of inference, first from its text alone and then on its code |
| [first-use](2027-01-04-first-use.md) | following the README and guides as a stranger, and what went wrong |
| [second-use](2027-01-04-second-use.md) | the same again after noise and sampled proofs, on real records: what worked, and what was said wrongly |
| [bugs](2027-01-04-bugs.md) | each bug that got past its author, how it was found, and the fix |
| [bins](2027-01-04-bins.md) | bins of risk that each submission brings, how near they come to scikit-learn, and files that claim gigabytes |
| [one-integer-model](2027-01-04-one-integer-model.md) | one integer model for networks, forests and images, which of 33 entries it proves, and its exact vector evaluator |
| [two-faced-models](2027-01-04-two-faced-models.md) | bounding how far a file can be from the integer model that is proved, and what that leaves open |
| [rescoring](2027-01-04-rescoring.md) | scoring a submission again once the hospitals that it left out are back |
| [attack-from-outside](2027-01-04-attack-from-outside.md) | a second attack from the documents: small files with large circuits, proofs that would not yield, and two scores read two ways |
| [archive](2027-01-04-archive.md) | the archive for closed challenges, and a start and a lost disk at 100,000 scores |
| [snapshots](2027-01-04-snapshots.md) | restoring the state in the order in which it is stored, and two designs for a restore that does not grow |
| [tables](2027-01-04-tables.md) | missing values and text categories, proved with no change to the proof |
| [privacy-review](2027-01-04-privacy-review.md) | a hostile reading of the privacy promise: an overrun that skipped the budget, and the same patients under new ids |
| [same-records](2027-01-04-same-records.md) | a later challenge on the same patients: one history of cohorts, and a fixed part of one budget |
| [native-models](2027-01-04-native-models.md) | ordinary models with no child and no padding, bit for bit as the runtime, and the rest of a burst's profile |
| [deep-drift](2027-01-04-deep-drift.md) | deep files that hid their drift behind gates, which of them are now refused, and sixteen layers with batch normalisation |
| [bins-without-a-sample](2027-01-04-bins-without-a-sample.md) | bins from a small sample or from none, and trials on machines that have no sandbox |
| [tests-that-could-not-fail](2027-01-04-tests-that-could-not-fail.md) | a leaky hospital for the coin's timing test, the leak and the memory that new tests found, and each fix taken out in turn |
| [outcomes](2027-01-04-outcomes.md) | the C-index, MAE and a mean AUROC from tables of counts: their sizes, their estimators, and intervals that cover |
| [targets](2027-01-04-targets.md) | several labels, a time and a number as tables in one tally, with one circuit, and a softmax in integers |
| [third-use](2027-01-04-third-use.md) | three challenges run from the guides alone, what they stumbled on, and tests that raced a clock |
| [second-review](2027-01-04-second-review.md) | a second hostile review: a true report that a slow member called false, a final that an amendment unblinded, and a verifier of whole receipts from the text |
| [closing-check](2027-01-04-closing-check.md) | the history check after tables, shared records, checkers and standby: a dropped report, a check gone blind, and the closing runs |
| [large-inputs](2027-01-04-large-inputs.md) | images on disk, models of 128 MiB in pieces, and keeping both out of a light challenge's way |
| [figures-of-the-step-model](2027-01-08-figures-of-the-step-model.md) | exact figures and enclosures in place of estimates, times on a grid, counted errors, and ranking by a bound |
| [step-model-review](2027-01-08-step-model-review.md) | an independent check of the step model's figures, of hand-made integer models, and of the tests that were replaced |
| [replaced-tests](2027-01-08-replaced-tests.md) | which promises lost their tests with the rules on bins and drift, and what restoring them found |
| [proofs-checked-independently](2027-01-08-proofs-checked-independently.md) | a second verifier and a lying prover from the specification; doctored receipts; how rounding could flatter a loss |
| [jpeg](2027-01-08-jpeg.md) | why JPEG files have a decoder of our own, which gives Pillow's pixels exactly |
| [ordinary-inputs](2027-01-08-ordinary-inputs.md) | tables as spreadsheets and R save them, and networks as PyTorch and Keras export them |
| [narrow-uplink](2027-01-08-narrow-uplink.md) | sending a model once, by listening for the member's window updates |
| [second-attack](2027-01-04-second-attack.md) | an attack on what was new: unread requests, small files with large programs, the time of reading outputs, and a near member that dawdles |
| [one-machine-figures](2027-01-04-one-machine-figures.md) | older runs of the desk and the burst, which the page on performance no longer shows |
| [a-board-that-stays-whole](2027-01-08-a-board-that-stays-whole.md) | ranking every team on one cohort while a hospital is away for days, and after it returns |
| [deadlines](2027-01-08-deadlines.md) | a deadline of seconds for a report, and why it did not replace the rules on pace and overruns |
| [leases](2027-01-08-leases.md) | one lease for each report, in place of those rules, and what breaks without each of its clauses |
| [a hospital says it is stuck](2027-01-08-a-hospital-says-it-is-stuck.md) | a miss on one party's word and not three, and what the slowest scores of a stall wait for |
| [hospital-split](2027-01-08-hospital-split.md) | the hospital's packages, and the seam between its coordinator and a worker |
| [enrolment-by-command](2027-01-08-enrolment-by-command.md) | records and policy in one entry, on the operator's word, and how a withdrawal still holds at once |
| [hospital-defaults](2027-01-08-hospital-defaults.md) | limits on ε and δ, checks that cannot be made, and patients' ids |
| [the-team-submits-the-step-model](2027-01-08-the-team-submits-the-step-model.md) | why the team converts its own model, the file that it sends, and what its bins cost it |
| [a-floor-under-the-cuts](2027-01-10-a-floor-under-the-cuts.md) | why bins moved a weak model's AUROC more than in version 1, and what a floor costs average precision |
| [what-the-board-says](2027-01-08-what-the-board-says.md) | one allowance for pages and commands, silent hospitals, and short receipts |
| [emulated-network](2027-01-08-emulated-network.md) | distances and narrow lines in the benchmark, what they cost, and how bytes are counted |
| [rebuild-on-a-narrow-line](2027-01-08-rebuild-on-a-narrow-line.md) | when a blob counts as lost, and a window that keeps a member from flooding its own line |
| [each-byte-once](2027-01-08-each-byte-once.md) | models are pulled from one member at a time, resumed, and judged by the whole line |
| [teams-resume](2027-01-08-teams-resume.md) | uploads in parts, receipts in pieces, and how early a team may have a report |
| [bulk-transfers](2027-01-08-bulk-transfers.md) | why small scores waited for large models, what a breaking line wastes, and what uploads and downloads share |
| [models-on-narrow-lines](2027-01-08-models-on-narrow-lines.md) | the roofline of a burst of large models, compressed parts, and the tree in which members pass a model on |
| [reports-in-fragments](2027-01-08-reports-in-fragments.md) | a hospital sends 4/3 of a report, and members pass the fragments on |
| [faster-prover](2027-01-08-faster-prover.md) | what each step gained for hospitals and members, and why the targets are missed |
| [pads](2027-01-08-pads.md) | pads in place of the proof's mask, a one-round opening, and how they were checked |
| [proof-stages](2027-01-08-proof-stages.md) | cores and time slots for each step of a proof |
| [the-largest-hospital](2027-01-08-the-largest-hospital.md) | a fifth less CPU for a report, step by step, and why not a third |
| [proved-images](2027-01-08-proved-images.md) | small images are proved by default, and which are still too large |
| [tree-walker](2027-01-08-tree-walker.md) | unproved forests are walked inside the sandbox again, and what the old walker got wrong |
| [backups](2027-01-08-backups.md) | a consistent copy of a running member, and health on a disk that hangs |
| [the-rush](2027-01-08-the-rush.md) | the rush on the shipped defaults: each run on many machines, and where its limit lay |
| [one-coin-for-a-block](2027-01-08-one-coin-for-a-block.md) | who brings commitments, what names their toss, and how entries grow with hospitals |
| [a-members-cpu](2027-01-08-a-members-cpu.md) | batches, vouches and signatures: what each gained, and where a member's time still goes |
| [pairs](2027-01-08-pairs.md) | comparing two models on the same patients, as one submission |
| [studies](2027-01-08-studies.md) | Gaussian noise in finer units, so that one score can spend a whole budget |
| [losses-over-classes](2027-01-08-losses-over-classes.md) | a proved log loss and Brier score of more than two classes |
| [summed-losses](2027-01-08-summed-losses.md) | one noised sum of a bounded loss for each record, and how well it ranks a small challenge |
| [round-trips](2027-01-08-round-trips.md) | receipts at the seal, hospitals that start before the save, and where a real command spends its time |
| [one-bound-on-memory](2027-01-08-one-bound-on-memory.md) | one setting for a node's memory, what a stranger's certificates cost, and where open files level off |
| [reads-in-one-call](2027-01-08-reads-in-one-call.md) | a quorum signs its heights over the readers' nonces |
| [a-blocks-roofline](2027-01-08-a-blocks-roofline.md) | how near a block is to three one-way trips, and what did not bring it nearer |
| [long-boards](2027-01-08-long-boards.md) | merging new rows in, and the top of a board from a quorum |
| [scale](2027-01-08-scale.md) | enrolment, 20 million records, large finals and shortlists, an audit that goes on, and what wide networks cost |
| [small hospitals](2027-01-08-small-hospitals.md) | huge pages, one thread, the disk of a proved table, comparing many sets, and what 1,000 nodes hold |
| [hundreds of hospitals](2027-01-08-hundreds-of-hospitals.md) | why second scores stay, whole reports on wide panels, what kept a member to seven cores, and a final in turns |
| [invitation-codes](2027-01-08-invitation-codes.md) | what a code holds, who signs its use, and which trust file it pins |
| [growing-and-shrinking](2027-01-08-growing-and-shrinking.md) | adding and removing members, what assumed a fixed count, and what old shares can still open |
| [cometbft-parts](2027-01-08-cometbft-parts.md) | why there is no patched copy, and the two lines that reflection still stands for |
| [a-short-manual](2027-01-08-a-short-manual.md) | what was cut from the documents, and the one numbering of promises, with the old B and D ids |
| [a-patient-withdraws](2027-01-08-a-patient-withdraws.md) | bounded adjustments in each report, what subtraction shows, and why a row cannot be erased |
| [requests-to-join](2027-01-08-requests-to-join.md) | why hospitals' and organisers' requests wait off the ledger, and the count of commands |
| [rehearsed-refusals](2027-01-08-rehearsed-refusals.md) | which hospitals would refuse a challenge, and the search for coarser scales |
| [one-record-a-call](2027-01-08-one-record-a-call.md) | admission without a batch axis, why plain models are still stacked, wiping, and padding a transformer |
| [frozen-encoders](2027-01-08-frozen-encoders.md) | why embeddings are an ordinary table, and how the encoder is pinned |
| [wide-networks](2027-01-08-wide-networks.md) | longer pages in place of a Merkle root, and convolutions kept as filters in the same circuit |
| [products-and-curves](2027-01-08-products-and-curves.md) | splines, interactions, logarithms and isotonic calibration in 52 bits |
| [four-keys](2027-01-08-four-keys.md) | what shared randomness would save a member, and each target for proofs against its roofline |
| [shorter-reports](2027-01-08-shorter-reports.md) | halved responses and longer pages, what they cost a small hospital, and why a third fewer bytes is out of reach |
| [what-a-check-costs](2027-01-08-what-a-check-costs.md) | sorted forests, one sumcheck and abridged reports for a receipt of 7 MB, and why a check is only a fifth cheaper |
| [workers](2027-01-08-workers.md) | provers in child processes, workers on other machines, what replaced ending runs for their memory, and what it all costs |
| [bundles-and-masks](2027-01-08-bundles-and-masks.md) | a patient as named inputs, totals beside a table, and what hiding the time of a distance transform costs |
| [a-newcomers-trial](2027-01-08-a-newcomers-trial.md) | the manual tried as a new user would: 34 commands to an open challenge, and the four faults that it met |
| [attack-on-new-records](2027-01-08-attack-on-new-records.md) | an independent attack on bundles, masks, withdrawal, products, filters, studies, pairs and padding: seven leaks, and what held |
| [a-second-reading](2027-01-08-a-second-reading.md) | pairs, withdrawals, moot checks and coded training reviewed independently, and the four faults found |
| [changes-among-faults](2027-01-08-changes-among-faults.md) | resizes, withdrawals, workers and losses in the drawn workloads, their runs, and the tests that failed under load |
| [pairs-and-masks-among-faults](2027-01-08-pairs-and-masks-among-faults.md) | pairs and masks among drawn faults after an upgrade, the runs, and more tests that failed under load |
| [a-fixed-arena](2027-01-08-a-fixed-arena.md) | why a call takes all its memory from pages that are there before any record, and how many |
| [the-same-shapes](2027-01-08-the-same-shapes.md) | why every patient is padded to the greatest sides, and the floor on what hiding them costs |
| [measured-padding](2027-01-08-measured-padding.md) | distances in the same steps for any mask, blank records through a run, why a run still burns and does not wait, and admission in a child |
| [attack-on-padding-and-withdrawals](2027-01-08-attack-on-padding-and-withdrawals.md) | padded records, late withdrawals and the faster prover attacked independently, and the tests that were replaced |
| [a-second-newcomers-trial](2027-01-09-a-second-newcomers-trial.md) | the rewritten manual and the upgrade, tried against scikit-learn where features meet |
| [why-drawn-runs-failed](2027-01-08-why-drawn-runs-failed.md) | kills that came late, a lie half told, forged forests, and the last runs among faults |
| [outside-second-whole-run](2027-01-09-outside-second-whole-run.md) | the whole outside check on a calmer machine, the cause of each failure, and the changes to its judge |
| [outside-third-whole-run](2027-01-09-outside-third-whole-run.md) | the whole outside check after the fixes to recovery, and the cause of its one failure |
| [drawn-faults-on-version-2](2027-01-09-drawn-faults-on-version-2.md) | fresh and saved fault workloads after the fixes to recovery, and the cause of each failure |
| [drawn-faults-on-version-3](2027-01-09-drawn-faults-on-version-3.md) | the saved fault workloads on few cores, two faults of the benchmark, and three workloads that still fail |
| [sequence-numbers](2027-01-09-sequence-numbers.md) | why each request has a number for its key and subject, and a refusal takes a block |
| [a-withdrawal-waits](2027-01-08-a-withdrawal-waits.md) | why a withdrawal breaks off no report, and when one is given up |
| [one-gate](2027-01-09-one-gate.md) | where a hospital's consent is checked, and which lines must be written as false |
| [a-memo-on-the-ledger](2027-01-09-a-memo-on-the-ledger.md) | how a restored hospital finds that it has forgotten a withdrawal |
| [a-withdrawal-waits-for-its-memo](2027-01-10-a-withdrawal-waits-for-its-memo.md) | why the command waits for a routine memo, and reports no longer do |
| [one-sync-before-a-report](2027-01-10-one-sync-before-a-report.md) | why a report carries its own seed, and how the folder and the witness are synced at once |
| [the-syncs-checked](2027-01-10-the-syncs-checked.md) | an independent test with aimed losses of power and held commitments, and why a hospital stops without its witness |
| [three-syncs-in-a-block](2027-01-10-three-syncs-in-a-block.md) | how a log, its note and the witness are synced at once, and what each crash leaves |
| [a-member-holds-what-waits](2027-01-10-a-member-holds-what-waits.md) | commitments with no timer, reads at a near member, and an index in place of a team's history |
| [a-hospital-waits-quietly](2027-01-10-a-hospital-waits-quietly.md) | why a hospital asks for a coin once, and watches consent only while bytes are on its machine |
| [rollbacks](2027-01-09-rollbacks.md) | a witness off the disk, certificates that anyone may bring, and a halt at a proved fork |
| [ranges](2027-01-09-ranges.md) | why slopes at the noisy counts let wrong figures through, what replaced them, and the allowance for the grid |
| [a-teams-best](2027-01-09-a-teams-best.md) | why the rules keep a team's best over each cohort, and ask again for the merits of old scores |
| [one-check-of-a-conversion](2027-01-09-one-check-of-a-conversion.md) | a library's answers against the form that is scored, by value and by order |
| [a-team-states-what-its-model-means](2027-01-10-a-team-states-what-its-model-means.md) | why Python asks for a model's classes, columns and codes, keeps sure risks apart, and writes calibration itself |
| [the-inputs-checked](2027-01-10-the-inputs-checked.md) | an independent test of what teams and hospitals state, and why a listed category is no evidence |
| [ask-or-refuse-in-the-trial-and-the-converter](2027-01-10-ask-or-refuse-in-the-trial-and-the-converter.md) | the one check against chance and its rate, what force overrules, and why channels are in the terms |
| [unreleased-work](2027-01-09-unreleased-work.md) | what was kept of the work after version 2, why its suite hung, and what ends a run now |
| [gossip-round-a-cut](2027-01-09-gossip-round-a-cut.md) | how members certify and decrypt while links among them are cut |
| [contradictions](2027-01-09-contradictions.md) | where the promises and the pages disagreed, and how each case was settled |
| [tests-that-failed-once](2027-01-09-tests-that-failed-once.md) | what each said, and what is known of its cause |
| [the-scripts-again](2027-01-09-the-scripts-again.md) | which of the known bugs' scripts hold, and why six give no verdict |
| [the-outside-check-again](2027-01-09-the-outside-check-again.md) | the whole outside check on version 3, the cause of each failure, and the changes to its scenarios |
| [the-last-check](2027-01-10-the-last-check.md) | what held after the last fix of version 3, what did not, and what was not run |
| [the-proofs-kernels](2027-01-10-the-proofs-kernels.md) | roots, whole answers and faster kernels, what each gains, and why a proof is not twice as cheap |
| [not-yet-reproduced](2027-01-09-not-yet-reproduced.md) | faults and eased checks that are known only from reading, and leads |
| [one-page-to-accept](2027-01-10-one-page-to-accept.md) | why every operator accepts that a model may recognise its hospital, what the fingerprint covers, and which columns are refused |
| [one-hospital-is-no-cover](2027-01-10-one-hospital-is-no-cover.md) | the limit of 75% against a hospital that subtracts its own results, and what becomes of challenges that are running |
| [the-leaks-checked](2027-01-10-the-leaks-checked.md) | an independent test of the limit of 75%, the page, withdrawals and rejoining, and what a migration still shows |
| [one-set-of-rules](2027-01-10-one-set-of-rules.md) | why old rules are never run, what the one migration must do, and how submissions before a final are ordered |
| [epochs](2027-01-10-epochs.md) | why a board ranks on one base for each epoch, what that gives in a half-year, why 146 scores covered seven hospitals, and which promises got weaker |
| [patience](2027-01-10-patience.md) | why a score makes no patch, a hospital is gone after six hours, and first scores leave the spare budget |
| [upgrading-without-old-rules](2027-01-10-upgrading-without-old-rules.md) | how members that were killed at different heights agree on a base, and how long scoring pauses |
| [the-upgrade-checked](2027-01-10-the-upgrade-checked.md) | what an independent test of upgrades from each released version ran, found and did not try |
| [the-sealed-final-checked](2027-01-10-the-sealed-final-checked.md) | what an independent test of the sealed final ran, found and did not try |
| [a-sealed-final](2027-01-10-a-sealed-final.md) | why the test sets serve a final with no board, how every finalist gets a rank, which model counts, and where a final's time goes |
| [the-rush-again](2027-01-10-the-rush-again.md) | where the wait goes on many machines, after streams, earlier coins and cheaper proofs |
| [the-two-ends-of-a-score](2027-01-10-the-two-ends-of-a-score.md) | what a score takes by each way of asking, where reads wait, and what a hospital does beside its proof |
| [among-members](2027-01-10-among-members.md) | what a block and a score cost among members, what was cut, and the ceiling of letting four check inference |
| [one-stream-to-each-member](2027-01-10-one-stream-to-each-member.md) | when reports go whole and with their roots, what moving duties onto the stream gained, and why the window and the slack stay |
| [the-streams-checked](2027-01-10-the-streams-checked.md) | what an independent test of streams, quicker blocks and new kernels ran, found and did not try |
| [terms-that-rank](2027-01-10-terms-that-rank.md) | how the template chooses terms for the records, and its forecast of Kendall's τ against real runs |
| [the-centred-round](2027-01-10-the-centred-round.md) | why it is two tallies, how the spare rides on the ledger, who is kept, and what a hospital that cheats can still do |
| [attacking-the-centred-round](2027-01-10-attacking-the-centred-round.md) | what an independent test of it tried and found, and what a hospital or teams that cheat can still do |
| [a-half-year](2027-01-10-a-half-year.md) | the rules on epochs in virtual time and on real nodes, which rule for a narrow score is best, and ties for a score that lacks records |
| [the-epochs-checked](2027-01-10-the-epochs-checked.md) | how an independent test made the wrong team win and sharpened an old leak, the fixes, and which judges got easier |
| [the-judges-read](2027-01-10-the-judges-read.md) | an independent reading of the tests that changed with epochs and the default terms, and the strictness that it gave back |
| [a-model-that-hospitals-run](2027-01-10-a-model-that-hospitals-run.md) | why the terms fix an external model's one submission, which bins suit a validation, and how its report is made |
| [no-deviation-between-sites](2027-01-10-no-deviation-between-sites.md) | what a sum of squares tells of one site, and why no report has it |
| [a-national-deadline](2027-01-10-a-national-deadline.md) | 250 hospitals, 100 members and the rush on many machines, and what held the readers' memory |
| [blocks-on-wide-panels](2027-01-10-blocks-on-wide-panels.md) | why timers are stored rounded down, and what a block costs at 1,000 hospitals |
| [a-killed-hospital](2027-01-10-a-killed-hospital.md) | when a score passes over one, what churn does to the ranking, and the half-year on other seeds |
| [the-wait-for-a-block](2027-01-10-the-wait-for-a-block.md) | the floor for ordering an entry, and seven ways round it that were not built |
| [a-hundred-members](2027-01-10-a-hundred-members.md) | the storm of repeats in their first run with proofs, and what was cut |
| [only-the-bytes-that-a-reader-checks](2027-01-10-only-the-bytes-that-a-reader-checks.md) | receipts without proofs of inference, tosses that are kept once, and what a member keeps for a score |
| [back-at-the-speed-of-the-line](2027-01-10-back-at-the-speed-of-the-line.md) | a member's return from a lost disk, and the new words of promises 19 and 20 |
| [a-small-hospitals-report](2027-01-10-a-small-hospitals-report.md) | what a report costs on a wide panel beside its arithmetic, what was cut, and what is left |
| [a-starved-member](2027-01-10-a-starved-member.md) | why a wide burst collapsed, and why three members stand by and no committee checks inference |
| [the-centred-rounds-proofs](2027-01-10-the-centred-rounds-proofs.md) | why no finalist is proved twice, what a hospital keeps between the steps, how withdrawals are proved, and τ on real nodes |
| [reserves-and-returns-checked](2027-01-10-reserves-and-returns-checked.md) | an independent test of reserves, leases, receipts and returns, and the tests that got easier |
| [a-validation-and-a-small-final-tried](2027-01-10-a-validation-and-a-small-final-tried.md) | what a new user found in both, and their figures beside those in the clear |
| [a-withdrawal-during-a-step](2027-01-10-a-withdrawal-during-a-step.md) | why a centred round allows two withdrawals, and which promises differ from version 3 |
| [the-final-figures](2027-01-10-the-final-figures.md) | the rush, its faults, its capacity and a national deadline, on the last code of version 4 |
| [slow-reads-and-small-batches](2027-01-10-slow-reads-and-small-batches.md) | what a reader held for a score, and why a member's batches shrank in a burst |
| [the-last-eased-judges](2027-01-10-the-last-eased-judges.md) | the tests that were still eased, the strictness that they got back, and why two scenarios of version 3 failed |
| [the-last-changes-checked](2027-01-10-the-last-changes-checked.md) | an independent reading of the shared helpers, the ranking, the waits and seven fixes |
| [the-last-check-of-version-4](2027-01-10-the-last-check-of-version-4.md) | the whole outside check on the frozen code, each breach with its cause, and the runs at scale |
| [drawn-faults-on-version-4](2027-01-10-drawn-faults-on-version-4.md) | 37 drawn workloads on a busy machine, why six failed, and the one that is not settled |
