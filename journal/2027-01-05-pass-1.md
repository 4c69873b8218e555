# Correctness, pass 1

Ten hostile readings of ba3a578 found 90 bugs. This is the first of four passes over them, and it adds no feature. Each bug has a file in [bugs](bugs), which says how it showed,
what caused it, what the fix cost, and which tests changed. Those that are open are the README's [known issues](../README.md#known-issues).

## How an open bug is kept honest

Its test begins with `bugtest.StillOpen`, which runs it in a process of its own and expects it to fail. A skip would rot, and an inverted assertion would pass on a broken set-up.
A marked test that passes does not fail, since some bugs are races, and `make test` ends with how each one went. `TestTheKnownIssuesTheMarksAndTheJournalAgree` holds the three lists together.

## What was taken out

Each of these was there for speed or for choice, and could not be made right.

| what | why |
| --- | --- |
| our own evaluator of unproved models, in the hospital's process | one panic would have stopped every hospital: P10 |
| members on standby, and checkers who took turns | a member vouched for what it had not checked: W22 |
| the runtime's optimiser | it let one record change the others: P1 |
| reviews and complaints in key generation | a pause and f liars lost the key: L4 |
| a threshold below the quorum | t members could not publish: S11 |
| made-up records, to fit bins to | figures were far off: W5 |

## Fixes that broke something

A second hostile reading of the fixes, and the [outside check](2027-01-05-outside-check.md), found that several had brought bugs of their own. The first fix of W13 misread ordinary logits.
That of L7 refused honest pages of empty blocks. That of S2 let a team past a hospital's refusal (P23). That of L5 let a liar mislead a member that was being restored (L55 and L56).

The later fixes did the same. The one budget of R26 could deadlock a member (R40), and the bounds of R31 refused honest receipts (R41). The skipped rounds of L62 lengthened timeouts (L80).
The limit on subgroups of P4 could stall a challenge (P50 and P51). Two rules that were eased so as to refuse fewer models let wrong figures through (W100 and W101),
and mending the second took the C-index from ordinary challenges (W120, and W121, which is open). So a fix whose file has no "Attempts to break the fix" deserves little trust yet.

## What the fixes cost

Three alternating runs of each commit, on an idle machine of 32 cores. No run had a wrong or a lost score, or broke a promise. ebaac34 has most of this pass's fixes, and also
the cheaper proofs that came just after ba3a578, so the desk's figures do not show the fixes' cost apart. Its workload sets its own sample, so they leave out the larger default of W23 too.

| | ba3a578 | ebaac34 |
| --- | --- | --- |
| `burst.json`, scores an hour | 21,065, 21,838, 20,835 | 11,897, 12,338, 12,195 |
| `burst.json`, CPU-seconds a score | 5.0, 4.8, 5.0 | 8.7, 8.1, 8.4 |
| `desk-private.json`, p99 in seconds | 32.1, 30.7, 30.5 | 27.3, 26.2, 27.4 |
| `desk-private.json`, CPU-seconds a score | 25.5, 24.2, 23.6 | 22.4, 23.2, 22.1 |

**A burst of unproved models is 42% slower.** We did not find out how much of that each fix costs. The desk overloaded this machine with either commit.

## The golden ledger

The rules and formats changed in place, since nothing has been released. So the golden ledger and its receipts were made again, and no longer guard anything from before this pass.
