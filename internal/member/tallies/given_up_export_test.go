package tallies

import "context"

// GiveUpCheck takes a report in, and calls meanwhile while its batch would be reading its form. It then gives the check up,
// and reports whether the form was written to.
func (w *Worker) GiveUpCheck(ctx context.Context, blob []byte, meanwhile func()) (written bool, _ error) {
	a, err := w.identify(ctx, blob)
	if err != nil {
		return false, err
	}
	read := a.form.Tally
	meanwhile()
	err = w.keepIfPublished(a, context.Canceled)
	return a.form.Tally != read, err
}
