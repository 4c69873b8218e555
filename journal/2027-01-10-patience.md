# A brief absence spends nothing that is needed later

## The problem

The rules on absence were fitted to one outage in a quarter of an hour. Two tests on real nodes showed what that costs in a longer challenge.

- Twelve restarts of 6 s used up the patches of a panel of 20, since two seals a second apart counted as a lasting absence. Two hospitals then stayed away, and scores covered 34% of the records, where a control had 79%.
- One hospital of 12 was down for 13 s while 14 teams sent their first model. The narrow scores paid for their cohorts from the spare budget, and three teams then had no second score, and no rank.

## What changed

| change | what it gains by itself | what it costs |
| --- | --- | --- |
| A score makes no patch. Only hospitals that are gone or revoked get one. | After twelve restarts of three scores each, 20 hospitals have no patch, and a score without two that are gone covers 15. | During a brief absence it covers 10, and is made again later. If every cell lacks a hospital, it waits. |
| A hospital is gone after the challenge's `patience`, by default six hours. | A reboot no longer has every team's best scored again, twice. | A team's new best waits that long for its rank, if a hospital stays away. |
| A first score leaves one share of the spare for each invited team, and widens its noise instead. | Ten teams with eight scores to spare get all nine second scores that they need. Before, they got four. | Such a score takes a second round of reports. |
| No second score begins while hospitals work on a submission. One was allowed before. | Not measured. | Second scores begin only in the gaps of a rush. |

The figures in the table come from the ledger's own tests, with made-up reports.

The terms leave the default out, so a running challenge has it, and an earlier file gives the same terms. Keeping five stall times for running challenges would have made a file's approval differ before and after an upgrade.

## What is left

Second scores of models that are not a team's best still draw on the spare, down to one score for each team. So a long challenge can still run short after its second change of cohort.
The promise that scores go on without an absent hospital is weaker: with no whole cell, that now takes the patience.
