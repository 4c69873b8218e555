package tallies

import (
	"context"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// keptTosses is how many shares, and how many sets of paths, a member keeps. All that it needs of one is asked for as its block ends.
const keptTosses = 64

// tosses keeps what the answers to one block's commitments have in common. It is safe for concurrent use.
type tosses struct {
	paths *lru.Cache[underRoot, map[uint32][]byte] // by tally

	signing sync.Mutex
	shares  *lru.Cache[underRoot, *wire.Signed] // by sharing
}

type underRoot struct {
	root   [wire.HashSize]byte
	number uint64
}

// An inclusion places a commitment under a block's root.
type inclusion struct{ root, path []byte }

func newTosses() *tosses {
	t := new(tosses)
	// These refuse only a size below 1.
	t.paths, _ = lru.New[underRoot, map[uint32][]byte](keptTosses)
	t.shares, _ = lru.New[underRoot, *wire.Signed](keptTosses)
	return t
}

// locate returns where the first commitment of a form's hospital is, or nil if it is under no root.
func (t *tosses) locate(v *ledger.View, form *form.Form) (*inclusion, error) {
	block, err := v.BlockOf(form)
	if block == nil {
		return nil, err
	}
	name := underRoot{[wire.HashSize]byte(block.Root), form.Tally.Number}
	paths, known := t.paths.Get(name)
	if !known {
		paths, err = v.Paths(form.Tally, block)
		if err != nil {
			return nil, err
		}
		t.paths.Add(name, paths)
	}
	return &inclusion{block.Root, paths[form.Enrolment.Seat]}, nil
}

// shareOfBlock returns this member's signed share of a block's toss, under the key of a form. No two keys have a sharing in common.
func (w *Worker) shareOfBlock(f *form.Form, root []byte) (*wire.Signed, error) {
	name := underRoot{[wire.HashSize]byte(root), uint64(form.Sharing(f.Key))}
	w.tosses.signing.Lock()
	defer w.tosses.signing.Unlock()
	if share, known := w.tosses.shares.Get(name); known {
		return share, nil
	}
	share, err := w.signCoinShare(f, ledger.AnswerBlock, root)
	if err == nil {
		w.tosses.shares.Add(name, share)
	}
	return share, err
}

func (w *Worker) signCoinShare(f *form.Form, answerFor func(*form.Form, *tally.KeyShare, []byte) (*wire.CoinAnswer, error), name []byte) (*wire.Signed, error) {
	keyShare, err := w.keyholder.keyShare(form.Sharing(f.Key))
	if err != nil {
		return nil, err
	}
	answer, err := answerFor(f, keyShare, name)
	if err != nil {
		return nil, err
	}
	answer.Generation = w.Replica.Generation().ID()
	return w.key.Sign(w.trust.ID, answer), nil
}

// checkKindOfToss refuses a late report's coin on a tally that is collecting. Those coins can be had for any number
// of commitments, and a recovery can give up the seal that made them harmless. It refuses only once this member is known to be current.
func (w *Worker) checkKindOfToss(ctx context.Context, a *arrival) error {
	if a.report.Coin == nil || a.report.Coin.InBlock {
		return nil
	}
	check := func(v *ledger.View) error { return v.CheckOwnToss(a.form) }
	if w.Replica.ReadCached(check) == nil {
		return nil
	}
	if err := w.Replica.AwaitReadIndex(ctx); err != nil {
		return err
	}
	return w.Replica.ReadCached(check)
}
