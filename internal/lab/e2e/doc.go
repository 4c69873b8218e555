// Package e2e tests the real binary, with every member and hospital in a process of its own.
//
//	make test-e2e
//
// Each test starts its own consortium, and as many run at once as the machine has room for.
// Tests wait for conditions and assert nothing about speed. Every expected count is worked out in
// the clear by clear_test.go, which uses none of the code that a hospital counts with.
//
// A test fails if a node crashes, panics or reports a data race. It then prints the end of each
// node's log, and leaves the consortium's folder in place.
package e2e
