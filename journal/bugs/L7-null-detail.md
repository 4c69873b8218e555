# L7: an error of 36 bytes from one member crashed hospitals and clients

**Status:** fixed in pass 1

**Found by:** the review of commit ba3a578 that began the correctness passes.

## How it showed
A member answered with `{"code":"internal","details":[null]}`. Hospitals panicked at each start, and so did commands.

## Cause
Connect reads errors as JSON, and makes a nil detail of a null. `link.Refusal` called a method on it.

## Fix
It skips a nil detail. Errors pass by our own care in parsing, so the link also bounds them, which is part of R4: an error, the last message of a stream and
an answer's headers have at most 32 kB each. No caller takes gzip. `wire.Unmarshal` now charges for each element of a list of bytes, and allows 2^20 parts in all.
A client also bounds each row of a board, since it holds them until the last one proves them all: `TestAMemberThatSendsHugeRowsIsLeftAtOnce`.

## Tests
`TestNoErrorFromOneMemberCrashesAHospitalOrAClient`, and for R4 `TestNoErrorFromOneMemberExhaustsAnothersMemory`, `TestNoAnswerFromOneMemberHoldsDoctorPastItsTimeout`
and `TestNoAnswerFromOneMemberKeepsAnothersCoresBusy`. All four failed before the fix. `TestALongErrorIsNeverParsed` is new, and also covers streams.

## Cost
None in speed. The rule for decoding is stricter, as the specification now says.

## What was tried and failed
Nothing.

## Attempts to break the fix
A hostile reading found that the new charge for lists of bytes refused honest answers. An empty block takes 11 to 15 bytes of a page, and was charged 16. So a page of some 40,000
empty blocks was "malformed": no audit could pass it, and no restored member or newcomer could fetch it. A timer that runs for hours makes that many. A part of a snapshot with very small
records failed likewise. A string in a list now costs 8 bytes, and the limit of 2^20 parts stays. `wire.AnHonestPageOfSmallPartsIsRead` was seen to fail first, and the tests of floods are unchanged.

Other errors, the ends of streams, headers and compression gave no break.
