# R31: three lying members took a command to 1.8 GiB

**Status:** fixed in pass 1

**Found by:** a listing of what hospitals and clients take in.

## How it showed
Listing what a client takes in found it. While the honest members were slow, three of ten answered each read with 128 MiB. `consortium show` reached 1,851 MiB.
Each of a leaderboard's unproved rows could also have 16 KiB more than it needs, which is 1.5 GiB from each liar on a board of 100,000.

## Cause
Every call allowed an answer as large as the widest panel's receipt, and every row a cohort of thousands.

## Fix
- Answers have 33 MiB, and R30's bound for each member. The same attack now reaches 458 MiB.
- A receipt has 8 MiB. If a member has more to send, the client asks the ledger how large the panel's feature commitments are, and allows that much more than 33 MiB,
  for one receipt at a time from each member.
- A row has room only for the seats that its panel has.

On the widest panel, whose honest receipt has 100 MiB, three liars can still each send one as large.

## Tests
`e2e.TestThreeLiarsAnswersCannotExhaustACommandsMemory` failed without the fix, as did the case of the row in `client.TestLongAnswers`. Its other case shows that a wide receipt still comes.

## Cost
A receipt with over 8 MiB beside its reports takes 8 MiB and two round trips more. Not measured.

## What was tried and failed
Nothing.

## Attempts to break the fix
The honest receipt of 660 hospitals with many subgroups was refused, in a test: see [R41](R41-receipts-with-many-anchors.md). By reading, rounds of training, pages of reports and pages of a leaderboard fit their bounds.
Several of the widest receipts at once are [R45](R45-the-widest-receipts-fill-a-client.md).
