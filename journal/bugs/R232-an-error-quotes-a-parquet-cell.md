# R232: the error for a Parquet page could quote a patient's cell

**Status:** fixed in pass 3

**Found by:** an independent attempt to break the fix of R164.

## How it showed
For a column of unsigned integers from DuckDB, the reader said `first value out of range: 3416687512`. That was the cell in row 1, and could have been an id. Errors end up in logs, and must never quote a cell.

## Cause
The library's error was passed on whole.

## Fix
The error for a page that cannot be read names its column, and says to save the table again. Only an error of the operating system is passed on.

## Tests
`records.TestAPageThatCannotBeReadIsNotQuoted` was seen to fail without the fix.

## Cost
The error no longer says what was wrong with the page.

## What was tried and failed
Nothing.

## Attempts to break the fix
An independent review found nothing. By reading, staged and unstaged columns both go through the new error. 18 of [W380](W380-duckdb-deltas-read-as-other-numbers.md)'s files from DuckDB were refused as damaged, and no search was made for a panic that quotes a cell.
The words of a panic in the library, and its errors about a footer, are still passed on.

In pass 4, each byte of a small file was changed in three ways. None of the 3,792 readings quoted a cell. The library panicked with three kinds of message, of which one had a number, a bound of −6.
