// Package tally adds up hospitals' counts under a key that no one party holds.
// It has no disk, network or clock. A tally goes through these steps:
//
//  1. Report. A hospital encrypts its counts and proves a [Statement] about
//     them, with tallyprover.Report.
//  2. Check. Each member checks reports in batches, with [Key.CheckReports],
//     against statements that it builds itself from the ledger.
//  3. Sum. Once the ledger has sealed a cohort, each member calls [Key.Sum], or
//     [Accumulator.Sum] if it has added the reports up as they came. If they
//     carry noise, members toss a coin and add it with [Sum.WithNoise].
//  4. Share. Each member publishes tallyprover.Share of that sum.
//  5. Decrypt. Anyone checks the shares with [Sum.CheckShares] and gets the counts
//     from any t of them with [Sum.Decrypt], or checks counts that someone else
//     claims with [Sum.CheckCounts].
//
// Each step takes a type that only the step before it can make, so there is no
// way to sum an unchecked report, share a given ciphertext or counts without
// their noise, or decrypt with an unchecked share. Which reports make a cohort is for the ledger to say.
//
// A hospital ties its reports to its test set with anchors: see [Key.CheckEnrolment].
// Keys come from package dkg, and in tests from package tallytest.
// docs/reference/protocol/keys.md gives every encoding and equation.
package tally
