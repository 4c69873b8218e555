package enrolment

import (
	"bytes"
	"context"
	"fmt"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// policyToPost returns the policy that the ledger should have.
// A team that joins stays for good, so a moment's lapse cannot be undone. Silence therefore lifts no requirement of approval.
func (st *standing) policyToPost() *wire.Policy {
	posted := st.consent.GetPolicy()
	switch {
	case !st.IsScored() && (st.Retired || (st.AllowPolicy(posted) != nil && st.AllowPolicy(st.Policy) != nil)): // so that no job waits for the hospital
		return nil
	case st.IsScored() && posted.GetRequiresApproval() && st.Policy == nil && !st.LiftsApproval:
		return posted
	}
	return st.Policy
}

func (st *standing) hasNewPolicy() bool {
	return !bytes.Equal(wire.Encode(st.policyToPost()), wire.Encode(st.consent.GetPolicy()))
}

// widensPolicy reports whether training could show more of a patient than under the ledger's policy. Which teams train makes no difference to that.
func (st *standing) widensPolicy() bool {
	next, posted := st.policyToPost(), st.consent.GetPolicy()
	return next.GetBudget() > posted.GetBudget() || (next.GetExactSums() && !posted.GetExactSums())
}

// checkPolicy refuses a training budget that grows beyond the limits. One that the ledger has already may stay.
func (st *standing) checkPolicy() error {
	if budget := st.policyToPost().GetBudget(); budget > st.consent.GetPolicy().GetBudget() {
		return st.Limits.AllowBudget("the training set", budget, st.Delta)
	}
	return nil
}

// postPolicies makes the ledger's policies for some enrolled sets those of the operator. One for a training set that is
// no longer listed is withdrawn, so that no job waits for it.
func (r *registrar) postPolicies(ctx context.Context, standings []*standing) (posted bool, _ error) {
	for _, st := range standings {
		if st.enrolment == nil || !st.hasNewPolicy() || st.checkPolicy() != nil || (st.widensPolicy() && r.checkAccepted(ctx, st) != nil) { // a survey reports those
			continue
		}
		posting, cancel := r.site.Limit(ctx, 1)
		err := r.site.Client.SetPolicy(posting, r.site.Name, st.Panel, st.policyToPost())
		cancel()
		if err != nil {
			return posted, fmt.Errorf("posting the policy for %s: %w", st.Panel, err)
		}
		posted = true
	}
	return posted, nil
}
