package consensus

import (
	"fmt"
	"runtime/debug"
)

// This package relies on more of CometBFT than its API promises. Every such assumption is listed here, with the
// file that makes it and the test that guards it. To upgrade CometBFT, read its changes against each of them,
// run those tests and "make test-faults", and only then change reviewedVersion.
//
// These could break silently, and a member could then sign twice or forget a block:
//
//  1. Its write-ahead log is the private field "wal", which it leaves alone if that is set (patch.go).
//     TestARestartReplaysEveryMessageSinceTheLastBlockAndNoOther
//  2. A vote leaves the process only after it has been passed to that log's WriteSync (votelog.go).
//     It counts no second proposal in a round, and takes none for evidence.
//     TestAllLosePowerAndForgetNothingThatTheyHaveSaid, TestRandomLinksWithstandLiarsInConsensus
//  3. It syncs its stores only to order their writes, so one ordered log with no syncs will do (stores.go).
//     TestAllLosePowerAndForgetNothingThatTheyHaveSaid
//  4. A lock on a block ends only with a quorum's prevotes in a later round, for another block or for none.
//     Until then it prevotes for that block. The lock is three fields, which may be cleared while it asks for a vote (prevote.go).
//     TestALockEndsOnAProofWhoseRoundIsSkipped, TestALiarAndALostDiskDoNotForkTheLedger
//  5. It asks for each vote once, and takes a late one through AddVote (withhold.go).
//     TestWithheldVotesAreCastLaterIfTheyMayBe
//  6. Consensus takes decided blocks from us while it runs, by the call that serves its experimental adaptive sync (decided.go).
//     TestADecidedBlockIsTakenHoweverItsProposerEncodedIt
//  7. It holds its state's lock while it asks for a vote, and lets the signer set that vote's time (stamp.go).
//     TestWildClocksNeitherStopTheLedgerNorMoveItsTime
//  8. A proposal and a decided block with one hash have the same time, proposer and transactions (ahead.go).
//     TestAnEarlyRunServesOnlyTheBlockThatItRan
//  9. It gives each message to its log just before it acts on it, on the goroutine that owns its state, and ignores
//     a part of a block at another height. It replays its log one message at a time (screen.go).
//     TestOnlyWhatConsensusTakesInIsLogged, TestARestartKeepsALockThatRestsOnADoubleVote
//
// These would cost time, or stop the member with an error:
//
//  10. Its state after a block can be built from stored parts, and is the same on every member (bootstrap.go, proposers.go).
//     TestADeadMemberIsReplacedFromASnapshotAndTheThresholdChanges
//  11. It reads its timeouts afresh, on the goroutine that signs (pace.go).
//     TestTimeoutsFollowTheUsualStep
//  12. After a panic it stops voting, and says so only in a log line that begins "CONSENSUS FAILURE" (log.go).
//     TestAPanicInConsensusStopsTheMember
//  13. The private type in which it logs a message has the fields of [logged] (patch.go).
//     TestOnlyOwnVotesArePushedAndOnlyOnceTheyAreStored
//  14. The bytes that a vote signs have the layout of wire.Vote, by which the ledger proves double signing.
//     TestTheLedgerReadsTheVotesThatConsensusSigns
//  15. Its reactor can be wrapped, and so can each peer. Gossip sends with Send, and tries again if that fails (gossip.go).
//     TestGossipRepairsWhatNoPushDelivered
//  16. It holds its state's lock while it asks about a proposal (prevote.go).
//     TestABlockThatWasLockedBeforeACloseIsDecidedAfterIt
//  17. A quorum's precommits take it to any later round. It opens such a round for a new sender before it checks the vote (skip.go).
//     TestARestartKeepsALockThatWasTakenAfterManySkips
//  18. A chain may begin at any height, if the application says that it has no block. Only gossip can bring its first (app.go, decided.go).
//     TestAGenerationBeginsAfterItsBaseAndCountsNoEarlierVote, TestAMemberThatIsKilledInAGenerationsFirstBlockStartsAgain
//  19. It asks about each connection's address before the handshake, and about its peer afterwards, even once it has stopped.
//     It closes one that is refused, and gives each half of a handshake 3 s whatever its settings say (engine.go, arrivals.go).
//     TestALiarsSilentConnectionsKeepNobodyUnlinked, TestANodeThatStopsWhileItDialsLeavesNoLinkOpen
//  20. An entry may be taken out of its mempool under that pool's lock, which it does not hold while a block is proposed or run (consensus.go).
//     TestAnEntryThatIsOrderedWhileItIsOfferedStopsNoMember
//  21. Of its timers, only the two that begin a height and a round go by the time of day (steady.go).
//     TestAClockThatIsSetBackLengthensNoPause
//  22. A rate of 0 turns its own limit on links off. It shows the reactor each message's bytes before it decodes them,
//     on the goroutine that reads the link, and its count of a link's bytes includes every packet (steady.go).
//     TestALinkKeepsToItsRateWithoutTheTimeOfDay, TestALinkIsClosedOnlyIfItsBytesAreNoMessages
//  23. It would panic on a precommit for the height before a chain's first, and hang up on a peer that has adopted block 1 and says so (gossip.go).
//     TestNoVoteFromBeforeAGenerationReachesConsensus, TestNoPeerIsToldOfACommitBeforeTheFirstBlock
//  24. Its reactor tells peers of its step only through its switch, and gossip asks whether a peer is running before each pass (calm.go).
//     TestNewsWaitsOnlyInACalm, TestGossipRepairsWhatNoPushDelivered

// reviewedVersion is the version of CometBFT whose source was read for those assumptions.
const reviewedVersion = "v0.40.1"

// checkAssumptions stops a member from starting on a CometBFT that nobody has held against the list above.
// Most of them cannot be tried at a start, so the version stands in for them.
func checkAssumptions() error {
	// The version comes from the build, since the constant in which CometBFT states its own is not kept up to date.
	if build, ok := debug.ReadBuildInfo(); ok {
		for _, module := range build.Deps {
			if module.Path == "github.com/cometbft/cometbft" && (module.Version != reviewedVersion || module.Replace != nil) {
				return fmt.Errorf("this program is safe only with CometBFT %s, and was built with another; build it with the go.mod that it came with", reviewedVersion)
			}
		}
	}
	return nil
}
