# F750: the converter takes some channels for events or times

**Status:** fixed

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
The guesses are gone. The converter picks a table's columns by the names that the challenge or the operator gives, ignores its index, and refuses every other labelled form.

## Cost
A program that gives the converter tables or WFDB records must give `challenge=` or `channels=`. Series and other labelled forms must become tables or arrays.

## Tests
`test_every_other_labelled_form_is_refused`, `test_numbers_are_names_too`.
