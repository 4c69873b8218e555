# The member's parts, and what repairs them

## The problem

The member was one struct of 31 fields, with 116 methods in 25 files. Five loops fetched missing blobs, "from the disk, or else
from a peer" was written six times, and its own tests covered 9% of it, since nothing could be made without making everything.

Two faults hid in that. A wiped member could stay without a score's shares for good, though another member held a good set.
And `/health/whole` answered 200 on a database whose blocks failed their checksum.

## The split

| option | why not, or why |
| --- | --- |
| Several types in one package | Nothing would stop one from reaching into another, which is how the struct grew. |
| Packages that meet through interfaces | A dozen interfaces with one implementation each. Tests would run on fakes of our own code. |
| **Packages that take each other's real types** | Each is tested on a real replica that follows the test ledger. Only the links to other members are played by the test. |

So there are four parts, `blobs`, `tallies`, `recovery` and `api`, and two small packages that they share, `submitter` and `membership`.
Recovery is the exception to testing alone: it is all about other members' consensus, so its test runs four members in one process.

The five loops had differed only in where their list came from: new tallies, old tallies, lies, enrolments, or an empty disk. There is now one
backlog of things that the ledger names, and one function that makes the disk hold one of them. The old loop also read and hashed
every new tally's reports again, just after storing them. The new one asks the pack's index, and leaves reading to the scrub.

## Shares

The ledger names the sets of shares of the first quorum to decrypt. A slower member stores a set of its own, which is just as good, and
nobody could ask for it, since a fetch went by hash. Now a member asks its peers for whatever set they hold, and checks it.

If nobody holds one, each member checks the sealed reports again and makes a new share, and any t make a set. That shows nothing new: the
plaintext is public, and a member still shares only a sum that it has made itself. It needs t members who hold shares of the key
as it was when the score was published. After enough changes of members there may be too few, and a set must then come from a backup.

## Damage

Our first fix read the whole database, so that Pebble would check every checksum. The test still failed: the member said that it was fully
replicated, with seven of its 17 blocks gone. We had guessed that the test had damaged a file which was no longer in use. It had not.

**Pebble 1.1.5 drops the first piece of a table without a word, if that piece fails its checksum during a compaction.** We reproduced it with
20 blocks and one flipped bit: 16 were left, every later checksum held, and no error was reported. So the scrub also hashes the blocks, and
they must lead to the checkpoint. A page of blocks with a hole in it is never served.

The piece that is dropped could hold records of the state instead, so the scrub also walks the state's tree, and compares its leaves with the records.
Until a scrub comes round, such a member can give no false answer, since its proofs would not hold, and the others would not follow it to another root.

We considered repairing a damaged database in place. A member whose disk has just lied should not be trusted to have found all of it, so it names the cure:
delete the ledger's folder. Of 16 kinds of damage to a data folder, three had stopped the member with no cure named, and none with a panic.

## A start

Every start read every blob, which after a year would take hours. The repair loop now saves its progress among the evidence, so a
backup of the one holds the other. A start looks for the newest 256 tallies, and believes the saved progress only if they are all there.
The price: an old blob that is lost while the member is down is found by the next scrub, or by the first request for it, and not at once.
The database is still read at each start, in the background. That holds up `/health/whole`, and neither votes nor answers.
