# S624: doctor counts the founders after a change of size

**Status:** fixed.

**Found by:** the outside check, in *drawn-changes-from-12*.

## How it showed
While the ledger was stopped, `doctor member` said "0 of 12, and it takes 9" among ten members. It learnt of handovers only from proved answers, and there were none.

## Fix
`doctor member` and `doctor hospital` also read the handovers that the node keeps in its data folder. With an empty folder they know only the trust file, until a peer has told the node.

## Tests
`e2e.TestDoctorCountsThePresentMembersWhileTheLedgerIsStopped`.
