# F750: the converter takes some channels for events or times

**Status:** open

**Found by:** the tests of the fix of [F743](F743-channels-beside-a-patients-own-times.md), and an independent test of it.

## How it showed
These were converted with their channels out of place:
- a stacked series that has dropped a gap;
- a series made by `stack()` beside one made by `unstack()`;
- stacked series whose channels are numbers, in a level with no name such as `itemid`;
- the columns 220179 and 220180 beside 220180 and 220181;
- `pd.concat` of channels that each have their own clock;
- a table made by `melt()` and indexed only by name, and a series made by `stack().droplevel(0)`;
- a list of tables of one row, or of tables of one column whose names are small numbers;
- stacked series, if no two patients have any channel in common ([F770](F770-encounters-were-taken-for-channels.md)).

## Cause
Rows that are not a grid of names and times look like a list of events, whose names may come in any order. So do rows with a time twice.
The levels that hold names are chosen once for all the patients, and only text counts as a name. Ids that rise by one step look like years or minutes.
Rows that repeat a name look like steps. A list is checked as one table only if its tables have one column each, named by text or a large id.

## Fix
None. To refuse rows that are not a grid would refuse lists of events, and to refuse a run would refuse series that start at different times. Both are usual and right.
The second and third cases could be told apart, by choosing levels for each patient and by the rule for ids of [F581](F581-rows-that-are-item-ids.md). That has not been tried.

## Cost
None.

## Tests
`test_channels_that_look_like_events_or_times_keep_their_places` is marked.
