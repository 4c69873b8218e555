// Package doctor checks whether a machine is fit to be a member, a hospital or a team's client.
//
// Each check is a function that returns a [Finding], and leaves nothing changed. They try the real
// thing where they can: a model in the sandbox, a sync to the disk, a proved read from each member.
// [Survey] asks the members once, for both [Reachability] and [Clock].
package doctor

import (
	"fmt"

	"github.com/tallyboard/tallyboard/internal/protocol/identity"
)

// Verdict is the outcome of a check.
type Verdict string

const (
	OK   Verdict = "ok"
	Warn Verdict = "warn" // it works, but less well than it should
	Fail Verdict = "fail"
)

// Finding is what one check found. Unless all is well, Detail says what to do about it.
type Finding struct {
	Check   string  `json:"check"`
	Verdict Verdict `json:"verdict"`
	Detail  string  `json:"detail"`
}

func found(check string, verdict Verdict, format string, args ...any) Finding {
	return Finding{check, verdict, fmt.Sprintf(format, args...)}
}

// Optional turns a failure into a warning, for a party that can do without what was checked.
func (f Finding) Optional(because string) Finding {
	if f.Verdict == Fail {
		return found(f.Check, Warn, "%s (%s)", f.Detail, because)
	}
	return f
}

// Key reads an identity key, and sees that other users cannot.
func Key(path string) Finding {
	key, err := identity.ReadKey(path)
	if err != nil {
		return found("key", Fail, "%v", err)
	}
	return found("key", OK, "%s, with the fingerprint %s", path, identity.Fingerprint(key.Public()))
}
