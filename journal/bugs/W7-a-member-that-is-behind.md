# W7: a member that was one block behind accused an honest hospital

**Status:** fixed in pass 1

**Found by:** the review of commit ba3a578 that began the correctness passes.

## How it showed
A hospital got its coin just after a resharing. A member that had yet to run that block called the good report false, and with f liars
the hospital went on record and was barred.

## Cause
`proving.Check` turned "the key has had no sharing 2" into the verdict of a false proof. A later change had `Form.Sent` refuse such a
report first, which ended the accusation. But `Check` still gave that verdict, and the member counted the refusal against the hospital's
rate of bad reports.

## Fix
- `Check` gives no verdict on a coin whose sharing its form does not know.
- A member answers a report from a later sharing with "not current", which costs the hospital nothing, and the hospital tries again.
- A member refuses a hospital's key or seat, on a report or a commitment, only once a quorum has confirmed that it is current.

## Tests
`proving.TestAMemberThatIsBehindCallsNoGoodReportFalse` and `tallies.TestAMemberThatIsOneBlockBehindAccusesNoHonestHospital` failed
without the fix. `tallies.TestAMemberThatIsBehindAHandoverAccusesNoHonestHospital` passed already. The third point has no test of its own.

Tests that changed: the first two were ported to `proving.Verdict`. The second now also wants the answer "not current".

## Cost
One round trip among members before such a refusal. Not measured.

## What was tried and failed
Nothing.

## Attempts to break the fix
A hostile reading looked for other ways in which a member that is behind could call a good report false: a later enrolment, a widening of the noise,
a new key, and the evidence of another member's accusation. It found none: enrolments are frozen before a tally exists, and each of the others ends in a refusal that is no verdict.
The changed tests were not compared.
