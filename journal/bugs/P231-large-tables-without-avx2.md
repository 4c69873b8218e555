# P231: the allowance for large tables could stall a hospital without AVX2

**Status:** fixed in pass 3

**Found by:** an attempt to break the fifth attack's change to proofs.

## How it showed
In an attempt on the [fifth attack's](../2027-01-05-attack-as-a-team.md#a-fifth-attack-in-pass-3) change to proofs, which brought it. The portable arithmetic, which arm64 uses too, was timed on busy cores.
A record in a table of 1,152 cells took 18 to 22 µs without buckets, and had taken 3 to 4 with them. A rehearsal takes 12 times its estimate there, and slots grow with that.
By arithmetic, the slots of a sampled proof on the largest set had gone from about 32 s of one core to 85, which is past the usual stall time. With three such tables they had gone from 78 s to 219. No hospital was seen to stall.

## Cause
The choice of method and the new term were measured with AVX-512 alone. Buckets gain less from vector instructions than the rest of a proof does.

## Fix
A processor with no accelerator keeps its buckets and its earlier slots. The point is the same, and so is the cost that members vouch for.

## Tests
`proving.TestALargeTableStallsNoHospitalWithoutAnAccelerator` and `pedersen.TestWithoutAnAcceleratorALargeTableKeepsItsBuckets` were each seen to fail without their part of the fix.
`proving.TestWorkAllowsForWideRecordsAndLargeTables` now says that its processor is accelerated, and has the same limits.

## Cost
None was seen.

## What was tried and failed
Nothing.

## Attempts to break the fix
By its author only. With AVX2 alone the two methods are about equal where they meet. Without AVX2, a hospital still needs more cores or a longer `stall` for millions of records in a table of 4,096 cells or more, as it did before:
by arithmetic, the largest set takes one core 88 s.

An independent review found nothing. By reading, only a hospital's own slots use `Work`, and the vouched cost and room do not depend on the processor. Nothing was timed.
`TestWorkAllowsForWideRecordsAndLargeTables` has the same sizes and limits, and the estimate that it checks is the same. It failed when either allowance was taken out, so it is as strict.

In pass 4 the limit above was shown, and is open: [P250](P250-a-sampled-proof-on-millions-of-records.md).
