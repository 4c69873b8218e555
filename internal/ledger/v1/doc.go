// Package v1 is version 1 of the ledger's rules, frozen. It runs the blocks from before a ledger's switch to
// version 2, for a member that catches up and for an audit. Package ledger calls it, and nothing else should.
//
// Change no behaviour here or in the packages below, even to mend a bug: a block must give the root that
// a quorum signed for it. Package lab/golden replays stored ledgers to see that it does.
package v1
