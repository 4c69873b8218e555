// Package verify is the area of evidence that is checked offline, against the trust file alone.
// It may import areas host to eval, but nothing that uses the network or a database or runs a model,
// so that it builds for a browser and can be reviewed by itself. Nor may it import a prover, or the ledger's rules:
// it reads the ledger's state, and builds the form of a report.
//
//	score       a published row, with its names, metrics and what its proofs leave open
//	receipt     checks the evidence for one score, in named steps
//	jobreceipt  checks the evidence for a trained model, which is a receipt for each round
//	board       ranks a challenge's scores
package verify
