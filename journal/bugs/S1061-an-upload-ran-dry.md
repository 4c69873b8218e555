# S1061: an upload left its line idle while its member was busy

**Status:** fixed

**Found by:** reading, and then a simulation.

## Cause
An upload had about 150 ms of bytes in flight. Whenever confirmations paused for longer, the line ran dry.

## Fix
The flight grows to an eighth of what has been confirmed, up to a second's worth. With a member that stands still for half of each second, 16 MB on 5 Mbit/s take 1.05 times the line's time, and took 1.4.

## Tests
`link.TestALongUploadFillsItsLineThoughItsMemberIsShortOfCores` fails without the fix.
