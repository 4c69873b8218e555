# W800: a withdrawal that stops a set shows the members its moment

**Status:** open. Members learn when a hospital's set stopped, but not why, nor anything of the patient.

**Found by:** an independent test of `8e9f50b3`, which traced a real node's writes.

## How it showed
A hospital had enrolled in a challenge that allows no withdrawals, and had not yet reported on it. So `hospital withdraw` lacked its terms, and took the patient. The node stopped that set, rightly, and wrote to the members 2 ms later.

## Cause
Whenever the gate first refuses a set, it has the keeper survey the ledger at once. A withdrawal that the terms allow refuses nothing, and sends nothing.

## Fix
None yet. Such a refusal needs no survey, but the keeper also repeats its surveys while any set is refused. The members would still see the stop itself, at the next score.

## Tests
Marked as expected to fail: `enrolment.TestAWithdrawalThatStopsASetAsksNoMemberAtThatMoment`.
