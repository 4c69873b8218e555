package checker

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const (
	// comeBack is how long a member has, once the load is over, to give what it is asked for.
	comeBack    = time.Minute
	readTimeout = 2 * time.Minute // for the whole ledger
	readsAtOnce = 32
	retryAfter  = 250 * time.Millisecond
)

// Finish ends the watch, once the load and the faults are over, and returns its history. It looks for
// secrets in all that it fetches. What the consortium fails to give is a finding, and no error.
func (w *Watcher) Finish(ctx context.Context, schedule Schedule) (*History, error) {
	defer w.Close()
	h := &w.history
	h.Schedule = schedule
	w.settle(ctx)
	w.Close()
	h.End = time.Now()

	reading, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	ledger, err := w.readLedger(reading)
	h.LaterRosters = w.members.known()[1:]
	if err != nil {
		w.found(Finding{NeverLost, fmt.Sprintf("the ledger cannot be read after the run: %v", err)})
		return h, ctx.Err()
	}
	secrets, err := NewSecrets(ctx, w.Plan, w.World)
	if err != nil {
		return nil, err
	}
	h.Ledger, h.Clear = ledger, secrets.clearCounts(ledger)
	w.found(secrets.searchLedger(ledger)...)
	w.found(secrets.searchReceipts(w.askEveryone(ctx, ledger))...)
	return h, ctx.Err()
}

// settle waits for the scores of the checker's own team, for which nobody else does.
func (w *Watcher) settle(ctx context.Context) {
	if w.Team == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, backlogLimit)
	defer cancel()
	defer context.AfterFunc(ctx, w.stop)()
	w.racing.Wait()
	// What is still pending when this gives up is judged from the ledger.
	_ = w.readAny(ctx, 0, consortiumQuery, func(s *state) {
		if agenda := new(wire.Agenda); s.read(agenda, "agenda") && len(agenda.Collecting)+len(agenda.Decrypting) > 0 {
			s.err = errors.New("scores are pending")
		}
	})
}

var consortiumQuery = &wire.Query{About: &wire.Query_Consortium{Consortium: new(wire.Empty)}}

// fromAny tries the members in turn, beginning with a given one, until one succeeds or ctx ends.
func fromAny(ctx context.Context, members []*observer, first int, try func(*observer) error) error {
	for i := first; ; i++ {
		o := members[i%len(members)]
		err := try(o)
		if err == nil {
			return nil
		}
		if !wait.For(ctx, retryAfter) {
			return fmt.Errorf("%s: %w", o.member, err)
		}
	}
}

// readAny gives look a state that is as new as any seen so far.
func (w *Watcher) readAny(ctx context.Context, first int, q *wire.Query, look func(*state)) error {
	height := w.height.Load()
	return fromAny(ctx, w.observers, first, func(o *observer) error {
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		stateProof, err := o.api.Read(ctx, &wire.ReadRequest{Query: q, MinHeight: height})
		if err != nil {
			return err
		}
		s := verifyStateProof(w.members, stateProof)
		if s.err == nil && s.at.Height < height {
			return fmt.Errorf("it answers from height %d, below %d", s.at.Height, height)
		}
		look(s)
		return s.err
	})
}

