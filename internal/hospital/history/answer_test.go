package history

import (
	"testing"

	"github.com/tallyboard/tallyboard/internal/hospital/site"
)

func TestAFolderAnswersOneQuestionInEachStep(t *testing.T) {
	s := &site.Site{Data: t.TempDir()}
	for _, c := range []struct {
		panel, step, question string
		isAnswered            bool
	}{
		{"a/test", "sums", "top 12", true},
		{"a/test", "sums", "top 12", true},
		{"a/test", "sums", "top 13", false},
		{"a/test", "sums", "top 12", true},
		{"a/test", "lengths", "top 0", true},
		{"b/test", "sums", "top 13", true},
	} {
		restarted := &Memory{site: s}
		if err := restarted.Answer(c.panel, c.step, []byte(c.question)); (err == nil) != c.isAnswered {
			t.Errorf("%v gives %v", c, err)
		}
	}
}
