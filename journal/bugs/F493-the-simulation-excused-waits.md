# F493: the mixed simulation excused waits, and could not see a wrong winner

**Status:** fixed

**Found by:** a comparison of the tests of versions 1 and 2 (Y10), and an independent reading.

## How it showed
Hundreds of tallies stayed pending in each run. Each was excused because the rules' own search found no cohort, or because a panel on shared records had a revocation or no cell. Nothing read their statuses.
A model had the same merit over any cohort, so comparing figures over different patients could do no harm.

## Fix
**Every tally ends, or waits for something that its status names and someone can do** (`waits_test.go`). A tally may wait only if no set of the hospitals that are present is safe beside the sums on its records.
The search tries every set, in five moduli, and knows nothing of the rules (`search_test.go`). The world then does what the status asks: hospitals return or enrol, or the members set the tally aside. The tally must end.

**Faults do not change the winner** (`winner_test.go`). Hospitals' patients differ in difficulty, and in some worlds each model suits some hospitals. The board that readers get must rank each team by the model that is best over everyone.
A second score over fewer records is only for a model that none of its team has beaten over its widest cohort.

Seed 194023637625 is always played. The draws have moved since it showed S804, so it no longer comes to that panel.

## What it found
[F491](F491-a-wait-loses-its-reason.md), [F492](F492-a-status-asks-for-what-nobody-can-do.md), and more of [K16](K16-the-search-misses-a-safe-sum.md): in about one world in ten, something waits though a safe sum exists.
While K16 is open, such a world fails only its marked test, and the others log it. They do fail if the panel has had a cohort that is all present, or if any is safe beside a plain panel's cells and patches.

## Cost
A world in which something waits runs for about 30 blocks more.

## Tests
`TestTheSearchFindsASafeCohortExactlyIfThereIsOne` holds the search to brute force. Each of these faults was planted in the rules, and was caught.

| planted | worlds that failed |
| --- | --- |
| merits are compared over any cohorts, as in G3 | 10 of 15 |
| a model stays in the running though a wider score has beaten it | 1 of 15 |
| a score that lacked a report is not queued again | 2 of 6 |
| no search of last resort | 3 of 15 |
| a later final goes first, as in G1 | 1 of 13 |
