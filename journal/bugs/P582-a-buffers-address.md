# P582: one patient's length changes later patients' results

**Status:** fixed.

**Found by:** running 17,122 random graphs on one record after different others, and comparing every bit.

## How it showed
The runtime adds up a whole tensor in an order that goes by its address. A thread keeps one buffer for each input, and Go puts one of 24 bytes on any multiple of 8.
The first longer series moved it to a multiple of 16, for good. So one patient's length changed the last bit of a sum for 13 of the 19 patients after,
and a model can turn a last bit into a class. The noise is sized for one result. It needed an input with five or six values for the patients around that one.

## Fix
The runtime gets every input on a boundary of 64 bytes, as its own tensors are. One that lies elsewhere is copied. Large ones never do.

## Tests
`sandbox.TestAnEarlierPatientsLengthChangesNoLaterResult` fails without it.
