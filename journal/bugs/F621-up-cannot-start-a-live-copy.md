# F621: `up` could not start a copy of its folder that was taken while it ran

**Status:** fixed

**Found by:** an independent test of the operators' tools.

## How it showed
One archive in ten of a folder under load stayed at "starting 4 members and 6 hospitals", with no reason shown. A member's witness had been copied some blocks after its data.

## Cause
On a whole copy, `up` always said that nothing was lost. Since [F360](F360-nothing-lost-against-a-witness.md) members refuse that if a witness knows of a later block, and `up` asked again for ever.

## Fix
It reads the plan first, as the benchmark has since [F521](F521-the-benchmarks-operators-never-sign.md), and leaves the flag out if that shows a later block.

## Cost
On such a copy, hospitals retire each challenge with a pending score. The guide now says to stop `up` before copying.

## Tests
`local.TestACopyOfARunningFolderCarriesOn`, seen to fail.
