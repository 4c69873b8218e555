//go:build !unix

package durable

// canChange exists here so that the receipt checker builds for a browser, where it writes no file.
func canChange(string) bool { return false }
