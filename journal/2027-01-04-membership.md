# Changing the members

## The problem

A consortium outlives its members, but the trust file is handed out once. Every part took the roster from that file.
A change must keep the collective key, since hospitals' enrolments are under it, keep scoring, and leave every receipt
checkable by someone who has only the first file. The options below were weighed on paper; only the last section has runs.

## Proving who the members are

| option | why not |
| --- | --- |
| A new trust file for each roster | Everyone must fetch it by a second channel, and old receipts need the old one. |
| The old roster's certificate on the block that switches | Certificates are gathered in passing, and members skip heights. If that one is missed and the old member is gone, the line is broken for good. |
| The approvals of the motion | A motion whose newcomer never starts must be overruled, so one roster can approve two successors. |
| **Members sign the change once more, on the ledger, when it can no longer be overruled** | Chosen. It costs one block. |

The handover is then part of the state, so a snapshot has it and an audit replays it. It holds the change and not the whole
roster. Reads and streams leave out those that the caller has; a receipt has them all.

## Keeping n fixed

A change swaps one member, sets t, or both. So f and the quorum never move under a count that is half done, and a client can
think in *places*: each call goes to whoever holds the place now. Retries, hedging and the hospital's couriers needed no change.
The price is that a consortium cannot grow or shrink.

Restarting each member at the switch would have been less code. But all switch in the same block, so it would have been an outage.

## What was easy to get wrong

- **Rule 10 across the switch.** A member is current if a quorum is not ahead of it, because any two quorums share an honest
  member. Quorums of two rosters need not: from {a, b, c, d} to {a, b, c, e}, the new {a, b, e} can certify while the old
  {b, c, d} say that nothing has happened, with only b lying. So a member that is ready to hand over answers no poll. That in turn
  would have stopped for good a consortium that restarted just then, so signing the handover does not wait to be current.
- **Counts in flight.** f liars before and f after can be f+1 different parties. The retired member is struck from every open count.
- **An honest share looks false after a resharing,** since its proof is bound to the sharing. So a share names its sharing, and one
  from another is dropped, not accused. A score names the sharing that opened it.
- **Admitted, but not open.** Emptying such a challenge's panel would let its organiser open it before the hospitals were back,
  and the last few could then never join, since latecomers come K at a time. They keep their seats, and may enrol the same
  commitment again under the new key even after it opens.
- **A liar can strand itself,** with a bad deal to itself and a late complaint. Each rescue would add a record to every receipt,
  so a member gets one for each key and roster. After that it takes a quorum.

## Signing twice

Blocks carry none of CometBFT's evidence ([recovery.md](2027-01-04-recovery.md)), and the rules import none of its code. They parse the
signed bytes of a vote with a message of our own, and a test makes those bytes with CometBFT. A signature on a checkpoint used to
travel with only its height, which proves nothing to anyone else, so it now travels with the checkpoint.

It is caught only if one honest member sees both statements. For votes, consensus tends to bring them together. A member that
sends each peer a different checkpoint, and only one, is not caught; it also gains nothing by it.

## How it was checked

With four members as real processes, on a shared and very busy 32-core machine:

- A member was replaced while a client kept submitting. Of 62 submissions, 5 were saved before the handover and published after
  it, and all had the right counts from every hospital. Then a founder was killed, so that each block and score needed the
  newcomer, and another came back from an empty disk and the first trust file.
- A dead member was replaced by a newcomer that started from a snapshot, with t going from 3 to 2 and back.
- Two processes ran with one key, each linked to part of the honest members. Its double vote went on record, and no score changed.

One run with twelve members and five hospitals took 8.4 s from the first approval to the new key, and then scored with three
more members dead. A handover was 827 bytes, and a receipt grew from 137 kB to 150 kB, most of it the record of the resharing.

Three checks that were already there found something. A member no longer answered a call made with its own key. The audit
took the new key of an unopened challenge for a change of its terms; it now allows that, and instead finds any challenge that
opens with an earlier roster's key. And the first receipt checker to know of sharings took the key from its ceremony whenever
the stored one disagreed, so a forged stored key passed unread.

## What stays weak

Ceremonies run one at a time, and each waits 10 s for a dealer that is down, so replacing a dead member takes that long for each
key in use. No challenge ever closes, so no key is ever let go, and each change adds one. Each resharing adds its record to the
receipts of later scores. For what old shares can open, see the [threat model](../docs/explanation/threat-model.md#after-a-change-of-members).
