package enrolment

import "fmt"

// checkKey refuses a challenge whose key no more members could use than may lie. Old shares cannot be taken back,
// so a key keeps the least threshold that it ever had, however far the consortium grows.
func (st *standing) checkKey(faulty int) error {
	if st.leastThreshold > faulty || st.Limits.AllowOutgrownKey {
		return nil
	}
	return fmt.Errorf("the key of %s was once shared among fewer members, and %d of those could decrypt your reports, though the consortium now allows for %d that lie; "+
		"ask the organiser for a new challenge, or if you trust those members, set allow_outgrown_key = true", st.Challenge, st.leastThreshold, faulty)
}
