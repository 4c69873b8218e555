# F324: a restart changes a frozen set of JPEG images

**Status:** fixed

**Found by:** an independent test of upgrades.

## How it showed
Under rules 3, the same model got other counts on the same hospitals after they restarted. Either a submission of version 1 had been pending at the upgrade, or a latecomer had reported on its second score.

## Cause
[N5](N5-upgrade-changes-frozen-jpeg-sets.md)'s fix asked, at each start, whether a score with version 1's figures covered the hospital. That can become true later, and a second score and a finalist keep their submission's figures.
A file that only today's decoder reads then made the set unreadable.

## Fix
- Only a tally that began under rules 1 counts, which its report's format shows, and it counts while it is pending too. So no score after the switch changes the ledger's answer.
- The node asks once, and keeps the answer in its data folder before it reads the set.
- A file that version 1's decoder refuses keeps today's pixels.

## Cost
Two more questions to the ledger at a set's first reading, and none after. [F380](F380-a-lost-folder-can-change-jpeg-pixels.md) is what is left.

## Tests
`site.TestNoScoreAfterTheSwitchChangesWhichPixelsTheLedgerGives`, `site.TestTheFirstAnswerAboutPixelsIsKept` and `records.TestThePixelsOfVersion1MakeNoFileUnreadable`.
