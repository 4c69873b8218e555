# P1281: what honest parties had signed in lost blocks could put them on record as liars

**Status:** fixed.

**Found by:** the independent reading of the fix for [P1280](P1280-vouches-from-lost-blocks.md), which lists all that is signed.

## How it showed
Each case takes a recovery that gives blocks up. None gives a wrong score.

| what is brought again | by whom | what followed | seen |
| --- | --- | --- | --- |
| a deal, once another change has its ceremony's number | anyone | its member was on record for a bad deal | on real nodes |
| a commitment, once its tally has other strides | a hospital or a member | its hospital was on record for two commitments | on real nodes, with a digest made by hand |
| a decryption share, once the key is reshared under the same number | a member | honest members would join the accusation | in a unit test |
| a report, once its tally is sealed under another key or enrolment | a member | likewise | by reading |
| a coin's share, once its tally's or sharing's number means another | a hospital | its member is on record for a false share | by reading |
| `ready` | anyone | a handover goes ahead though its newcomer lacks the blobs | by reading |
| `working`, `unreachable` | anyone | a hospital claims or misses another tally, or is given less time | by reading |

## Cause
These name tallies, ceremonies and heights by number, and a recovery uses numbers again.

## Fix
P1280's rule now covers whatever speaks by number: it names its generation, and members refuse an entry that is or brings one of another. Nothing changes on a ledger that was never recovered.
Reports and shares are evidence by their hashes, so there the member that would join an accusation makes the check.

| option | why not |
| --- | --- |
| Every entry names its generation | Requests name things by name or hash, and expire. A liar can also wrap another's lost words in a fresh entry |
| Shares name their generation | They are in every receipt, and their sum binds them in all but one case |

## What is left
A lie from before a recovery that was not yet on record may now go unrecorded. So may a false share that reached at most f members, on a tally sealed before a recovery, once the roster has changed. Neither counts in a score.

## An independent reading
It found no fault. All of this was only read. The tests below, and those of P1200 and P1280, each ran once and passed.

| question | answer |
| --- | --- |
| Can a member's own entry lack its generation? | No. Vouches, deals, `ready`, `unreachable` and coin answers all take it from the replica |
| Can a hospital keep an old one? | Only until its next duties, which come at least every 5 s. Its owed tasks then start again. Until then its commitment is told to wait, and its sign of life is sent again |
| Can a hospital spoil a proposer's vouch? | No. A numbered commitment waits to be brought only after its generation is checked, and only canonical bytes decode |
| Does what was kept from before the base still count? | Yes. A first commitment is rebuilt with the generation that it named, and a new request is matched to it by its digest. No receipt holds a signed commitment or coin answer, and an audit replays only accepted entries |
| Can members disagree? | No. The verdict depends only on an entry's bytes and the replica's generation |
| Do the 35 bytes fit? | Yes. A deal's envelope takes about 165 of its 256 bytes, and 1,000 commitments about 213,000 of an entry's 262,144 |
| Is there a way round the two checks of evidence? | None was found. A member takes a share only from its author, and accuses nobody over a late report |

After a recovery, a member that leaves the generation out of a false coin share stays off the record. It could already do so by spoiling its signature.
A hospital whose first commitment is numbered and from before the base gets no coin for a second one, but is not put on record or barred for it.
The lab's liars and the outside check's fronts keep the fields that they do not change. The outside check's false deals name no generation, which is right only because their scenario has no recovery.

## Tests
`e2e.TestLostDealsPutNoHonestMemberOnRecord`, `e2e.TestALostCommitmentPutsNoHonestHospitalOnRecord`, `tallies.TestAGoodShareUnderALostSharingIsNoLie` and `tallies.TestOnlyAReportOfThisGenerationIsEvidence` were seen to fail.
The first three also failed for mistakes in the tests. `replica.TestWhatSpeaksByNumberCountsOnlyInItsGeneration` tries each kind of entry.
