# F620: the changelog understated which reports version 2 cannot audit

**Status:** fixed in the documents. Version 2's audit still fails on those reports.

**Found by:** an independent test of upgrades.

## How it showed
Under rules 2, a hospital ran version 3 for one proved score and went back. Version 2's `hospital audit` then said that the report was untrue, or its record damaged. Version 3's passed. The changelog warned only of reports under rules 3.

## Cause
The fix of [F370](F370-a-worker-has-the-whole-seed.md) splits a proved report's seed under any rules, and version 2 knows nothing of that.

## Fix
The changelog and the guide to upgrading say to audit with version 3. To split the seed only from rules 3 would give workers the whole seed again until the switch, with which they can test guesses at noise and withdrawals. Privacy comes first.

## Cost
A hospital that goes back must keep both programs.

## Tests
None, since no code changed.
