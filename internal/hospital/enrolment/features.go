package enrolment

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"

	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/hospital/recordset"
)

// comparedFolder, in the data folder, has how each enrolled set differs from its challenge's sample, so that a restart
// need not fetch that. Nothing in it is synced, since a file that is lost or cut short is made again.
const comparedFolder = "compared"

// checkFeatures refuses enrolled records that a model could recognise, unless the settings allow that today.
func (r *registrar) checkFeatures(ctx context.Context, st *standing) error {
	if st.Limits.AllowRecognisableRecords {
		return nil
	}
	d, err := r.fromSample(ctx, st.set)
	if err == nil && d == nil && !st.Limits.Refused.RecognisableRecords {
		return nil
	}
	return allowFeatures(st.Limits, d, err)
}

// fromSample returns how well a set can be told from the public sample, or nil if there is too little to compare.
func (r *registrar) fromSample(ctx context.Context, set *recordset.Set) (d *records.Difference, _ error) {
	if set.Spec.Sample == nil {
		return nil, nil
	}
	path := filepath.Join(r.site.Data, comparedFolder, fmt.Sprintf("%x-%x", set.Commitment, set.Spec.Sample.Hash))
	if known, found := r.compared[path]; found {
		return known, nil
	}
	if kept, err := os.ReadFile(path); err == nil && json.Unmarshal(kept, &d) == nil {
		return d, nil
	}
	sample, err := r.publicSample(ctx, set.Spec)
	if err != nil {
		return nil, err
	}
	d = differenceOf(set, sample)
	r.compared[path] = d
	if encoded, err := json.Marshal(d); err == nil && !r.onCommand {
		_ = os.Mkdir(filepath.Dir(path), 0o700) // the next start otherwise compares again
		_ = os.WriteFile(path, encoded, 0o600)
	}
	return d, nil
}
