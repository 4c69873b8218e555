# F790: a block that comes as the last operator signs splits the members

**Status:** fixed

**Found by:** one run of `e2e.TestNoSettingsLetAHospitalSpendItsRecordsAgainAfterAFork`, in the whole suite on a busy machine.

## How it showed
Four members started on backups, and three operators signed a plan at height 13 within 0.4 s. One member entered the new generation. The other three had come to height 14 by then, which no member gives up, so they stayed in the old one.
Nothing was lost. Each said that the histories differ, and that `--without` would end the wait.

## Cause
By reading, the backups held enough votes for block 14 between them, and the members exchanged those just after they had started. A plan goes only by the blocks that members hold.
People take longer to sign than that exchange does, but a script or `up` may not.

The root is that entering a generation was final, though nothing yet showed that a quorum would enter it.

## What was weighed
| option | why not |
| --- | --- |
| Offer no plan until every member says that the ledger has stopped | It only narrows the gap. |
| Take no block after signing | It gives up a decided block that could have been kept, and a member whose plan gets no quorum must thaw, which brings the race back. |
| Show the votes in each standing | Members on intact folders go on voting, and a liar can hold votes back. |
| Enter only once every attendee has stopped at the base | One liar could then stop any recovery. |

## Fix
A generation's first block is what makes it final. Until then a member goes back, by a snapshot, once more than f others hold a later block and the generation has no quorum. The operators then sign a plan that keeps the block.
If the generation does get a block, an attendee that took the late one follows it, unless it holds a certificate for that.

A member that copied its blocks from a replaced state would have archived the block that was given up, and then never have closed its gap. It now stops at the base.

## Tests
`e2e.TestAMemberGoesBackFromARecoveryThatALateBlockHasOvertaken` and `e2e.TestAnAttendeeThatTookALateBlockFollowsTheRecovery`, both seen to fail.
The marked test asked for one generation without letting any member act, so two in package `recovery` take its place.
