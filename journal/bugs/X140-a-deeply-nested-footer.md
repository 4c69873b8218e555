# X140: a deeply nested Parquet footer took its reader to twice its bound

**Status:** fixed in pass 3

**Found by:** an independent attempt to break the fix of R230.

## How it showed
In an attempt on [R230](R230-a-wide-file-from-pandas-refused.md), whose fix did not bring it. The [bounds](../../docs/reference/bounds.md) say that a hospital reads an organiser's sample, of up to 4 MiB, in a process of 384 MiB.
In a footer of 3 MiB, each byte opened a struct inside the last. Its reader took 788 MiB. One of 2 MiB took 641 MiB and 11 s, and gave its parent an error of 42 MB. This was shown on the reader alone, and no hospital was run.

## Cause
The library skips unknown fields by recursion, to any depth, and names each level in its error. The reader watched only its heap, and Go lets a stack grow to 1 GB.

## Fix
The reader ends once a stack passes 2 MiB, and the file is refused as damaged.

## Tests
`records.TestAReaderDoesNotFollowADeeplyNestedFooter` was seen to fail without the fix. It checks that the reader ends, and does not measure memory.

## Cost
None was seen. Files from pyarrow with a column nested 60 deep were read rightly, in each of six compressions.

## What was tried and failed
Nothing.

## Attempts to break the fix
By its author, and by a second reading, which found that the limit is set only in the reader's own process. Footers nested from 2,000 to 16 million deep took at most 33 MiB and 0.1 s. The longest error had 180 kB.
Five schemas of up to 4 MB, with up to 600,000 levels or 500,000 columns, were refused within 197 MiB.

In pass 4, files that take time and no memory hung a real hospital: [R240](R240-a-sample-that-takes-an-hour.md). None of 35 honest files met the limit on the stack.
