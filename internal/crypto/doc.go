// Package crypto is the area of threshold ElGamal and of every proof. It may import only area host.
// It touches no disk and no network, and knows no message format: callers give it bytes and a context to bind.
// docs/reference/protocol.md has the equations, in the same symbols.
//
// The encrypted sum, from the ground up:
//
//	scalars     arithmetic on vectors of integers modulo the group's order
//	group       ristretto255, with fast arithmetic in batches
//	transcript  the Fiat-Shamir transcript from which every proof draws its challenges
//	shamir      secret sharing, and interpolation in the exponent
//	rowproof    checks that ciphertexts hold bounded integers which meet linear constraints
//	tally       checks reports and sums them, and decrypts the sum from t shares
//	dkg         generates and reshares the collective key, with no dealer
//	coin        a random value that a threshold of members toss together
//
// The proof that the counts are a model's results:
//
//	intmodel    a model in integers, which gives the same result on every machine
//	inference   checks that proof
//
// Each of those packages holds a verifier, and what both sides work out. Its prover is in a package inside it whose name ends in "prover",
// so that whoever reviews the check of a receipt need read none.
//
// Besides those, merkle is the tree over the ledger's state, parallel spreads a prover's loops over
// cores, and vectors reads the frozen test vectors.
package crypto
