# R11: a data race on a report's form, and a panic in admission that would stop every member

**Status:** fixed in pass 1

**Found by:** the review of commit ba3a578 that began the correctness passes.

## How it showed
By reading; these are two of X2's small bugs. Neither was seen to do harm, and no model is known that makes admission panic.

## Cause
A check that was given up wrote the published tally into a form which its batch could still be reading. An offer's model was admitted in
a goroutine with no `recover`, by every member, and again after each restart.

## Fix
The form is no longer written. Admission turns a panic into a refusal of the model, on every path.

## Tests
`tallies.TestAPanicInAdmissionRefusesTheModel` and `tallies.TestACheckThatIsGivenUpLeavesItsFormAlone`. Each was seen to fail with its fix taken out.

## Cost
None.

## What was tried and failed
Nothing.

## Attempts to break the fix
A hostile reading found nothing. It did find a change to a test that was not listed. The planted bug "a bad model is refused for another reason" in `bugs.toml`
had its pattern narrowed, because the refusal after a panic made the old one match twice. It edits the same line as before, so it is as strict.
