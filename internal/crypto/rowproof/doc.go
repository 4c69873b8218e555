// Package rowproof checks that each of a vector of encrypted counts is within its bound, and that public linear
// constraints hold, by one proof for the whole vector. A report is the ciphertexts, then the proof.
//
// The proof arranges known parts in a way that has not been peer reviewed.
// docs/reference/protocol/row-proof.md gives the equations, in the symbols that this code uses, and
// the arguments for soundness and hiding.
//
// Package rowprover makes reports, and [Layout], [Challenges] and [Equations] are exported for it alone. A verifier builds the prover's
// Statement and calls Verify, or VerifyBatch for many reports. The verifier must:
//
//  1. Take the key and every part of the statement from the ledger, never from
//     the prover.
//  2. Put in Context everything that the report must not be moved away from,
//     the prover's identity above all.
//  3. Use as an anchor only a ciphertext that the same prover has proved before,
//     under the same key and with that bound.
//
// Every function is safe for concurrent use, and runs on the caller's goroutine.
package rowproof