func (w *Watcher) readLedger(ctx context.Context) (*Ledger, error) {
	l, agenda, directory := &Ledger{Panels: map[string]*Panel{}, Jobs: map[string]*wire.Job{}}, new(wire.Agenda), new(wire.Directory)
	roster := new(wire.Roster)
	err := w.readAny(ctx, 0, consortiumQuery, func(s *state) {
		s.read(roster, "roster")
		l.Top = s.at
		s.read(agenda, "agenda")
		s.read(directory, "directory")
	})
	if err != nil {
		return nil, err
	}
	raise(&w.height, l.Top.Height)
	rosters := w.members.known()
	l.Handovers = handoverHeights(rosters, roster)
	w.observers = slices.DeleteFunc(w.observers, func(o *observer) bool { return !rosters[l.Top.Roster].has(o.member) })

	var work errgroup.Group
	work.SetLimit(readsAtOnce)
	work.Go(func() error {
		return fromAny(ctx, w.observers, int(uint64(w.Plan.Seed)%uint64(len(w.observers))), func(o *observer) (err error) {
			l.Blocks, err = o.readBlocks(ctx, l.Top)
			return err
		})
	})
	for i, planned := range w.Plan.Challenges {
		p := &Panel{Name: testPanel(planned.Name)}
		l.Panels[p.Name] = p
		work.Go(func() error {
			return errors.Join(fromAny(ctx, w.observers, i, func(o *observer) error { return o.readChallenge(ctx, planned.Name, p) }), w.readBases(ctx, planned.Name, p, l.Top))
		})
	}
	l.Tallies, l.Lies = make([]*wire.Tally, agenda.Tallies), make([]*wire.Lie, directory.Lies)
	for i := range l.Tallies {
		number := uint64(i + 1)
		work.Go(func() error {
			return w.readAny(ctx, i, &wire.Query{About: &wire.Query_Tally{Tally: number}}, func(s *state) {
				l.Tallies[i] = asOf(s.tally(number), l.Top.Height)
				if l.Tallies[i] == nil && s.err == nil {
					s.err = fmt.Errorf("tally %d of %d is missing", number, agenda.Tallies)
				}
			})
		})
	}
	for i := range l.Lies {
		l.Lies[i] = new(wire.Lie)
		work.Go(func() error {
			return w.readAny(ctx, i, &wire.Query{About: &wire.Query_Lie{Lie: uint64(i + 1)}}, func(s *state) { s.read(l.Lies[i], "lie/%d", i+1) })
		})
	}
	if err := work.Wait(); err != nil {
		return nil, err
	}
	l.tieHistories(w.Plan.Challenges)
	return l, w.readTraining(ctx, l)
}

// readBases gives p those that had begun by a checkpoint.
func (w *Watcher) readBases(ctx context.Context, challenge string, p *Panel, top *wire.Checkpoint) error {
	for epoch := uint32(1); ; epoch++ {
		base, exists := new(wire.Base), false
		query := &wire.Query{About: &wire.Query_Base{Base: &wire.BaseQuery{Challenge: challenge, Epoch: epoch}}}
		err := w.readAny(ctx, int(epoch), query, func(s *state) { exists = s.read(base, "epoch/%s/%d", p.Name, epoch) })
		if err != nil || !exists || base.Began.GetHeight() > top.Height {
			return err
		}
		p.Bases = append(p.Bases, base)
	}
}

// asOf returns a tally as it must have stood at a height, which is nil before it was saved.
func asOf(t *wire.Tally, height uint64) *wire.Tally {
	if t == nil || t.Saved.GetHeight() > height {
		return nil
	}
	then := proto.CloneOf(t)
	if t.Seal.GetAt().GetHeight() > height {
		then.Seal = nil
	}
	if t.Result.GetAt().GetHeight() > height {
		then.Result = nil
	}
	if t.Dropped.GetHeight() > height {
		then.Dropped, then.Grounds = nil, 0
	}
	return then
}

// isSameTally compares what a client saw with the ledger's last word, both cut back by asOf to the lower of their heights.
// Before a seal the noise can be widened, which has no date, so the later of the two may have more of it.
func isSameTally(seen, final *wire.Tally, seenEarlier bool) bool {
	earlier, later := seen, final
	if !seenEarlier {
		earlier, later = final, seen
	}
	if earlier != nil && earlier.Seal == nil && earlier.Widenings < later.GetWidenings() && earlier.NoiseWidth < later.NoiseWidth {
		earlier.NoiseWidth, earlier.Widenings = later.NoiseWidth, later.Widenings
	}
	if earlier != nil && earlier.Seal == nil {
		earlier.AskedAgain = max(earlier.AskedAgain, later.GetAskedAgain())
	}
	return proto.Equal(seen, final)
}

// readBlocks returns the blocks that lead to a checkpoint.
func (o *observer) readBlocks(ctx context.Context, top *wire.Checkpoint) (blocks []*wire.Block, err error) {
	var chain []byte
	for uint64(len(blocks)) < top.Height {
		asking, cancel := context.WithTimeout(ctx, callTimeout)
		page, err := o.api.GetBlocks(asking, &wire.BlocksRequest{From: uint64(len(blocks)) + 1, To: top.Height})
		cancel()
		if len(page.GetBlocks()) == 0 {
			return nil, errors.Join(fmt.Errorf("it gives no block %d", len(blocks)+1), err)
		}
		for _, data := range page.Blocks {
			b := new(wire.Block)
			if err := proto.Unmarshal(data, b); err != nil {
				return nil, err
			}
			blocks, chain = append(blocks, b), digest("history", chain, data)
		}
	}
	if !bytes.Equal(chain, top.History) {
		return nil, fmt.Errorf("its blocks do not lead to the checkpoint at height %d", top.Height)
	}
	return blocks, nil
}

