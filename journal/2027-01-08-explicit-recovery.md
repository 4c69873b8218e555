# Explicit recovery: the ledger stops, and only its operators restart it

## The problem

Version 1 inferred a restore from files' times of birth, from what peers recalled, and from clocks. When it saw too few original folders it waited 3 s,
and went on. That caused 70 bugs, 12 of them open. The worst, [L220](bugs/L220-a-survivor-out-of-reach.md), lost four published scores in six runs of six:
of four members one fell behind, two started on empty folders, and the fourth was cut off. Most of the proofs that no fix was possible assumed that
a restore must go on unattended. etcd, CCF, TigerBeetle and CockroachDB all stop and ask.

## Options for one lost disk

| rule | heals without operators while | needs |
| --- | --- | --- |
| version 1: ask a quorum what it recalls | q − 1 others answer: 2 of 4, 8 of 12 | recalled locks, silent rounds and proofs of lock, and still forks ([L102](bugs/L102-liars-and-an-absent-witness.md)) |
| wait for n − q + f + 1 original folders | 3 of 4, 7 of 12 | the same changes to locking, since the member votes again at a height where it may have voted. Not built |
| **post a nonce, and vote only above its block** | q others vote: 3 of 4, 9 of 12 | nothing of consensus |

The third was chosen. Its proof is one sentence: every forgotten vote was cast before the nonce was drawn, and so before that block was decided.

**It costs availability.** A lost disk is one of the f faults until its member has joined. With f others down, the ledger waits for one of them, where
version 1 went on. About sixteen end-to-end tests relied on that. Each now sees the ledger wait, brings the absent member back, and requires the same result.
The benchmark's checker counts a lost disk as a fault until a quorum of others is up.

## Worse losses

Members that may not vote still fetch every block that any one of them can prove. So they come to hold the same ledger by themselves, and
`member recover` only has to name it. Each member works the plan out alone, from its own peers, so no operator has to trust another's file.
The plan's hash is the generation's id. It is in CometBFT's chain id and in each checkpoint, and outside the state, so an audit replays the same blocks
and a ledger under version 1 of the rules can be recovered too.

## The model

`recovery/model_test.go` tries every order of votes, rounds, lost disks, joins and one recovery, with f liars that sign everything. It takes Tendermint as given.
It has no rival plans, handovers or hospitals, and checks only safety.

| members | heights | lost disks | states | in the suite |
| --- | --- | --- | --- | --- |
| 4 | 2 | 2 | 578,507 | yes |
| 4 | 1 | 3 | 253,416 | yes |
| 4 | 2 | 3 | 3,011,729 | no: 10 s |
| 7 | 1 | 1 | 171,367 | yes |
| 7 | 1 | 2 | 1,944,919 | no: 9 s |

No state breaks a promise. Each of six rules was then taken out, and the model found a breach at both sizes. It was written after the code, and changed it twice:

- A member that had not joined still signed checkpoints of decided blocks, which seemed harmless. But it can vote in a new generation, lose its disk, and then help
  a liar to certify a block of the old one. It now signs none.
- With over 2f intact folders, the plan said that nothing was at risk. A block can get its last signature after the plan is made, if liars help and a signer has lost
  its disk. The plan now speaks only of what was saved before it.

## Wrong guesses

- **A ticket on disk.** A plan lists a random ticket for each member, so that nobody can replay it to restored backups. At first that was a stamped file. But deleting
  `ledger`, or `original` after a snapshot, left it good, and the member could vote twice in the new generation. It now lives only in the process. So a restart during the
  signing changes the plan.
- **Any signed plan may be followed.** An independent check found that the members which a plan left out can come back in time, and the old generation go on.
  A liar could then draw every later empty folder into the dead one. A member that has been shown a block after the base now also wants a block of the new generation.
  Stopping each signer's votes was the other cure, but one hasty operator would then have taken a good member out.
- **Hospitals that stop at a fork protect their budgets.** Reports that had counted at the base need no hospital, and would be decrypted a second time, over another cohort.
  Dropping every unsealed tally would lose saved submissions even in a move that loses no block. So a generation's first block asks for the reports again, and each hospital
  decides. At first that raised the width of the noise by 1, which left out exact counts and training; a counter in the report covers all three. [P300](bugs/P300-a-second-seal-after-a-recovery.md) has what that left, and its fix.
- **Members may answer as soon as a generation begins.** Until its first block their proofs were of the base, which names no recovery. On a busy machine a hospital with no memory
  asked just then, and retired nothing. A new generation now certifies only its own blocks.
- **CometBFT can begin at any height.** It can, but it panics at a start if it had stored such a chain's first block and not the state after it. An independent run of repeated disasters found that.
- **Founding can be a step of its own.** That broke every script that follows version 1's guide. So a new key's first `member init` founds too. `keygen` leaves a mark that
  no copy keeps, that any use of the key removes, and that lapses in a day. Without the mark it takes `member found`, so a doubt never lets a member vote.
  Within that day, an independent check still founded twice from a backup of hard links, and in the first place after a copy of the key had been used. Both are cases of P80.
- **Height 0 means no restore.** That left [P142](bugs/P142-a-quorum-on-empty-folders.md) open after a recovery from empty folders.

## What stays

Skip rounds stay for [L151](bugs/L151-a-block-withheld-from-one-member.md), and so does passing on a proof of lock whose round was skipped. A snapshot of a whole disk still passes for the original
([P80](bugs/P80-snapshots.md)), unless a peer happens to hold a later vote. It counts among the f faults.
