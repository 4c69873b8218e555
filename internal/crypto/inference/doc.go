// Package inference checks a proof in zero knowledge, with no trusted set-up, that the
// counts in a report's ciphertexts are a public model's results on a hospital's
// enrolled records.
//
// The hospital commits to every record's outcome, and proves that the counts are
// exactly the totals of those outcomes, by each record's enrolled row. A coin that
// it could not foresee then picks one record in each stride, and on those it proves
// that the outcome is the model's. So a few records can be misreported unnoticed,
// and [Bound] says how many. With [Strides] of 1 the proof is exact.
//
// A record may be counted in several tables, with a row and an outcome in each. It is
// then sampled once, and one circuit shows all of its outcomes.
//
// It composes published protocols in a way that has not been peer reviewed.
// docs/reference/protocol/inference.md gives the equations, whose symbols the code uses, and the
// arguments for soundness and hiding.
//
// A verifier must:
//
//  1. Take every part of a [Subject] from the ledger.
//  2. Put in its Context everything that the proof must not be moved away from.
//  3. Unless the proof is exact, check that the coin was tossed for the proof's
//     [Digest], and that the hospital could get a coin for no other.
//  4. Call [Verify] or [VerifyBatch]. Or call [VerifyApartFromCiphertexts], and check the
//     claims that it returns along with the row proofs.
//
// Every function is safe for concurrent use.
//
// Package inferenceprover makes the proofs. [Layout], [Public], [Function] and the fields of a [Model] are what both sides
// work out from the statement. They are exported for that package alone.
package inference
