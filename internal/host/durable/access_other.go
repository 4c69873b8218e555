//go:build !unix

package durable

// canChange is false on Windows and in a browser, where a folder cannot be synced.
func canChange(string) bool { return false }
