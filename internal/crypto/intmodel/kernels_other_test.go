//go:build !amd64 || purego

package intmodel

// EachKernel calls f once for each set of kernels that this processor can run.
func EachKernel(f func(name string)) { f("portable") }
