# T4: a zipped sample of 3 MB took hours to read

**Status:** fixed

**Found by:** an independent test of limits.

200,000 rows named one array, whose stream began with 3 MB of empty blocks. Each row unpacked it anew, and was charged only for the values. A team's `--timeout` did not end that.

Every opening, packed byte and unpacked byte of an archive is now charged to the 67 s that a Parquet sample has. No clock is read, so all machines give one verdict.
`challenge.LoadPublicSample` also returns when its context ends, which only a hospital's caller did before.

The time to decode a PNG or JPEG file is charged only by its bytes and its pixels.

Tests: `records.TestRowsThatShareACostlyFileEndWhenTheTimeIsSpent`, `challenge.TestTheWaitForASampleEndsWithItsContext`.
