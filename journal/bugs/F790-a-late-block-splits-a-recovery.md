# F790: a block that comes as the last operator signs splits the members

**Status:** open

**Found by:** one run of `e2e.TestNoSettingsLetAHospitalSpendItsRecordsAgainAfterAFork`, in the whole suite on a busy machine.

## How it showed
Four members started on backups, and three operators signed a plan at height 13 within 0.4 s. One member entered the new generation. The other three had come to height 14 by then, which no member gives up, so they stayed in the old one.
Nothing was lost. Each said that the histories differ, and that `--without` would end the wait.

## Cause
By reading, the backups held enough votes for block 14 between them, and the members exchanged those just after they had started. A plan goes only by the blocks that members hold.
People take longer to sign than that exchange does, but a script or `up` may not.

## What was weighed
No fix was built. To take no block after signing would give up one that was decided. To check the others' heights before entering only narrows the gap. A member would have to show the votes that it holds in its standing, which is a new design.

## Tests
`recovery.TestABlockThatComesAsTheLastOperatorSignsLeavesNoMemberApart` is marked.
