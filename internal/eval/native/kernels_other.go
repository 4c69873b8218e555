//go:build !amd64 || purego

package native

// Compile declines every model here, so nothing calls these.

const supported, wideVectors = false, false

var (
	add, subtract, multiply, divide, greater, equal, absolute, truncate laneOp
	multiplyAdd, maximum, minimum, choose, powerOfTwo                   laneOp

	denseStrip       func(first *float32, in, out []value, weights []float32)
	flushDenormals   func() uint32
	restoreDenormals func(setting uint32)
)
