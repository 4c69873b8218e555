package bench

import (
	"fmt"
	"slices"

	"github.com/tallyboard/tallyboard/internal/bench/workload"
	"github.com/tallyboard/tallyboard/internal/cohort"
	"github.com/tallyboard/tallyboard/internal/wire"
)

// promises each return a sentence for every breach that a history shows.
var promises = []func(*workload.Plan, *history) []string{
	flawsAreRefused,
	savedStaysVisible,
	scoresNeverChange,
	scoresWereAskedFor,
	cohortsExposeNobody,
	nodesDoNotCrash,
	membersComeBack,
	onlyLiarsAreBlamed,
	theCheckerFindsNothing,
}

func flawsAreRefused(_ *workload.Plan, h *history) (broken []string) {
	reasons := map[workload.Outcome]wire.Reason{
		workload.RefusedMalformed: wire.Reason_REASON_BAD_MODEL,
		workload.RefusedOverQuota: wire.Reason_REASON_QUOTA,
	}
	for _, a := range h.attempts {
		reason, flawed := reasons[a.Expect]
		switch {
		case a.refusal != nil && a.final != nil:
			broken = append(broken, fmt.Sprintf("%v was refused, and is on the ledger", a))
		case flawed && (a.confirmation != nil || a.final != nil):
			broken = append(broken, fmt.Sprintf("%v was saved, and should have been %s", a, a.Expect))
		case flawed && a.refusal != nil && a.refusal.Reason != reason:
			broken = append(broken, fmt.Sprintf("%v should have been %s, and was told: %v", a, a.Expect, a.refusal))
		}
	}
	return broken
}

func savedStaysVisible(_ *workload.Plan, h *history) (broken []string) {
	for _, r := range h.reads {
		if !r.absent {
			continue
		}
		if a := h.attempts[r.Arrival]; a.confirmation != nil && a.saved < r.Due {
			broken = append(broken, fmt.Sprintf("%v was saved at %.3f s, and unknown to a read made at %.3f s", a, a.saved.Seconds(), r.Due.Seconds()))
		}
	}
	return broken
}

func scoresNeverChange(_ *workload.Plan, h *history) (broken []string) {
	for _, a := range h.attempts {
		if versions := len(h.shown.versions[a.submission]); versions > 1 {
			broken = append(broken, fmt.Sprintf("%v was shown with %d different scores", a, versions))
		}
	}
	return broken
}

func scoresWereAskedFor(_ *workload.Plan, h *history) (broken []string) {
	sent := map[string]bool{}
	for _, a := range h.attempts {
		sent[a.submission] = a.sent != 0
	}
	for submission := range h.shown.versions {
		if !sent[submission] {
			broken = append(broken, fmt.Sprintf("submission %.12s has a score, and nobody sent it", submission))
		}
	}
	slices.Sort(broken)
	return broken
}

func cohortsExposeNobody(plan *workload.Plan, h *history) (broken []string) {
	cohorts := make([][][]int, len(plan.Challenges))
	for _, a := range h.attempts {
		for _, s := range h.shown.versions[a.submission] {
			hospitals, _ := h.cohortOf(s) // a name that is false makes the score wrong, and covers nobody
			if k := plan.Challenges[a.Challenge].MinHospitals; len(hospitals) < k {
				broken = append(broken, fmt.Sprintf("%v was scored on %d hospitals, and K is %d", a, len(hospitals), k))
			}
			cohorts[a.Challenge] = append(cohorts[a.Challenge], hospitals)
		}
	}
	for i, c := range plan.Challenges {
		leak, err := cohort.Exposed(cohorts[i], c.MinHospitals)
		if err != nil {
			broken = append(broken, fmt.Sprintf("the scores of %s may expose a hospital: %v", c.Name, err))
		}
		if leak != nil {
			var names []string
			for _, hospital := range leak.Hospitals {
				names = append(names, h.hospitals[hospital])
			}
			broken = append(broken, fmt.Sprintf("the scores of %s can be combined to expose %v", c.Name, names))
		}
	}
	return broken
}

func nodesDoNotCrash(_ *workload.Plan, h *history) (broken []string) {
	for _, crash := range h.crashes {
		broken = append(broken, crash.Error())
	}
	return broken
}
