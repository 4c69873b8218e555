# F468: a Parquet duration that is marked nowhere

**Status:** no bug found

**Found by:** the review that followed [W41](W41-parquet-durations.md).

With `store_schema=False`, pyarrow 27 wrote two durations in seconds, and the integers 86,400 and 172,800, as two files that are equal byte for byte. It reads integers back from the first.
So the file holds integers, and to read them is right. The unit was lost by the writer, as it would be in a CSV file of seconds. A feature's scale or a target's range still refuses ticks that lie outside it.
