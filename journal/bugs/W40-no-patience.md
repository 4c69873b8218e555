# W40: `wait(patience=0)` raised on a published score

**Status:** fixed in pass 1

**Found by:** the review of commit ba3a578 that began the correctness passes.

## How it showed
It raised `StillPending` for a score that was long published. So did any patience shorter than the check of the receipt.

## Cause
Python killed the program when its patience ran out, whatever that was doing.

## Fix
It then asks for the submission's stage. If that is published or set aside, it lets the program finish.

## Tests
`test_a_published_score_needs_no_patience`, and a second wait in `test_a_submission_that_is_set_aside_ends_its_wait`. Both were seen to fail without the fix.

## Cost
`StillPending` comes one request later, and up to ten seconds later if no member answers.

## What was tried and failed
Nothing.

## Attempts to break the fix
Against four real members, a published score was waited for with 25 patiences from 0 to 0.4 s, and each call gave a score whose receipt verified. A pending one raised `StillPending`, and an unknown one
`NotFound`. A program that was killed while it saved left a hidden temporary file beside the receipt, and a patience of infinity printed a thread's traceback. Neither changed a result.

An endless patience is now held to the longest wait that Python's timer allows. `test_patience_may_be_endless` was seen to fail without that.
The hidden file is the price of never leaving half a receipt: it is what a kill between the write and the rename must leave, and nothing reads it.
