package api

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/member/blobs"
	"github.com/tallyboard/tallyboard/internal/member/replica"
	"github.com/tallyboard/tallyboard/internal/member/tallies"
	"github.com/tallyboard/tallyboard/internal/protocol/checkpoint"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/receipt"
)

const (
	// ledgerPatience is how long a request waits for the ledger before it sends the caller elsewhere.
	ledgerPatience = 10 * time.Second
	maxPageBytes   = 4 << 20

	soonestProgress = time.Second
	latestProgress  = 8 * time.Second
)

type publicAPI struct{ *Server }

// catchUp returns once this member's answers cannot take the caller, or anyone, back in time (rule 10).
func (s *Server) catchUp(ctx context.Context, minHeight uint64) error {
	defer steps.Time("confirm")()
	if err := s.Replica.AwaitReadIndex(ctx); err != nil {
		return err
	}
	return s.Replica.Reach(ctx, minHeight)
}

func (api publicAPI) Read(ctx context.Context, request *wire.ReadRequest) (*wire.StateProof, error) {
	if err := api.catchUp(ctx, request.MinHeight); err != nil {
		return nil, err
	}
	stateProof, err := api.prove(ctx, func(v *ledger.View) error { return v.Answer(request.Query) })
	if err == nil {
		stateProof.Certificate = checkpoint.Since(stateProof.Certificate, request.Roster)
	}
	return stateProof, err
}

// readCertified is the replica's method, in the caller's turn.
func (api publicAPI) readCertified(ctx context.Context, read func(*ledger.View, *replica.Reading) error) error {
	return api.inTurn(ctx, func() error { return api.Replica.ReadCertified(read) })
}

// prove is the replica's method, in the caller's turn.
func (api publicAPI) prove(ctx context.Context, read func(*ledger.View) error) (stateProof *wire.StateProof, err error) {
	err = api.inTurn(ctx, func() (err error) {
		stateProof, err = api.Replica.Prove(read)
		return err
	})
	return stateProof, err
}

func (api publicAPI) Watch(ctx context.Context, request *wire.ReadRequest, stream *connect.ServerStream[wire.StateProof]) error {
	if err := api.Replica.Reach(ctx, request.MinHeight); err != nil {
		return err
	}
	for sent, began := replica.Mark(nil), time.Now(); ctx.Err() == nil; {
		var (
			stateProof *wire.StateProof
			height     uint64
		)
		err := api.readCertified(ctx, func(v *ledger.View, reading *replica.Reading) (err error) {
			defer steps.Time("watch")()
			if height = v.At().Height; reading.Unchanged(sent) {
				return nil
			}
			if err = v.Answer(request.Query); err != nil {
				return err
			}
			if sent, err = reading.Mark(); err == nil {
				stateProof, err = reading.StateProofSince(request.Roster)
			}
			return err
		})
		if stateProof != nil && err == nil {
			err = stream.Send(stateProof)
		}
		if err != nil {
			return err
		}
		// A new stage is sent at once. How many have vouched so far can wait, and longer as the stream ages.
		waiting, cancel := context.WithTimeout(ctx, min(max(time.Since(began), soonestProgress), latestProgress))
		api.Replica.AwaitChange(waiting, height, slices.DeleteFunc(slices.Collect(maps.Keys(sent)), ledger.IsProgress))
		cancel()
	}
	return nil
}

func (api publicAPI) Submit(ctx context.Context, request *wire.SubmitRequest) (*wire.StateProof, error) {
	var offer *tallies.Offer
	admit := func() (err error) {
		offer, err = api.Tallies.Admit(request, false)
		return err
	}
	if err := api.firmly(ctx, func() error { return api.inTurn(ctx, admit) }); err != nil {
		return nil, err
	}
	if err := api.Tallies.Accept(offer); err != nil {
		return nil, err
	}
	return api.awaitSaved(ctx, request.Submission, offer.ID)
}

// awaitSaved returns the proof that a submission is saved, or the refusal if it lost a race for quota.
func (s *Server) awaitSaved(ctx context.Context, signed *wire.Signed, id []byte) (stateProof *wire.StateProof, err error) {
	ctx, cancel := context.WithTimeout(ctx, ledgerPatience)
	defer cancel()
	for {
		certified := s.Replica.Certified()
		err := s.Replica.ReadCertified(func(v *ledger.View, reading *replica.Reading) (err error) {
			if _, err = v.Submission(id); err == nil {
				if err = v.Answer(&wire.Query{About: &wire.Query_Submission{Submission: id}}); err == nil {
					stateProof, err = reading.StateProof()
				}
			}
			return err
		})
		if err == nil {
			return stateProof, nil
		}
		if _, err := s.Tallies.CheckOffer(signed); err != nil {
			return nil, err
		}
		select {
		case <-certified:
		case <-ctx.Done():
			return nil, errors.New("the submission is not saved yet, which takes a quorum of members; sending it again is safe")
		}
	}
}

