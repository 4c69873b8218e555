package inbox

import (
	"bytes"
	"cmp"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const (
	// MaxBytes bounds a request as it is sent: a motion, a sample and their envelope.
	MaxBytes        = form.MaxEntryBytes + form.MaxSampleBytes + 4<<10
	maxContactBytes = 200
)

// A Request has passed [Check]. Nothing in it shows who sent it, which the operator must confirm by its fingerprint.
type Request struct {
	*wire.JoinRequest
	Key     []byte // that signed it, and is to be admitted
	Inviter *wire.Member
	Expires time.Time // its code

	sent *wire.AskRequest
}

// Check refuses a request unless a member on the roster has invited it, and the key that it asks for has signed it.
// The node must also see that the code has not expired, and that its holder is the caller.
func Check(consortium []byte, roster *wire.Roster, sent *wire.AskRequest) (*Request, error) {
	inviter := identity.MemberByKey(roster, sent.GetGrant().GetAuthor())
	if inviter == nil {
		return nil, wire.Refuse(wire.Reason_REASON_NOT_ALLOWED, "this code is not from a present member; ask one for another")
	}
	grant, err := identity.Verify[wire.Grant](consortium, sent.Grant)
	if err != nil {
		return nil, err
	}
	if len(sent.GetRequest().GetPayload()) > form.MaxEntryBytes {
		return nil, wire.Refuse(wire.Reason_REASON_MALFORMED, "a challenge's terms may have %d bytes", form.MaxEntryBytes)
	}
	asked, err := identity.Verify[wire.JoinRequest](consortium, sent.Request)
	if err != nil {
		return nil, err
	}
	r := &Request{JoinRequest: asked, Key: sent.Request.Author, Inviter: inviter, Expires: time.UnixMilli(grant.ExpiresMs).UTC(), sent: sent}
	key, sample := asked.GetHospital().GetKey(), asked.GetChallenge().GetSample()
	if spec := asked.GetChallenge(); spec != nil {
		key, err = spec.Organiser, form.CheckSpec(spec)
	} else {
		err = identity.CheckCard(asked.GetHospital())
	}
	switch {
	case err != nil:
		return nil, err
	case len(grant.Code) != len(r.Key) || !bytes.Equal(asked.Code, grant.Code) || !bytes.Equal(key, r.Key):
		return nil, wire.Refuse(wire.Reason_REASON_BAD_SIGNATURE, "the key in this request has not asked to use this code")
	case len(asked.Contact) > maxContactBytes:
		return nil, wire.Refuse(wire.Reason_REASON_MALFORMED, "a contact may have %d bytes", maxContactBytes)
	case (sample == nil && len(sent.Sample) > 0) || (sample != nil && !proto.Equal(sample, ledger.SampleOf(sample.Name, sent.Sample))):
		return nil, wire.Refuse(wire.Reason_REASON_MALFORMED, "this is not the sample that the request names")
	}
	return r, nil
}

// Name returns that of the hospital or the challenge.
func (r *Request) Name() string { return cmp.Or(r.GetHospital().GetName(), r.GetChallenge().GetName()) }

// Sample returns the file that a challenge names, or nil.
func (r *Request) Sample() []byte { return r.sent.Sample }
