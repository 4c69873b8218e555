// Package confined runs a team's model in the hospitals' sandbox, for package trial.
//
// It is apart from that package because the sandbox starts the running program again, which only Tallyboard's own programs may do.
package confined

// absent is the reason why the sandbox could not start.
type absent struct {
	error
	mayPass bool
}

// MayPass reports whether the machine has a sandbox all the same.
func (a absent) MayPass() bool { return a.mayPass }
