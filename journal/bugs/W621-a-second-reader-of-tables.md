# W621: the converters read tables otherwise than the node

**Status:** fixed

**Found by:** a trial as a new user would make it.

## How it showed
`tallyboard.patients` and `tallyboard.encoders` refused a CSV file with semicolons, the second with a message from inside pandas. The first also refused `CT` for `ct`, a path with backslashes, and a WFDB record under its usual name, without `.hea`. A node takes the first three.

## Cause
Both called `pandas.read_csv`. That also takes the first column for an index if rows have one cell more than the header, and moves the others to the left.

## Fix
They get the cells from the program, through `records.Cells` and the hidden command `challenge cells`. The converter of patients knows no challenge, so in a file with semicolons or tabs, every column but its own counts as one of numbers. A code such as 250.1 beside decimal commas is therefore refused, by its row.

## Tests
`records.TestCellsAreTheSameHoweverTheTableWasSaved`, `test_a_table_is_read_as_a_spreadsheet_on_windows_saves_it`, and the command in `test_encoders.py`.
