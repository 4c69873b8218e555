# Versions and rolling upgrades

2027-01-04

## The problem

Nothing had a version. With two of four members upgraded from 84877bb to 833ab68, nothing was scored and all four said "ready". After a full upgrade,
old receipts and `audit` failed. No fix could have reached a running consortium.

## Decisions

**The rules' version is in the checkpoint.** It could have been a record in the state. But then a client must decode state before it knows whether it can,
and an old one calls the answer false. In the checkpoint it is read first, and a quorum has signed it, so one lying member cannot tell a client to upgrade.

**A receipt's version is that same number.** A number of its own in front would let receipts change without a switch. But members could then hand out a format
that teams cannot yet read, and a forger could turn "invalid" into "upgrade" by changing one byte. The price is that clients must upgrade at every switch,
even one that changes nothing that they read.

**A new field is recognised by its number.** The danger in a mixed consortium is an entry that the new program accepts and the old one cannot decode.
A test in each rule would be forgotten once, and that would be a fork. A protobuf option on each field would do, but must also be remembered. So a field
of version v has a number from 1000·v, and one check refuses all that are not in force. It costs nothing unless the program is newer than the rules.

**Links state their versions in the TLS certificate.** A header would cover only the calls that use HTTP, and ALPN picks one protocol and cannot say which
end is too old.

**An old member takes part in the vote that will stop it.** It must, or it would part from the others at the motion instead of at the switch. Only the command
refuses to approve a version that its program does not know.

**Each tally records the version of its integer model.** We first thought that the rules' version would do for that too. But a receipt has the checkpoint of
the day on which it is fetched, which may be after a switch, so nothing would have told a verifier which rule of rounding to apply to an older tally.

**Real nodes made the golden ledger.** The scenarios of the ledger's tests would have been less work, but a developer accepts their new output with one flag. This one is never made
again. Its 134 blocks reach 62% of the rules' statements, with a lie, an absence, a second score, a final, training and a handover, and it has eleven receipts. Charging two units of
quota for a submission fails it. A change to the rules that it does not reach, which are mostly refusals, is caught only by the scenarios.

## What this does not allow

- A change to `Checkpoint`, `Certificate` or how they are signed, to the trust file's id, or to the group and hash of old proofs.
- A CometBFT whose own blocks or links cannot be mixed with this one's. That takes a halt of all members.
- Going back after a switch, or dropping old rules from the code while anyone audits from the first block.
- A change in the number of members.
- A fix to a rule in secret: it is in the programs for as long as the quorum takes to upgrade.
