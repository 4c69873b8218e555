# W512: an audit whose own link dropped said that an honest ledger had failed

**Status:** fixed in pass 4

**Found by:** an independent test of the clients and the readers of files, on real nodes.

## How it showed
The auditor's proxy was killed while receipts were fetched. `audit` failed every score, and told its user to show that to the members.

## Cause
Evidence that nobody gave in time was a finding, whether or not any member could be reached.

## Fix
Silence is a finding only if the members answer another call both before and after a second try. Otherwise the audit ends with `unreachable`, and no verdict.

## Tests
`audit.TestAnAuditThatIsCutOffGivesNoVerdict`, seen to fail without the fix. The first case was run again, and ended with `unreachable`.

## Cost
Evidence that is really withheld takes twice as long to become a finding.

## What was tried and failed
Nothing. A link that is down for both tries, and up for both calls between and after them, still looks like members that withhold.

## Attempts to break the fix
An independent attempt on real nodes got no verdict when the link dropped in a score's receipt, a pass when it came back in time, and a finding when every member had lost the evidence.
An honest ledger still failed in 6 of 6 cuts in a training job's receipt, and in 3 of 5 audits with `--timeout 5s` over a link of 60 to 90 kB/s.

Both were then mended. A job's receipt goes the same way as the rest, and a lack of evidence counts only if over f members have failed to give it, and not while their answers may be on the way.
An audit that is given up now keeps what it had found, so that members cannot escape that by silence (`audit.TestAnAuditThatIsCutOffKeepsWhatItFound`). The new cases were seen to fail before, and on real nodes no cut or slow audit of 15 failed the ledger.
That costs a verdict where members sit on a call for evidence and never answer: the audit then ends unfinished.

An independent attempt on that saw no cut or slow link fail an honest ledger, with one member of four down or with a lone member. Evidence that all had lost was still a finding, but with one of them paused the audit ended unfinished.
An honest ledger still failed in 5 of 24 audits with `--timeout 5s`, where a link of about 50 kB/s dropped once for 0.3 s: a broken connection counts as a member's failure, though its next answer is on the way.

Now only a failure that a member itself sent counts, and not a broken link. The test has that case, and on real nodes none of 18 such audits failed the ledger.
By reading, an auditor whose own disk was full during a wide receipt also got a finding. A receipt now needs no disk.

An independent attempt on that saw none of 18 slow audits with a drop fail an honest ledger, and evidence that all had deleted was still a finding.
But with every member's evidence damaged in place, 3 of 3 audits ended unfinished and blamed a slow link, where the client from before the second fix gave a finding. The reports are fetched inside the receipt's check, whose error is dropped.

A later attempt deleted a score's reports and shares at all four members, and paused one. Both audits, with `--timeout 10s` and with the default, ended with the finding. A busy member was not tried.
