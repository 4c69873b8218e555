# W800: a withdrawal that stops a set shows the members its moment

**Status:** fixed.

**Found by:** an independent test of `8e9f50b3`, which traced a real node's writes.

## How it showed
A hospital had enrolled in a challenge that allows no withdrawals, and had not yet reported on it. So `hospital withdraw` lacked its terms, and took the patient. The node stopped that set, rightly, and wrote to the members 2 ms later.

## Cause
Whenever the gate first refuses a set, it has the keeper survey the ledger at once. A withdrawal that the terms allow refuses nothing, and sends nothing.

## Fix
No refusal over who has withdrawn leads to a survey. A new `id_column`, which was the one such refusal that a survey could mend, is now read when the settings change.
We had thought that the keeper also repeats its surveys while a set is refused. It does not. Nor are the streams reset, since the command lacks a set's terms only before that has a seat that is ready.
The members still see the stop itself, at the set's first score.

## Tests
`enrolment.TestAWithdrawalThatStopsASetAsksNoMemberAtThatMoment` and `TestAnotherColumnOfIDsIsReadBeforeAnyoneWithdraws`.
