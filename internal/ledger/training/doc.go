// Package training is the arithmetic of joint training. It has no disk, network or clock, and from
// the scaled features on it uses only integers, so every party gets the same bits.
//
// A job is a chain of tallies, called rounds. Make its [Plan] with [NewPlan]. Then, for each round:
//
//  1. Each hospital gets its counts from [Plan.Counts], and proves [Plan.Statement] about them.
//  2. The counts of a cohort are summed and decrypted, like those of any tally. A coin picks the signs of any noise.
//  3. Anyone gets the next [State] from [Plan.Advance].
//
// In round 0 the counts are random lots, and their sum gives the first weights. The lots are
// encrypted until the cohort is sealed, so nobody can steer those weights. In each later round the
// counts are the sum of the records' clipped gradients, plus an offset.
//
// Package export writes the weights as ONNX. docs/reference/protocol/training.md gives every formula.
package training