func (api publicAPI) Post(ctx context.Context, signed *wire.Signed) (*wire.Moment, error) {
	ctx, cancel := context.WithTimeout(ctx, ledgerPatience)
	defer cancel()
	entry := wire.Encode(signed)
	try := func() error { return api.Replica.Try(entry) }
	// Trying it first keeps strangers' entries, and mistakes, out of the blocks.
	if err := api.firmly(ctx, func() error { return api.inTurn(ctx, try) }); err != nil {
		return nil, err
	}
	rates := api.limits.posts
	if _, err := replica.Get(api.Replica, func(v *ledger.View) (string, error) { return v.HospitalName(signed.Author) }); err == nil {
		rates = api.limits.beats
	}
	// Anyone can send an entry that is on its way again, and that must not use up its author's rate.
	if !api.Submitter.Carries(entry) {
		if err := link.Throttle(rates, signed.Author, 1, "this key has sent too many entries"); err != nil {
			return nil, err
		}
	}
	pending := api.Submitter.Send(entry)
	if err := pending.Wait(ctx); err != nil {
		return nil, err
	}
	return pending.At, api.Replica.Reach(ctx, pending.At.Height)
}

func (api publicAPI) GetReceipt(ctx context.Context, request *wire.ReceiptRequest) (*wire.Blob, error) {
	defer steps.Time("receipt")()
	if err := api.Replica.Reach(ctx, request.MinHeight); err != nil {
		return nil, err
	}
	var (
		t *wire.Tally
		r = &wire.Receipt{Short: request.Short}
	)
	readRecords := receipt.Read
	if request.Short {
		readRecords = receipt.ReadShort
	}
	// A score never changes, so a member that has it need not confirm that it is current.
	err := api.firmly(ctx, func() (err error) {
		t, err = replica.Get(api.Replica, func(v *ledger.View) (*wire.Tally, error) {
			if request.Tally != 0 {
				return v.Tally(request.Tally)
			}
			return v.Submission(request.Submission)
		})
		if err == nil {
			r.StateProof, err = api.prove(ctx, func(v *ledger.View) error {
				records, err := readRecords(v, t.Number)
				if err == nil {
					t = records.Tally
				}
				return err
			})
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	r.Tally = t.Number
	if !request.WithoutReports && !request.Short {
		if err := api.reserveReports(ctx, t); err != nil {
			return nil, err
		}
		for _, hash := range t.Seal.Reports {
			report, err := api.Blobs.Get(ctx, blobs.Evidence(t.Id, hash))
			if err != nil {
				return nil, err
			}
			r.Reports = append(r.Reports, report)
		}
	}
	if r.Shares, err = api.Blobs.Shares(ctx, t); err != nil {
		return nil, err
	}
	return &wire.Blob{Data: wire.Encode(r)}, nil
}

// reserveReports claims memory for a wide cohort's reports, going by that of its first hospital.
func (s *Server) reserveReports(ctx context.Context, t *wire.Tally) error {
	first, err := s.Blobs.Get(ctx, blobs.Evidence(t.Id, t.Seal.Reports[0]))
	if err != nil {
		return err
	}
	return reserve(ctx, len(first)*len(t.Seal.Reports))
}

func (api publicAPI) GetReports(ctx context.Context, request *wire.ReportsRequest) (*wire.Reports, error) {
	defer steps.Time("reports")()
	var t *wire.Tally
	err := api.Replica.ReadTally(ctx, request.Tally, func(_ *ledger.View, found *wire.Tally) error {
		t = found
		return nil
	})
	if err != nil {
		return nil, err
	}
	if t.Seal == nil {
		return nil, replica.ErrNotCurrent
	}
	hashes := t.Seal.Reports[min(uint64(request.From), uint64(len(t.Seal.Reports))):]
	hashes = hashes[:min(uint64(request.Count), uint64(len(hashes)))]
	page := new(wire.Reports)
	for size := 0; len(hashes) > 0 && size < wire.FullReportsBytes; hashes = hashes[1:] {
		report, err := api.Blobs.Get(ctx, blobs.Evidence(t.Id, hashes[0]))
		if err != nil {
			return nil, err
		}
		page.Reports, size = append(page.Reports, report), size+len(report)
	}
	return page, nil
}

func (api publicAPI) GetBoard(ctx context.Context, request *wire.BoardRequest) (*wire.BoardPage, error) {
	if err := api.catchUp(ctx, request.MinHeight); err != nil {
		return nil, err
	}
	page := new(wire.BoardPage)
	return page, api.readCertified(ctx, func(v *ledger.View, reading *replica.Reading) (err error) {
		if err := v.Answer(&wire.Query{About: &wire.Query_Challenge{Challenge: request.Challenge}}); err != nil {
			return err
		}
		if page.StateProof, err = reading.StateProof(); err != nil {
			return err
		}
		name := ledger.BoardName(request.Challenge, request.Final)
		board, err := v.Board(name)
		for n, size := request.From, 0; err == nil && n < board.Rows && size < maxPageBytes; n++ {
			var row []byte
			row, err = v.EncodedRow(name, n)
			page.Rows, size = append(page.Rows, row), size+len(row)
		}
		return err
	})
}

func (api publicAPI) GetBlocks(ctx context.Context, request *wire.BlocksRequest) (*wire.Blocks, error) {
	page := new(wire.Blocks)
	return page, api.inTurn(ctx, func() (err error) {
		page.Blocks, err = api.Replica.Blocks(request.From, request.To)
		return err
	})
}

func (api publicAPI) GetEvidence(ctx context.Context, request *wire.EvidenceRequest) (*wire.Blob, error) {
	pack, err := hashOf(request.TallyId)
	if err != nil {
		return nil, err
	}
	hash, err := hashOf(request.Hash)
	if err != nil {
		return nil, err
	}
	blob := new(wire.Blob)
	return blob, api.inTurn(ctx, func() (err error) {
		blob.Data, err = api.Blobs.Held(blobs.Evidence(pack[:], hash[:]))
		return err
	})
}
