package rogue

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math"
	"sync"
	"time"

	"github.com/tallyboard/tallyboard/internal/client"
	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/hospital/delivery"
	"github.com/tallyboard/tallyboard/internal/lab/workload"
	"github.com/tallyboard/tallyboard/internal/ledger/counts"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/privacy"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// copyPatience is how long a hospital looks for another's report before it sends nothing.
const copyPatience = 3 * time.Second

type rogueHospital struct {
	*liar
	client  *client.Client
	swapped sync.Map // the tallies whose latest report has false results
	tried   sync.Map // the tallies on which it has sent a false commitment
	asked   sync.Map // the tallies and members that have had one since the tally was saved
	isSaved func(ctx context.Context, c *wire.ResultCommitment) bool

	mu     sync.Mutex
	firsts map[uint64][]byte // its first report on each tally, while it splits
}

type askedAbout struct {
	tallyID string
	member  int
}

func newRogueHospital(l *liar, c *client.Client) *rogueHospital {
	isSaved := func(ctx context.Context, commitment *wire.ResultCommitment) bool {
		view, err := c.Read(ctx, &wire.Query{About: &wire.Query_Submission{Submission: commitment.TallyId}})
		if err != nil {
			return false
		}
		number, err := view.TallyOfCommitment(commitment)
		return err == nil && number != 0
	}
	return &rogueHospital{liar: l, client: c, isSaved: isSaved, firsts: map[uint64][]byte{}}
}

// change returns what one member is sent in place of a request.
func (h *rogueHospital) change(ctx context.Context, member int, request *wire.Request) (*wire.Request, error) {
	lie, blob := h.lie(), request.GetReport()
	if lie == workload.Recommit && request.GetCommitment() != nil {
		return h.recommit(ctx, member, request)
	}
	if lie == "" || blob == nil {
		return request, nil
	}
	report, _, err := form.ParseReport(h.trust.ID, blob)
	if err != nil {
		return nil, err
	}
	if member == delivery.Everyone && (lie == workload.Split || (lie == workload.Recommit && report.Coin == nil)) {
		return nil, errors.New("this hospital does not send every member the same")
	}
	switch lie {
	case workload.Stall:
		return nil, errors.New("this hospital keeps its reports to itself")
	case workload.Recommit:
		if _, tried := h.tried.Load(string(report.TallyId)); tried && report.Coin == nil {
			return nil, errors.New("this hospital wants a sample, and keeps an exact proof to itself")
		}
	case workload.Split:
		blob, err = h.split(report.Tally, blob, member%2)
		return &wire.Request{Is: &wire.Request_Report{Report: blob}}, err
	case workload.Cheat:
		if _, isFalse := h.swapped.Load(string(report.TallyId)); !isFalse {
			report.Proved = falsified(report.Proved)
		}
	case workload.Copy:
		report.Proved, err = h.steal(ctx, report)
	}
	return &wire.Request{Is: &wire.Request_Report{Report: form.SignReport(h.trust.ID, h.key, report)}}, err
}

func (h *rogueHospital) underrate(m *model.Model) {
	if h.lie() == Underrate && m.Cost > 10_000 {
		m.Cost /= 150
	}
	if h.lie() == Misfit && m.Cost > 10_000 {
		m.Shape = append(m.Shape, 2)
	}
}

// falsify tells the smallest lie that is certain to be caught: about one record under an exact proof, and about all under a sample.
// The hospital then commits, asks for its coin, encrypts and proves as it always does, so its row proof is good, and so are its totals.
func (h *rogueHospital) falsify(t *wire.Tally, isSampled bool) (every int, _ error) {
	if h.lie() == Misfit {
		return 0, errors.New("this hospital cannot prove the model")
	}
	if by := falseInStep(h.lie(), t.Step); by > 0 {
		return by, nil
	}
	turn := cmp.Or(t.Number, uint64(t.Id[0])) // one that is only announced has no number
	if lie := h.lie(); lie != Favour && (lie != workload.Cheat || turn%2 == 0) {
		h.swapped.Delete(string(t.Id))
		return 0, nil
	}
	h.swapped.Store(string(t.Id), true)
	if isSampled {
		return 1, nil
	}
	return math.MaxInt32, nil
}

