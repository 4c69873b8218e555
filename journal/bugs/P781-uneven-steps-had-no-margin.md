# P781: uneven steps were padded with no margin

**Status:** fixed.

**Found by:** an attack as a team, on padding to blank records.

## How it showed
A graph multiplied two tensors of the same shape, but on one length of stay the second broadcast along every other axis, which is far slower. In a real child, 16 such patients took 233 to 341 ms of processor time, and 16 others 222 to 229.

## Cause
Steps that blank records do not stand for were padded to their bare cost. A slot has 1.5 times that, times the machine's slowness. So a machine three times as slow gave them under a quarter of their bound.

## Fix
They get their share of the whole bound. Both sets of patients then took 313 to 317 ms.

## Tests
`sandbox.TestUnevenStepsArePaddedToTheirShareOfTheBound` fails without the fix.

## Cost
Half of a model's uneven cost more, in processor time, on a usual machine. No slot is longer.
