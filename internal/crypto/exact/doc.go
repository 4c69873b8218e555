// Package inference proves in zero knowledge, with no trusted set-up, that the
// counts in a report's ciphertexts are exactly a public integer model's results on
// every one of a hospital's committed records.
//
// It composes published protocols in a way that has not been peer reviewed.
// docs/protocol.md gives the equations, and the arguments for soundness and hiding.
//
// A hospital calls [Commit] once, publishes the commitment, and proves a
// [Statement] with no model, which shows that the commitment holds valid records.
// After that it proves a statement for each model. A verifier must:
//
//  1. Take every part of a statement from the ledger, except the ciphertexts.
//  2. Put in Context everything that the proof must not be moved away from.
//  3. Accept a model's proof only for a commitment whose enrolment proof has
//     passed, with the same schema and number of records.
//
// Every function is safe for concurrent use.
package inference
