# F535: the Go package reads a sample with no limit on time or memory

**Status:** open

**Found by:** reading the fix of F27, which took this part of [R240](R240-a-sample-that-takes-an-hour.md) back.

## How it showed
A sample that has spent its 67 s is refused by the confined reader, and read to its end in a Go program's own process. No hostile sample was run against such a program.
The call ends with its context, but the reading goes on, and one that exhausts memory ends the program.

## Cause
Go can neither end a goroutine nor refuse an allocation, so the limits need another process.

## Fix
None. A copy of the user's program was the reader until [F27](F27-go-runs-the-users-program-again.md), and ran the user's own `init` again. To run the `tallyboard` on the path would break programs that are deployed without it.
A deadline on reads of the file would not help, by reading: R240's slow schema is decoded from memory.

The package reads a sample only once enough hospitals have enrolled. By default each has then read the same bytes within the limits.

## Cost
None.

## Tests
`records.TestASampleThatIsReadInProcessHasTheLimitOnTimeToo` is marked as expected to fail. The limit on memory has no such test.
