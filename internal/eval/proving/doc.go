// Package proving ties proofs of inference to a challenge. It builds every statement from the ledger,
// so that a hospital, a member and a receipt's checker all mean the same one.
//
// A hospital puts its records on the challenge's scales with [NewTestSet], and at enrolment uploads
// [TestSet.Columns] with the members. [Admit] says whether a submitted model's reports must be proved.
// If so, the hospital gets the [Model] with [ModelOf], and calls [TestSet.Count] and [TestSet.Prove].
//
// A verifier checks each hospital's columns with a [Verified], and then its reports with [Check].
// That takes the model's weights, which the receipt does not have: see docs/threat-model.md.
package proving
