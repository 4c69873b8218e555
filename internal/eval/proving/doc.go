// Package proving ties proofs of inference to a challenge. It builds every statement from the ledger,
// so that a hospital, a member and a receipt's verifier all mean the same one.
//
// Package admission checks a submitted file. If it is an integer model, its reports must be proved, and everyone gets its [Model] with [ModelOf].
// A hospital proves them with package modelprover.
//
// A verifier reads the feature commitments with a [Cache], and checks reports with [Check].
// That takes the model's weights, which the receipt does not have: see docs/explanation/threat-model.md.
package proving
