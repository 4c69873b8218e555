# Reviewing and testing the ledger's rules

The rules, receipts, links and replicas were first written without tests. A hostile reading then held them
against the eleven rules, and the tests came from that. Every bug below was found by that reading. Each was then shown by running the
new test against the old code. Neither the simulation nor the fuzzers have found one of their own so far.

## Bugs

| bug | shown by | fix |
| --- | --- | --- |
| A hospital could hold back one score for ever. A delivery that passed over old work was no progress, but it did end a stall, even in the block in which the stall began. | `passing-over.txt` | Such a delivery ends no stall. |
| One false report could leave a score pending for ever. Its hospital owed nothing afterwards, so nobody asked it again, although no cohort could do without it. | `false-reports.txt`; 20 of 200 schedules, with the other fixes in | A tally that cannot be sealed asks again. |
| f censors could make a healthy hospital absent. The f+1 proposers were counted from the start of the wait, when the hospital had nothing to say yet. | `censors.txt`; 12 of 200 schedules | Proposers count only once the time has run out. That adds f blocks to a wait. |
| One proposer alone could run out a round of key generation, and so keep a complaint out. | `key-silent.txt` | The same timer. |
| A latecomer that reported before its cell was formed was made to owe that report again, and could never pay. | `latecomers.txt` | Only seats with no counted report are asked. |
| One member could leave any number of ballots open, and an organiser invite any number of teams. | `TestALiarCannotGrowTheStateForEver` | 4,096 for each member, and 10,000 for each challenge. |
| One member, holding 40 of a team's refused submissions, could fill the team's room for offers. | `offers.txt` | The bound is for each member and team. |
| A quorum-signed false state crashed the receipt checker in 7 ways, and passed it in 5: other members than the trust file's, another team's name, another challenge's terms, a K of 1, and more records than were enrolled. | `TestASignedFalseStateFails` | Each is checked. |
| A member could redirect a caller, who then connected to any address, with no TLS. | `TestAMemberCannotRedirectItsCaller` | Links follow no redirect. |
| A card with no key matched a server with no Ed25519 key. No checked card is like that. | `TestEachEndIsKnownByItsKey` | Refused. |
| The receipt checker did not build for a browser. | `TestTheCheckerStandsAlone` | The system calls of `durable` are behind build tags. |

For the false report, the simpler fix was never to release the hospital. But one that lied on one tally and then delivered
the next would have kept the first waiting for a whole stall time. Asking again only when no cohort exists costs nothing
where there are enough others.

## Can the tests fail?

We planted 10 bugs in the rules, one at a time, such as a quorum of one fewer, cells that are not kept, and no cap on a block's
time. The scenarios caught all 10, and the simulation 9. It missed a submission saved on the wrong day, because no team's clock
ran fast; now some do, and it catches that too. Of 3 bugs planted in the replica, the tests missed one: the liar's flood of
signatures pushed its own forgery out of the window before it was looked at. The test now floods first.

`make test-simulation` played 10,000 fresh schedules in 53 s on a shared 32-core machine, with no failure: 494,247 blocks,
1,042,920 entries, 55,513 scores, 7,382 outages, 5,199 changes of day, 2,030 split cells and 9,544 recorded lies.

## What is still weak

- A lying hospital can cost the others a stall time again and again, by delivering one late report after each.
- A hospital that sends each member a different false report is never put on record. It only stalls.
- A card carries no proof that its sender holds the key, so an organiser can take a hospital's key for a team before that
  hospital is admitted. The hospital must then make a new one.
- The reason why a tally is held is text in the state. Rewording it is a change of the rules.
