# S14: one liar starved members' fetches, and eight hospitals held every large report up for a minute

**Status:** fixed in pass 1

**Found by:** the review of commit ba3a578 that began the correctness passes.

## How it showed
With 100 tallies collecting, a liar named made-up reports, and after 30 s a member had fetched none of five good ones. Eight hospitals
announced large reports and never sent them, and an honest one of 300 kB waited 60 s to be read.

## Cause
All fetches shared 64 slots. Large requests reserved their part of 128 MiB when their length was announced.

## Fix
- A fetch takes a slot of the member that first named the blob. What more than f members have named has slots of its own.
- A request that is larger than its hospital's credit arrives in a scratch file, and takes memory only once it is whole. A least rate
  would not have done: liars could trickle at any rate that an honest slow link needs.

## Tests
`tallies.TestALiarCannotKeepAMemberFromFetchingWhatAnHonestOneVouchedFor` and `api.TestReportsThatNeverComeHoldUpNoOtherHospital` failed
without the fix. `api.TestARequestThatIsLargerThanItsCreditComesByWayOfTheDisk` and `link.TestASpooledMessageIsReceivedLikeAnyOther` guard the new path.

Tests that changed: the fake streams in `api` gained the step that spools. In the second test that step never ends, as its `Receive` does not.

## Cost
Such a report is written once more, without a sync, and each hospital can take 16 MiB of scratch disk. At most 32 reports are fetched at
once on honest word, where 64 were. Not measured.

## What was tried and failed
At first a free slot waited for the next review, and fetched offers counted against their team's rate of models. With that,
`e2e.TestFloodsAreToldToWaitAndStarveNobody` failed once: the flooding team's offers were not all saved. Both were undone.

## Attempts to break the fix
A hostile reading found no way to take another sponsor's slots or to hold up a large report. The fake streams gained only the step that spools.
Both causes of the failure of `TestFloodsAreToldToWaitAndStarveNobody` are gone from the code. It then passed 19 times of 19, six of them on one core.
It still reads the flooding team's quota once, without waiting, so only the time that the honest scores take keeps it from a race.
