# R240: an organiser's sample could hang a hospital, and a team's commands

**Status:** fixed in pass 4

**Found by:** an attempt to break the fix of X140.

## How it showed
In an attempt on [X140](X140-a-deeply-nested-footer.md), whose fix did not bring it. A Parquet file of 4 MiB had a schema for Arrow in which 390,000 fields were the same one, with as many notes.
A real hospital listed a challenge with that sample, and an honest one. After 150 s it had enrolled in neither and logged no reason, and it had to be killed 10 s after it was told to stop. That breaks D5.
By reading, it would also notice no change of its settings or records, and a team's `submit` reads the sample in the same way.

Smaller files took 2 s with 10,000 fields and 6 s with 20,000, so that one would take about 40 minutes. Row groups that all name one page of 32 MiB did the like, at 60 ms for each 80 bytes of the file.

## Cause
The reader's memory had a bound, and its time had none. The parts of a file can point at the same bytes.

## Fix
- A reader ends after 67 s of processor time, or more in proportion for a file of over 4 MiB, and the file is refused. A hospital's own records have no such limit. On Windows it goes by the clock, which was not run.
- A hospital that is stopping does not wait for a sample.

## Tests
`records.TestAReaderOfASampleEndsWhenItsTimeIsSpent` was seen to fail without the limit. It gives the reader 50 ms.
`hospital.TestAHospitalThatIsStoppingGivesUpOnASample` checks only the error, with a small sample.
The case was run again, on cores so busy that the reader had a third of one. The hospital refused the sample in plain words after 209 s, enrolled in the honest challenge, and stopped within 0.1 s.
In another run it stopped as quickly in the middle of the reading. Those runs are not kept, since they take minutes.

## Cost
Such a sample takes a core that long once for each command or start of the node, which then remembers the refusal. Since [T4](T4-a-zipped-sample-takes-hours.md), a team's command ends at its `--timeout`, whatever the sample's form.

An honest sample can be refused if it all but fills its 128 MiB. Ten were read on very busy cores, each of 30 or 32 million cells in under 2 MiB. Seven took 3 to 16 s, and two were refused by the older bound on memory.
One, of 2,000 columns of text, was refused for time.

## What was tried and failed
To check the schema for Arrow alone would have left the row groups. Half of that time was tried first, and was too near to what honest files can take.

## Attempts to break the fix
By its author, with those files. A hostile reading then found no bug that it brought. Slow samples in the other formats were run, and are [R250](R250-slow-samples-in-other-formats.md). The rest is by reading:
- Every file that a hospital's node or commands read as its records goes through one loader, which has no limit. But `tallyboard up --records-dir` first checks each file as it would a sample,
  and so do a team's `--sample` and a job's `scale_like`. Those have 67 s, or 16 s for each megabyte.
- Only the end of the hospital or of its command gives a reading up, so readers do not pile up, and no sample is refused for that. The abandoned goroutine's results are not read, and the folder is removed at once.
  The reader outlives the hospital for up to its 67 s, and holds none of its files or locks.
- The reader's time includes its collector's, so a sample near the limit may pass at one hospital and not at another. Honest samples were not timed again.
- Neither test depends on the clock: one counts processor time, with a hundredfold margin, and the other's context has ended before the call.

## Every form in one reader
CSV and `.npz` had no limit on time, and they and `.zip` were read in the caller's process. Every sample that is one file now goes through Parquet's reader, and decoded images come back through its pipe.
The readings of one sample, with and without labels, share the 67 s. A refusal names its limit. The reader has limits, and no seccomp filter.

That costs a process, about 10 ms, for each reading, and twice the scratch disk while images are handed over. The Go package still starts no reader ([F27](F27-go-runs-the-users-program-again.md)), which leaves [F535](F535-a-sample-in-the-users-process.md).

`records.TestEveryFormOfSampleIsReadWholeUnderOneLimitOnTime` and `records.TestTheRefusalOfALargeSampleNamesTheLimit` show it. That a node remembers a refusal has no test.
