// Package site is who a hospital is, and its ways to the members: the identity key, the trust file, and proved readings of the ledger.
// After [Open], open the folder's history before reading anything.
package site

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyboard/tallyboard/internal/client"
	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	"github.com/tallyboard/tallyboard/internal/host/original"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/checkpoint"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/version"
	"github.com/tallyboard/tallyboard/internal/protocol/version/datafolder"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const (
	// AskTimeout bounds a question to the ledger, which the client would otherwise ask for ever.
	AskTimeout = 20 * time.Second
)

// A Site is who this hospital is, and its ways to the members. It is safe for concurrent use.
type Site struct {
	Name      string
	Data      string // the folder
	Witness   string // a file outside it
	Key       *identity.Key
	Trust     *identity.Trust
	KeptTrust string               // the path of a copy with the handovers that the hospital has seen
	Verifier  *checkpoint.Verifier // the client's
	Client    *client.Client
	// Certificate is that of the newest duties, or nil.
	Certificate atomic.Pointer[wire.Certificate]

	patience time.Duration
	refused  atomic.Bool
	troubled chan struct{} // holds a token once a call has failed

	mu      sync.Mutex
	members map[*link.Link]*Member // those that it has met
}

// Open reads the key and the trust file. It asks no member anything.
func Open(cfg *settings.Config) (_ *Site, err error) {
	if err := cfg.Check(); err != nil {
		return nil, err
	}
	if err := datafolder.Check(cfg.Data, version.HospitalData); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	s := &Site{Name: cfg.Name, Data: cfg.Data, patience: cmp.Or(cfg.Patience, AskTimeout), troubled: make(chan struct{}, 1), members: map[*link.Link]*Member{}, KeptTrust: filepath.Join(cfg.Data, identity.KeptTrust)}
	s.Key, err = identity.ReadKey(cfg.Key)
	if err != nil {
		return nil, err
	}
	s.Trust, err = identity.ReadTrust(cfg.Trust)
	if err != nil {
		return nil, err
	}
	s.Trust, err = s.Trust.Resume(s.KeptTrust)
	if err != nil {
		return nil, err
	}
	s.Witness = original.WitnessPath(cfg.Witness, cfg.Key, s.Key.Public(), s.Trust.ID)
	s.Client, err = client.New(s.Trust, s.Key, cfg.Routes)
	if err != nil {
		return nil, err
	}
	s.Verifier = s.Client.Verifier()
	return s, nil
}

func (s *Site) Close() { s.Client.Close() }

// Limit returns a context that ends once the members have had time for so many questions.
func (s *Site) Limit(ctx context.Context, questions int) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, s.patience*time.Duration(questions))
}

func (s *Site) Read(ctx context.Context, query *wire.Query) (*ledger.View, error) {
	ctx, cancel := s.Limit(ctx, 1)
	defer cancel()
	view, err := s.Client.Read(ctx, query)
	s.NoticeRefusal(err)
	return view, err
}

func (s *Site) AboutSelf() *wire.Query {
	return &wire.Query{About: &wire.Query_Hospital{Hospital: s.Name}}
}

// ReadSelf returns this hospital's record, in a view that also has its enrolments.
func (s *Site) ReadSelf(ctx context.Context) (*ledger.View, *wire.Hospital, error) {
	view, err := s.Read(ctx, s.AboutSelf())
	if err != nil {
		return nil, nil, err
	}
	record, err := view.Hospital(s.Name)
	if err != nil {
		return nil, nil, err
	}
	if !bytes.Equal(record.Card.Key, s.Key.Public()) {
		return nil, nil, fmt.Errorf("the members admitted %s with another key; check the name and the key in the settings", s.Name)
	}
	if record.Revoked {
		return nil, nil, ledger.Revoked(&wire.Party{Name: s.Name})
	}
	return view, record, nil
}

// ReadStep returns a step of a centred round, and all the finalists of its final, whether or not it has them.
func (s *Site) ReadStep(ctx context.Context, number uint64) (step *wire.Tally, finalists []*wire.Tally, _ error) {
	view, err := s.Read(ctx, &wire.Query{About: &wire.Query_Tally{Tally: number}})
	if err == nil {
		step, err = view.Tally(number)
	}
	if err != nil {
		return nil, nil, err
	}
	final, err := view.Final(form.ChallengeOf(step.Panel))
	for _, number := range final.GetTallies() {
		finalist, unread := view.Tally(number)
		finalists, err = append(finalists, finalist), cmp.Or(err, unread)
	}
	return step, finalists, err
}

// NoticeRefusal notes an error for [Site.WasRefused], if it says that the ledger has forked or has moved to newer rules.
func (s *Site) NoticeRefusal(err error) {
	if IsTooOld(err) || wire.ReasonOf(err) == wire.Reason_REASON_FORK || link.Refusal(err).GetReason() == wire.Reason_REASON_FORK {
		s.refused.Store(true)
	}
	if err != nil {
		wait.Nudge(s.troubled)
	}
}

// Troubled gives one receiver a token after [Site.NoticeRefusal] has had any error.
func (s *Site) Troubled() <-chan struct{} { return s.troubled }

// IsTooOld reports whether err says that the ledger has rules which this program does not know.
func IsTooOld(err error) bool {
	_, tooOld := errors.AsType[*version.TooOld](err)
	return tooOld
}

// WasRefused reports whether there has been such an error since the last call.
func (s *Site) WasRefused() bool { return s.refused.Swap(false) }
