# F743: the converter scrambled channels that were stacked beside each patient's own times

**Status:** fixed

**Found by:** an independent test of the clients.

## How it showed
Two patients had their channels in different orders. After `stack()` or `unstack()` they were refused only if their times were the same.
Lists of tables of one column were taken too, as were the columns 220045 and 220050 beside 220050 and 220055.

## Cause
Where names recur, only patients with the same whole labels were compared. Each table of one column claimed the first place. Any two numbers rise by one step, so they counted as times.

## Fix
Rows that have every name at every time are a grid, and each place in a grid has one name. A grid of one name or one time counts only if all the patients have grids, since lists of events often look so.
A list of tables of one column, under different names, is checked as one table.
Where no patient has over two numbered columns, those that may be ids are not taken for times. [F750](F750-channels-that-look-like-events-or-times.md) has what is left.

## Cost
These are now refused, and the error says to number them or give arrays:
- series made by `unstack()` that differ in length, whose channels then begin at different places;
- lists of events, indexed by time and name, of which two happen to be grids that differ;
- series of only two steps, as columns, whose times are 1,000 or more, are not a run, and differ between patients;
- tables with a level of text that patients share and that is no channel, such as weekday and hour, phase and step, or unit and hour, if a name's place differs between patients. In a large cohort some lists of events will be such grids too;
- stacked series with an encounter's id as text, where patients have the same hours;
- lists of tables of one column that are named by their recordings.

The way out is `reset_index(drop=True)` on each table whose columns are the channels, one name for the tables of one column, or `to_numpy()`. Ids of encounters were refused too, until [F770](F770-encounters-were-taken-for-channels.md).

## Tests
`test_a_series_keeps_its_channels_in_order` holds right and wrong input, and was seen to fail without the fix.
