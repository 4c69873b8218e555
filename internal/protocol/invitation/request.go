package invitation

import (
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// MotionOf returns what members approve to grant a request to join.
func MotionOf(r *wire.JoinRequest) *wire.Motion {
	if spec := r.GetChallenge(); spec != nil {
		return &wire.Motion{To: &wire.Motion_AdmitChallenge{AdmitChallenge: spec}}
	}
	return &wire.Motion{To: &wire.Motion_AdmitHospital{AdmitHospital: r.GetHospital()}}
}
