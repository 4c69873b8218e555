package ledger

import (
	"slices"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/state"
	"github.com/tallyboard/tallyboard/internal/protocol/protofield"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A block bears the time at which the one before it was decided, so the first after an outage is as old as that. The rules cannot tell,
// and members can. They keep an entry out of blocks while one of its deadlines lies between the ledger's time and their clocks.

// deadlines has each kind of entry that time alone can make too late, apart from by its expiry.
var deadlines = map[protoreflect.Name]func(v *View, author []byte, entry *wire.Entry) []int64{
	"approve": func(v *View, _ []byte, e *wire.Entry) []int64 { return v.deadlinesOfMotion(e.GetApprove().GetMotion()) },
	"train": func(v *View, _ []byte, e *wire.Entry) []int64 {
		return append(v.closeOf(e.GetTrain().GetChallenge()), DayEnd(Day(v.At().TimeMs)).UnixMilli())
	},
	"choose": func(v *View, _ []byte, e *wire.Entry) []int64 {
		t, err := v.Submission(e.GetChoose().GetSubmission())
		if state.Rethrow(err) != nil {
			return nil
		}
		return v.closeOf(form.ChallengeOf(t.Panel))
	},
	"enrol": func(v *View, _ []byte, e *wire.Entry) []int64 {
		if panel := e.GetEnrol().GetPanel(); v.isFinal(panel) {
			return v.closeOf(form.ChallengeOf(panel))
		}
		return nil
	},
	"shortlist": func(v *View, _ []byte, e *wire.Entry) []int64 {
		if challenge := state.Challenges.Get(v, e.GetShortlist().GetChallenge()); challenge != nil {
			return []int64{ShortlistDueMs(challenge.Spec)}
		}
		return nil
	},
	"redeem": func(v *View, author []byte, _ *wire.Entry) []int64 {
		return []int64{state.Codes.Get(v, state.BytesID(author)).GetExpiresMs() + 1}
	},
}

var entrySteps = (*wire.Entry)(nil).ProtoReflect().Descriptor().Oneofs().ByName("step")

// MayHaveDeadlines reports whether an entry's payload is of a kind that has any. It decodes nothing, since most of a block is vouches.
func MayHaveDeadlines(payload []byte) bool {
	for field, rest, ok := protofield.Cut(payload); ok; field, rest, ok = protofield.Cut(rest) {
		if step := entrySteps.Fields().ByNumber(field.Number); step != nil && deadlines[step.Name()] != nil {
			return true
		}
	}
	return false
}

// Deadlines returns the times from which the rules would judge a signed entry otherwise. One of 0 is none.
func (v *View) Deadlines(data []byte) (_ []int64, err error) {
	defer state.Catch(&err)
	signed, _ := wire.Decode[wire.Signed](data)
	entry, _ := wire.Decode[wire.Entry](signed.GetPayload()) // the rules refuse a malformed one at any time
	step := entry.ProtoReflect().WhichOneof(entrySteps)
	if step == nil || deadlines[step.Name()] == nil {
		return nil, nil
	}
	return deadlines[step.Name()](v, signed.Author, entry), nil
}

func (v *View) closeOf(challenge string) []int64 {
	return []int64{state.Challenges.Get(v, challenge).GetSpec().GetClosesMs()}
}

func (v *View) deadlinesOfMotion(motion *wire.Motion) (timesMs []int64) {
	for _, approvedMs := range state.Ballots.Get(v, state.BytesID(MotionID(motion))).GetApprovedMs() {
		timesMs = append(timesMs, approvedMs+approvalLifeMs+1)
	}
	if spec := motion.GetAdmitChallenge(); spec != nil {
		timesMs = append(timesMs, firstAppointment(spec))
	}
	return slices.Concat(timesMs, v.closeOf(motion.GetAmendChallenge().GetChallenge()))
}
