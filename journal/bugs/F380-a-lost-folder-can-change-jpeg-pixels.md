# F380: a lost data folder can change the pixels of a set first scored during an upgrade

**Status:** fixed.

**Found by:** the work on the fix of [F324](F324-a-restart-changes-a-frozen-jpeg-set.md).

## How it shows
A node keeps its choice of decoder for large JPEG images in its data folder, and without that asks the ledger again. The answer differs in two cases, both of a set that no score covered when its node was upgraded:
a submission was then saved before the rules left version 1, or those that were pending all ended without this hospital. A few counts can then move. Audits pass, since they try both decoders.

## Cause
The ledger says neither which program made a report nor when a set was enrolled.

## What was weighed
Version 1's pixels for every set that is read under rules 1 would give the same fault to each set that is first scored after the switch, which is the usual case. To read such a set again at the switch would cure that, but a submission just then would find every hospital absent.

## Fix
The choice goes into the hospital's memo within about a minute of being made, and a new folder takes it from there. An empty or old folder that finds later reports on such a set, and no memo of it, does not ask the ledger.
It stops that set, and its operator restores or states the choice. That concerns only sets with JPEG files, in a consortium that version 1 founded.

## Cost
A memo has 64 bytes more.

## Tests
`enrolment.TestTheMemoGivesANewFolderTheChoiceOfPixels`, `history.TestAnEmptyFolderDoubtsThePixelsOfLargeImagesThatWereScored` and `site.TestPixelsThatAreKeptHoldAndThoseInDoubtMustBeStated`. None runs a node of version 1.
