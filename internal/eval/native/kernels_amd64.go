//go:build !purego

package native

import "golang.org/x/sys/cpu"

// The kernels have no portable twins, since on other processors the runtime rounds differently and runs every model itself.
var supported = cpu.X86.HasAVX2 && cpu.X86.HasFMA

// wideVectors says whether the runtime's own vectors hold 16 numbers and not 8, which changes the order of some sums.
var wideVectors = cpu.X86.HasAVX512F

// These are laneOps. A comparison gives 1 or 0.

func add(out, a, b, c *column)
func subtract(out, a, b, c *column)
func multiply(out, a, b, c *column)
func divide(out, a, b, c *column)
func greater(out, a, b, c *column)
func equal(out, a, b, c *column)
func absolute(out, a, b, c *column)
func truncate(out, a, b, c *column)

// multiplyAdd gives a·b + c, rounded once.
func multiplyAdd(out, a, b, c *column)

// maximum gives a if a > b, and otherwise b, which is so if either is NaN.
func maximum(out, a, b, c *column)

// minimum gives a if a < b, and otherwise b.
func minimum(out, a, b, c *column)

// choose gives b where a is 1, and c where it is 0.
func choose(out, a, b, c *column)

// powerOfTwo gives 2 to the power of the whole number in the low bits of a, which is from -127, for 0, to 127.
func powerOfTwo(out, a, b, c *column)

// denseStrip computes a strip of an even number of units. It takes the start of that strip in the first column.
// For each pair of units, weights has a pair for each input and then a pair of biases.
//
//go:noescape
func denseStrip(first *float32, in, out []value, weights []float32)

// flushDenormals makes this thread read and write denormal numbers as zero, and returns its earlier setting.
// A processor may take a hundred times as long over them, and a model can choose which records meet one.
func flushDenormals() uint32

func restoreDenormals(setting uint32)
