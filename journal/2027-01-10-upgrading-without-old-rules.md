# Upgrading members that cannot run old blocks

## The problem

Version 4 runs only its own rules. Members that are stopped under load differ by a block, or hold one that was decided and never run, and until now they levelled by running it.
With the released programs, pausing all four members under load left their disks at different heights once in 11 to 146 tries, even when the pause was timed to find that. So it is rare enough to pass a casual test, and will happen to somebody.

## Options

| option | verdict |
| --- | --- |
| Old members approve `member rules 4`, and stop before that block | Not possible. Every released `member rules` refuses a version that it does not know, so the new program would have to speak three old links for this one call. It would also leave a second path for folders that were simply stopped. |
| Operators sign today's recovery | Its plan needs all members at one height, which they can no longer reach. It also asks twelve operators for a command that has nothing for them to decide. |
| The next block of the old chain migrates | A member that had run that block under the old rules would sign two checkpoints at one height, and be recorded as a liar. |
| Go on from the highest state that anyone holds | Nobody can check it, so one liar could choose the state. |
| **Members find the base themselves, and sign a recovery from it** | Built. Operators stop, install and start. |

## Why it loses nothing

Confirming, showing and decrypting each take a quorum that has run the block. A member signs a base only if its folder is intact and it has run nothing later, and it shuts old programs out of the folder first.
So a quorum's signatures show that no later block was confirmed, and that none will be. A decided block that up to f members ran is given up. With f liars, that is 2f shares of any sum that it sealed, and the threshold is the quorum.

The base is the newest head that more than f members hold. A block is decided only once a quorum has run the one before, so with everyone heard that is one of the top two heads. More than f holders leave no quorum behind them, so members that hear different subsets cannot choose differently.
The plan lists no attendees or tickets, so it is the same after any restart, and each member signs only one.

With a member away and the others split, as at 8, 7 and 7, no rule can tell whether block 8 was confirmed: one of the two at 7 may be lying. The members then wait, and say so. This is the price: the old program levels them, and the new one cannot.

## Changing nothing

Opening a database rewrites its log and its notes, after which versions 1 and 2 cannot be trusted with it. So the member reads a copy that shares its tables by hard links, and builds the new ledger beside the old one. The swap is the rename that snapshots already use.
The migration is first tried on that copy, since a failure after the signatures would leave no program that could run the ledger.

## The base and the audit

The base is kept in the database as the parts of a snapshot, so backups, scrubbing and the handling of damage cover it with no new code. A file beside it would have saved a copy at each restore, and needed all three again.
A member on an empty disk fetches it first, which took 5.3 to 7.3 s for 50,000 scores, and so never runs without it.

From the state alone, the audit's checks of budgets and of second scores cannot judge the old blocks, because the state forgets earlier limits, bests and cohorts. They are left out for those blocks, and the audit says so. All 27 stored ledgers then pass every check, through the migration and 50 blocks more.

## The pause

`make bench-age SCORES=50000`: version 3's code makes the ledger and runs it, with four members and five hospitals on five cores of a shared machine. Seconds from the first stop:

| | the ledger answers | a new score |
| --- | --- | --- |
| a restart of version 3 | 1.1, 1.0, 1.1 | 2.6, 2.6, 2.5 |
| the upgrade | 6.5, 7.0, 6.0 | 8.1, 8.5, 7.8 |

The database grew from 378 to 483 MiB. The time was not taken apart, nor measured from versions 1 and 2.

## Wrong guesses

- A new field in the plan seemed the plain way to mark an upgrade. But released verifiers check the recoveries before the version, so they would have called a new receipt false, and not said to upgrade. The mark is an attendee that is no member.
- The first rule for the base had a third condition, that no lower base could still get a quorum. It follows from the count of holders.
- Pausing members at random moments took 687 tries to leave two of four ahead. The test now pauses them on a write of the first, and gets the member that is behind by stopping it early.
- A lost disk took 39 to 64 s to return after the upgrade, which looked like the base's cost. It is mostly the recent blobs: with 6,000 scores that took 33 s after an upgrade, and 41 and 51 s without one.
