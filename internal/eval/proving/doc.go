// Package proving ties proofs of inference to a challenge. It builds every statement from the ledger,
// so that a hospital, a member and a receipt's verifier all mean the same one.
//
// [Admit] checks a submitted file. If it is an integer model, its reports must be proved, and everyone gets its [Model] with [ModelOf].
//
// A hospital makes its feature commitments with [NewTestSet], and enrols them on the ledger. For each model:
//
//  1. [TestSet.Commit] evaluates it on every record, and commits to the results.
//  2. Unless the proof is exact, the hospital sends [Results.Digest] to the members, who toss the coin that picks its sample.
//  3. It encrypts [Results.Counts], and [Results.Prove] shows that those are the totals of the committed results,
//     and that the sampled results are the model's.
//
// A verifier reads the feature commitments with a [Cache], and checks reports with [Check].
// That takes the model's weights, which the receipt does not have: see docs/explanation/threat-model.md.
package proving
