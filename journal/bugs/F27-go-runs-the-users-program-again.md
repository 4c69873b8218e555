# F27: the Go package started its user's program again

**Status:** fixed

**Found by:** an independent test of the clients.

Parquet is read by a copy of the running program, which takes over in an `init`. In a user's program, other packages' `init` can run first: one emptied the user's log and ended the copy, and `Submit` called the sample damaged.
Go gives no package a way to go first.

The package now reads the sample in its own process, and only once enough hospitals have enrolled. Each has read the same bytes in the confined reader, and by default does not enrol if that fails.
A sample whose reader was ended is no longer tried again without its labels, so that this covers every column.

The cost: a hostile Parquet sample could exhaust a Go program's memory, if the members admitted it by its hashes alone and every hospital set `allow_recognisable_records`.
To run the `tallyboard` on the PATH would have kept the limit, and broken programs that are deployed without it.

Test: `challenge.TestASampleThatIsReadInProcessStartsNoProgram`.
