//go:build !linux || !cgo

package doctor

// Runtime says that this build has no ONNX Runtime.
func Runtime() Finding { return found("runtime", Fail, "only the build for Linux runs models") }

// Sandbox says that this build has no sandbox.
func Sandbox() Finding { return found("sandbox", Fail, "only the build for Linux has a sandbox") }