// compareBlocks holds one page of this member's blocks against the ledger's.
func (o *observer) compareBlocks(ctx context.Context, l *Ledger, from uint64) error {
	page, err := o.api.GetBlocks(ctx, &wire.BlocksRequest{From: from, To: l.Top.Height})
	if len(page.GetBlocks()) == 0 {
		return cmp.Or(err, errors.New("it gives none"))
	}
	for i, data := range page.Blocks {
		if height := from + uint64(i); height > l.Top.Height || !bytes.Equal(data, encode(l.Blocks[height-1])) {
			o.found(Finding{OneOrder, fmt.Sprintf("%s gives another block %d than the ledger's", o.member, height)})
			break
		}
	}
	return nil
}

// readChallenge fills p, with the whole board.
func (o *observer) readChallenge(ctx context.Context, name string, p *Panel) error {
	p.Rows = nil
	for held := new(wire.Board); ; {
		asking, cancel := context.WithTimeout(ctx, callTimeout)
		page, err := o.api.GetBoard(asking, &wire.BoardRequest{Challenge: name, From: held.Rows, MinHeight: o.height.Load()})
		cancel()
		if err != nil {
			return err
		}
		s, challenge, panel, board := verifyStateProof(o.members, page.StateProof), new(wire.Challenge), new(wire.Panel), new(wire.Board)
		s.read(challenge, "challenge/%s", name)
		s.read(panel, "panel/%s", testPanel(name))
		s.read(board, "board/%s", name)
		p.Spec, p.Seats, p.Rows = challenge.Spec, panel.Seats, append(p.Rows, page.Rows...)
		p.Patched, p.RowsHeight = len(panel.Patches) > 0, s.at.GetHeight()
		extend(held, page.Rows...)
		if s.err != nil || proto.Equal(held, board) {
			return s.err
		}
		if len(page.Rows) == 0 || held.Rows >= board.Rows {
			return fmt.Errorf("its rows of %s are not those of its state proof", name)
		}
	}
}

// askEveryone has each member give every board, and some blocks and receipts, the oldest among them, whatever
// befell its disk. It returns the receipts, by tally.
func (w *Watcher) askEveryone(ctx context.Context, l *Ledger) map[uint64]*wire.Receipt {
	ctx, cancel := context.WithTimeout(ctx, comeBack)
	defer cancel()
	published := slices.DeleteFunc(l.scores(), func(t *wire.Tally) bool { return t.Result == nil })
	var mu sync.Mutex
	receipts := map[uint64]*wire.Receipt{}
	var asking sync.WaitGroup
	for i, o := range w.observers {
		must := func(what string, try func(*observer) error) {
			if err := fromAny(ctx, []*observer{o}, 0, try); err != nil {
				w.found(Finding{MembersComeBack, fmt.Sprintf("%v after the run, no %s from %v", comeBack, what, err)})
			}
		}
		asking.Go(func() {
			for _, from := range []uint64{1, 1 + l.Top.Height*uint64(i+1)/uint64(len(w.observers)+1)} {
				must(fmt.Sprint("block ", from), func(o *observer) error { return o.compareBlocks(ctx, l, from) })
			}
			for _, c := range w.Plan.Challenges {
				must("board of "+c.Name, func(o *observer) error { return o.readChallenge(ctx, c.Name, new(Panel)) })
			}
			if len(published) == 0 {
				return
			}
			for _, place := range slices.Compact([]int{0, i * len(published) / len(w.observers), len(published) - 1}) {
				t := published[place]
				must(fmt.Sprint("receipt of tally ", t.Number), func(o *observer) error {
					r := o.readReceipt(ctx, t)
					if r == nil {
						return errors.New("it gives none that is good")
					}
					mu.Lock()
					defer mu.Unlock()
					receipts[t.Number] = r
					return nil
				})
			}
		})
	}
	asking.Wait()
	return receipts
}
