# F611: the converter scrambled channels that were indexed beside a patient's id

**Status:** fixed

**Found by:** an independent test of the clients.

## How it showed
Rows indexed by a numeric id and a channel's name were converted in whatever order each patient had them. So were lists of named tuples.

## Cause
Rows counted as named only if every level of their index was a name. Only pandas' own labels were read.

## Fix
Rows are judged by those levels that are names, which are chosen once for all the patients. A level that repeats a column of the table, as an id does, is left out on either side.
Where names recur, as in a flat series of channels and hours, the same labels must have their names in the same order. One label that looks like a time no longer exempts the others.
Named tuples, the tables of Arrow and polars, and xarray's arrays of one or two sides are checked too. The last three were tried by hand, since the tests do not install them.

## Cost
Named steps beside an id or a time are now refused as they are alone: if their places differ between patients, and nobody has one twice. The error says how to number them.
An id that is text, and is not in the table, is still taken for part of a channel's name.
The signals of WFDB records were left for [F741](F741-wfdb-records-with-other-leads.md).

## Tests
`test_a_series_keeps_its_channels_in_order` holds right and wrong input in one table, and was seen to fail without the fix.
