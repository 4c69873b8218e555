# Freezing version 1

## The problem

Commit 821eeec is released, and nearly every change that is planned alters a format. Nothing would have noticed if one of them ruined stored
data. The golden test replayed one ledger and verified its receipts, but pinned no figure, and opened no data folder. It passed with AUROC
inverted, and with every blob's magic bytes changed. No figure is stored either: each reader computes them from the counts, so an upgrade
could change a published score, or a final's winner.

## Keeping the old rules

An audit replays every block under the rules that it had.

| option | cost | verdict |
| --- | --- | --- |
| A test of the version at each rule that changes | no copy, but the rules on absence, restores, coins and vouches are all to be replaced, and each would stay in the living code | right for later, small versions |
| Start each audit from a certified snapshot at the switch | no old rules at all, but nobody could check version 1's quotas, budgets or cohorts again | no |
| A frozen copy, `internal/ledger/v1` | 8,900 lines, once all that a replay cannot reach is removed | chosen |

`ledger.Apply` hands a block to the copy while the checkpoint says version 1. The living rules take the state over as it is.

The golden ledger ran only 65.5% of the copy's statements. So version 1's own code played its scenarios and mixed worlds once more, and wrote
down every block, refused entries included. The 24 that add the most coverage take 2.5 MB, and bring it to 84.8%.

## Judging a receipt

A receipt carries a checkpoint from when it was fetched, so the rules that it states say nothing of how its reports were made. Each tally
therefore names its own formats: of reports, of the integer model and of figures. A finalist and a second score inherit the figures of their
submission, since its bins were made for those formulas.

A receipt's terms were also held to today's admission, so any stricter rule for new challenges would have voided old receipts. They are now
held to the rules that could have admitted them.

## The switch

Upgraded members could have switched the rules by themselves, once a quorum ran version 2. We kept the operators' command, because there
is no way back, and hospitals should have upgraded first. Until then a member takes no new submission, so that version 2 needs none of
version 1's admission. Offers that are on their way are dropped at any switch: the old rules admitted them, and their teams send them again.

## What we had wrong

The upgrade test ran without proofs. With them, members vouched for the newest version of the integer model that they knew, and not the one
in force, so four upgraded members of twelve would have stopped every proved submission. The test now runs on the shipped defaults, and its
next version brings a new version of every format.
