package trial

import (
	"errors"
	"fmt"

	"github.com/tallyboard/tallyboard/internal/eval/prepare"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// IsUntried reports whether a trial's error means only that the model itself was not run.
func IsUntried(err error) bool { return errors.Is(err, ErrCannotRun) || errors.Is(err, ErrNoSample) }

// Verdict takes what [Machine.Run] returned, and gives the bins to submit, or says why the model must not be sent. It may add to the warnings.
// Every program that submits for a team goes by it. With force, no mistake stops the model.
func (r *Result) Verdict(m *prepare.Model, o Options, err error, force bool) (*wire.Bins, error) {
	hasBins := target.WithBins(target.Tables(m.Spec.Targets)) > 0
	switch untried := IsUntried(err); {
	case err != nil && !untried:
		return nil, err
	case r.FarOff != nil && !force:
		return nil, wire.Refuse(wire.Reason_REASON_BAD_MODEL, "the model was not sent, because %v. To send it as it is, add --force", r.FarOff)
	case !untried:
	case !force && (errors.Is(err, errKilled) || (!hasBins && MayPass(err))):
		return nil, fmt.Errorf("%w. It was not sent; try again. To send it untried, add --force", err)
	case !hasBins:
		return nil, nil
	case o.Bins == nil && o.Predictions == nil && !force && MayPass(err):
		return nil, fmt.Errorf("%w. It was not sent; try again. If that goes on, give --risks, with its predictions on some records, or --force", err)
	case r.Bins != nil:
		r.warn("%v. Nothing checks that its score will be near its exact one; see that its output is a risk, and not a logit.", err)
	case force:
		r.warn("%v. It is sent without bins, so its score will have no figure that needs them.", err)
		return m.Complete(binning.Waived())
	default:
		return nil, wire.Refuse(wire.Reason_REASON_BAD_MODEL, "%v. It was not sent, since bins that were not fitted to it could put its score far off. "+
			"Give --sample, with records like the hospitals', or --risks, with its predictions on some. With --force it is sent, and gets no figure that needs bins", err)
	}
	return r.Bins, nil
}
