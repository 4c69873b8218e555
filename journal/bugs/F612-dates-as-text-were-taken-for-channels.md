# F612: the converter took dates as text for the names of channels

**Status:** fixed

**Found by:** an independent test of the clients. The fix of [F560](F560-names-on-both-sides-scramble-channels.md) caused it.

## How it showed
Series whose rows were dates such as `05JAN2020`, `2020-01` or `20200105` were refused. Version 2 converted them rightly.

## Cause
Only dates of three numbers with separators were known as times.

## Fix
The usual forms of dates, months, weeks, quarters and hours are times too, if all the patients' labels on that side have such a form.
A channel's name could look so, as `OCT 01` does, so the same labels in another order are still refused.
To stop checking rows wherever the columns are names would have brought back F560.

## Cost
Other forms, such as another language's months with a year of two digits, are still refused. The error says how to number the rows.

## Tests
`test_a_series_keeps_its_channels_in_order` was seen to fail without the fix.
