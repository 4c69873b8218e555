// Package segment scores the masks that a model draws against a hospital's own: Dice, surface Dice and HD95, as MONAI gives them.
//
// A model never sees a true mask. In the sandbox, [Pack] turns its output into one bit for each voxel of each region.
// Outside, a [Judge] holds those bits against the truths, which package records wrote with [AppendTruth],
// and keeps only each patient's bounded integers.
package segment