// falseInStep returns by how many outcomes a lie changes one record's in a step of a centred round, or 0.
func falseInStep(lie workload.Action, step *wire.Step) int {
	const bins = counts.NoisyBins
	switch kind := step.GetKind(); {
	case lie == FalseClass && kind == wire.Step_KIND_LENGTHS, lie == FalseBin && kind == wire.Step_KIND_SUMS:
		return 1
	case lie == FalseWeight && kind == wire.Step_KIND_SUMS:
		return bins
	}
	return 0
}

// recommit returns a commitment to other results, the first time that a member is asked about a tally.
// The hospital does not know the answer, and asks again with its true one. A member soon forgets a commitment
// to a tally that is only announced, so that one does not count: the true one would then be the only one that it has had.
func (h *rogueHospital) recommit(ctx context.Context, member int, request *wire.Request) (*wire.Request, error) {
	commitment, err := wire.Decode[wire.ResultCommitment](request.GetCommitment().Payload)
	if err != nil {
		return nil, err
	}
	about := askedAbout{string(commitment.TallyId), member}
	if _, asked := h.asked.Load(about); asked {
		return request, nil
	}
	h.tried.Store(about.tallyID, true)
	if commitment.Tally != 0 || h.isSaved(ctx, commitment) {
		h.asked.Store(about, true)
	}
	commitment.Digest = wire.Hash(commitment.Digest)
	return &wire.Request{Is: &wire.Request_Commitment{Commitment: h.key.Sign(h.trust.ID, commitment)}}, nil
}

// split returns one good report for half of the members, and another for the rest. To get the
// second, it keeps the first back and tells its own hospital that it was refused.
func (h *rogueHospital) split(tally uint64, blob []byte, half int) ([]byte, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.firsts[tally] == nil {
		h.firsts[tally] = blob
	}
	if bytes.Equal(h.firsts[tally], blob) {
		return nil, link.Send(wire.Refuse(wire.Reason_REASON_BAD_PROOF, "this hospital wants a second report"))
	}
	return [][]byte{h.firsts[tally], blob}[half], nil
}

// steal returns the ciphertexts and proof of another hospital's report on the same tally.
func (h *rogueHospital) steal(ctx context.Context, own *wire.Report) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, copyPatience)
	defer cancel()
	for ; ; time.Sleep(100 * time.Millisecond) {
		view, err := h.client.Read(ctx, &wire.Query{About: &wire.Query_Tally{Tally: own.Tally}})
		if err != nil {
			return nil, err
		}
		progress, _ := view.Progress(own.Tally) // there is none once it is published
		for _, candidate := range progress.GetCandidates() {
			if !candidate.Counted {
				continue
			}
			blob, err := h.client.Evidence(ctx, own.TallyId, candidate.Hash)
			if err != nil {
				return nil, err
			}
			if report, author, err := form.ParseReport(h.trust.ID, blob); err == nil && !bytes.Equal(author, h.key.Public()) {
				return report.Proved, nil
			}
		}
	}
}

func (h *rogueHospital) skew(f *form.Form, noise []uint64) {
	if h.lie() != Skew {
		return
	}
	if f.Job != nil {
		for i := range noise {
			noise[i] = 2 * privacy.Tail * uint64(f.Tally.NoiseWidth)
		}
		return
	}
	clear(noise)
	for cell := 0; cell < len(noise); cell += len(f.Spec.Targets[0].Classes) + 1 {
		noise[cell] = form.WidthOf(f.Spec, f.Tally).Bound()
	}
}

func (h *rogueHospital) pace(slot time.Duration) (length, delay time.Duration) {
	const room, dawdling = 600 * time.Millisecond, 300 * time.Millisecond
	switch h.lie() {
	case Roomy:
		return slot + room, 0
	case Dawdle:
		return slot + room, dawdling
	case Leaky:
		return 0, 0
	case LeakyDawdle:
		return 0, dawdling
	}
	return slot, 0
}
