package doctor

import (
	"fmt"
	"strings"

	"github.com/tallyboard/tallyboard/internal/protocol/identity"
)

// Recovery says whether members find that the ledger needs its operators. It only warns while a quorum answers, since a member can lie.
func Recovery(replies []*Reply) Finding {
	var (
		problems []string
		sayers   = map[string][]string{}
		answered int
	)
	for _, r := range replies {
		if r.err == nil {
			answered++
		}
		if r.problem != "" && sayers[r.problem] == nil {
			problems = append(problems, r.problem)
		}
		sayers[r.problem] = append(sayers[r.problem], r.card.Name)
	}
	if len(problems) == 0 {
		return found("recovery", OK, "no member says that the ledger needs one")
	}
	for i, problem := range problems {
		problems[i] = fmt.Sprintf("by the word of %s: %.1000s", strings.Join(sayers[problem], ", "), problem)
	}
	verdict := Warn
	if answered < identity.Quorum(len(replies)) {
		verdict = Fail
	}
	return found("recovery", verdict, "%s", strings.Join(problems, "\n"))
}
