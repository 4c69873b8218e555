# F622: a withdrawn id that began with a byte order mark stayed in every report

**Status:** fixed

**Found by:** an independent test of the operators' tools.

## How it showed
A set had an id that began with U+FEFF, as a database keeps the first row of a file that had that mark. `hospital withdraw` confirmed it, the next report left nobody out, and every later withdrawal was refused.

## Cause
The id was first on the list, whose reader drops a mark, so it came back as another id. A first id that began with the bytes of a UTF-16 mark would have garbled the whole list.

## Fix
A list that would not read back as it is written begins with an empty line. Every other list is as before.

A list that was written before this cannot be told from one that an editor saved with a mark. The node then stops that set ([F685](F685-a-node-passes-over-another-spelling.md)).

## Cost
None.

## Tests
`settings.TestAListOfWithdrawalsReadsBackAsWritten`, seen to fail.
