# L37: a liar could fill a member's log file, and reach code that members do not use

**Status:** fixed in pass 1

**Found by:** a reading of the code.

## How it showed

By going through each kind of consensus message. Each bad one made a warning, which could quote a megabyte. Reading found that a list of votes that is too short
makes gossip repeat a vote without a pause, that each peer could have 40 MB of early messages held, and that CometBFT's reactors for entries and snapshots still listened.

## Cause

These were CometBFT's defaults.

## Fix

Warnings from consensus are cut to 1,000 characters a value, and to ten a minute after the first hundred. A message may have 4 KiB beside a part of a block.
A list of votes of the wrong length is dropped. Only the reactor for consensus is left.

## Tests

`TestNothingThatALiarSendsStopsAMemberOrFillsItsLog` sends 12,000 messages of every kind, and failed without the fixes, since a member crashed as in [L1](L1-wild-time.md). What reading found has no test of its own.
`tallyboard bench faults --derail` is a new family of seeds, in which f of 4, 12 or 22 members attack consensus under load.

## Cost

During a flood, other warnings from consensus appear only at the debug level.

## What was tried and failed

Nothing.

## Attempts to break the fix

The other messages that carry a list of votes or parts were read against gossip, and no second loop without a pause was found. The flood test was run again, and passes.
Three of the fixes had no test. `TestAPeerReachesOnlyConsensusAndOnlyWithSmallMessages` and `TestAListOfVotesOfTheWrongLengthIsDropped` now cover them, and were seen to fail without them.
