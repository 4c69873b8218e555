# P40: an unproved model picked out a hospital by its number of records

**Status:** fixed in pass 1

**Found by:** an attack as a team.

## How it showed
On real nodes, five hospitals had 64 to 500 records from one distribution. One score with noise, at a σ of 6, gave the smallest one's accuracy as 0.69. It was 0.70, and the others' 0.9.
The same model picks out the last records of any hospital that has up to 64 more than a multiple of 1,024.

## Cause
Admission refuses arithmetic on the size of a batch. But ONNX Runtime chooses the order of a sum by that size, and a model can turn the rounding into a class.
A hospital's last batch had whatever records were left over, and how many records it has is public.

## Fix
Every batch is full. The last is filled with copies of its first record, whose results are thrown away.

## Tests
`sandbox.TestNoPredictionDependsOnHowManyRecordsThereAre` and `e2e.TestNoModelPicksOutAHospitalByItsNumberOfRecords`. Both were seen to fail without the fix,
the second with noise. It now has exact counts, so that luck has no part in it.

## Cost
A run and its time slot take up to 1,023 records more. That is 0.15 s for a model of 100 µs, and matters only to a hospital with few records.

## What was tried and failed
Nothing. In 4,000 random graphs no output depended on a record's place in a full batch. Processors of different kinds may round differently too, which could not be tried here.
That would let a model recognise a hospital, as in [P9](P9-recognised-hospital.md), and the threat model now says so.

## Attempts to break the fix
Random numbers of records, batch sizes and threads were run with records that make the model fail, often the first of the last batch, which is the one that is copied. Each record got its own result, and no other.
By reading, the default limits keep a filled batch far within the stall time. The organiser's guide left batches out of its formula for other limits, and now has them.
