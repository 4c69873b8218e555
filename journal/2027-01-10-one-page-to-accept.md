# One page to accept, in place of a screen for recognisable records

## The problem

A model that recognises a hospital's records can read that hospital's overall result, whatever the noise ([P9](bugs/P9-recognised-hospital.md)).
A hospital refused to enrol a set that a classifier could tell from the public sample, and the README said to avoid the setting that overruled that. So the default read as safe. It was not:

- A hospital that wrote 0 for a feature in one record of eight passed. One proved score with noise then gave 0.604 for its accuracy of 0.600.
- The check refused 17 of 32 real sites, in four public data sets. Real sites differ, so operators would learn to overrule it.
- The rehearsal searched for coarser scales with which the classifier saw nothing. That beat our own check, cost the models detail, and stopped no team.

## The options

| option | refuses, of the 32 sites | catches a quirk in a tenth of the records | |
| --- | --- | --- | --- |
| the naive Bayes screen | 17 | no | |
| refuse a site that makes up over 75% of a group that a model can pick | 4 | no | trusts `expected_records` |
| the same with boosted trees and smaller groups | 11 | yes | about 400 lines, and misses any quirk if the site supplied the sample |
| **no screen: every operator accepts the risk** | **1** | it claims nothing | |

The first three figures are from an independent study. The last is from `tallyboard up --check` on the same sites, and that one site has a column with no value in it.
Each screen can be fooled, and a pass reads as safety. So the classifier is now advice, and says that it shows nothing when it finds nothing.

## What the fingerprint covers

It is a hash of the consortium's id, the challenge's terms as they stand, and the page's own words. So nothing can be on the page and outside the fingerprint, and a test goes through the settings' limits by reflection, so that none can be left off.

| | covered | why |
| --- | --- | --- |
| amendments so far | yes | the purpose and the close are what an officer reads |
| later amendments, and later members | stated | they need no hospital's consent, so the page says what they can and cannot change |
| each override, and the budget for training | yes | |
| the teams that may train or join | stated as any team | the list can be changed at any time, and does not change what a budget allows |
| the hospital's name | yes | otherwise an organiser could send everyone one command, and nobody would have the page |
| the records | no | a page is signed before records are exported, and a patient who withdraws before the opening must not wait for a signature |

A policy for training can change after the set is enrolled. A page for ε = 1 would then have been a way to ε = 8 with exact sums, so a larger budget and `allow_exact_sums` need an acceptance too.
The refusal never prints the fingerprint that it wants.

The acceptance is a flag, and no line in the settings. It is an act, which a restored file should not repeat, and a node needs none to go on with what is enrolled.
Reading and committing to every record twice would double a script's time to enrol, so `hospital check --no-records` writes the same pages without. The lab uses that.

## Wrong units and empty columns

These spoil every score, and the classifier had caught them by the way. Their own refusal lets patients differ. A column is refused if:

- it has no value, unless most of the sample has none either;
- it has one value throughout, which under half of the sample has. With 20 records, chance does that under once in a million;
- its median is beyond 99% of the sample, and at least 1.5 times from the sample's median. Without the ratio, a year of admission that is later than the sample's would be refused.

The last two pass over categories and flags, so a women's hospital enrols. The operator names each column that is right as it is, in `unusual_columns`, and the page shows that.
It misses a unit whose factor is within the column's own spread, such as C-reactive protein in mg/dL for mg/L. The classifier's advice may then name the column.

## A wrong guess

`allow_recognisable_records` was first going to be ignored. But the guide gave writing it as `false` as a way to leave a challenge, and an upgrade would have put that hospital back in.
So `false` still keeps out a set that stands out. Deleting the line was such a way too, and cannot be told from never having had it, so the changelog has a step for that.

## What it costs

One more command for each hospital: the shortest way to a first score takes 41 commands, and took 35.
