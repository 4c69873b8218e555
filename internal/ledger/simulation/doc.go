// Package simulation holds only tests. They drive the ledger's real rules through schedules of
// late, repeated, missing and false entries, check the promises from outside after every block,
// and then heal everything and require every score.
//
// A second kind of schedule adds changes of members, with real resharing, and revocations and training.
// A third adds opening and closing times, and a final. A fourth adds noise, under a tight budget.
// A fifth draws several challenges on the same records, each with its own choice of hospitals.
//
// A seed fixes a schedule, but no key. A failure prints its seed:
//
//	go test ./internal/ledger/simulation -seed 1234      # replay one
//	make test-simulation                                 # 10,000 fresh ones of each kind
//
// Hashes stand in for blobs, which the rules never see. Consensus is not simulated: it is taken
// to give one order, and an honest proposer to include every entry that has reached it.
package simulation
