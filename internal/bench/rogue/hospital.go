package rogue

import (
	"bytes"
	"context"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/tallyboard/tallyboard/internal/bench/workload"
	"github.com/tallyboard/tallyboard/internal/client"
	"github.com/tallyboard/tallyboard/internal/identity"
	"github.com/tallyboard/tallyboard/internal/link"
	"github.com/tallyboard/tallyboard/internal/wire"
	"github.com/tallyboard/tallyboard/internal/wire/wireconnect"
)

// copyPatience is how long a hospital looks for another's report before it sends nothing.
const copyPatience = 3 * time.Second

type rogueHospital struct {
	*liar
	client *client.Client

	mu     sync.Mutex
	firsts map[uint64][]byte // its first report on each tally, while it splits
	halves map[string]int    // 0 or 1, by a member's address
}

func newRogueHospital(l *liar, c *client.Client) *rogueHospital {
	return &rogueHospital{liar: l, client: c, firsts: map[uint64][]byte{}, halves: map[string]int{}}
}

func (h *rogueHospital) intercept() connect.UnaryInterceptorFunc {
	return func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
			if request.Spec().Procedure != wireconnect.HospitalServiceDeliverProcedure {
				return next(ctx, request)
			}
			lie, body := h.lie(), request.Any().(*wire.Body)
			if lie == "" {
				return next(ctx, request)
			}
			report, _, err := identity.Parse[wire.Report](h.trust.ID, body.Data)
			if err != nil {
				return nil, err
			}
			switch lie {
			case workload.Stall:
				return acknowledgement(), nil
			case workload.Split:
				if body.Data, err = h.split(report.Tally, body.Data, request.Peer().Addr); err != nil {
					return nil, err
				}
				return next(ctx, request)
			case workload.Cheat:
				report.Proved = falsified(report.Proved)
			case workload.Copy:
				if report.Proved, err = h.steal(ctx, report); err != nil {
					return nil, err
				}
			}
			body.Data = wire.Encode(h.key.Sign(h.trust.ID, report))
			return next(ctx, request)
		}
	}
}

func acknowledgement() connect.AnyResponse { return connect.NewResponse(new(wire.Empty)) }

// split returns one good report for half of the members, and another for the rest. To get the
// second, it keeps the first back and tells its own hospital that it was refused.
func (h *rogueHospital) split(tally uint64, body []byte, member string) ([]byte, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.firsts[tally] == nil {
		h.firsts[tally] = body
	}
	if _, known := h.halves[member]; !known {
		h.halves[member] = len(h.halves) % 2
	}
	if bytes.Equal(h.firsts[tally], body) {
		return nil, link.Send(wire.Refuse(wire.Reason_REASON_BAD_PROOF, "this hospital wants a second report"))
	}
	return [][]byte{h.firsts[tally], body}[h.halves[member]], nil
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
			body, err := h.client.Evidence(ctx, own.TallyId, candidate.Hash)
			if err != nil {
				return nil, err
			}
			if report, author, err := identity.Parse[wire.Report](h.trust.ID, body); err == nil && !bytes.Equal(author, h.key.Public()) {
				return report.Proved, nil
			}
		}
	}
}
