package checker

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/protocol/wire/wireconnect"
)

// An observer is a client of one member. During the run it never says what height it has seen,
// so it is up to the member to be current.
type observer struct {
	*Watcher
	member string
	link   *link.Link
	api    wireconnect.PublicServiceClient
	// boards has the chain over the rows that this member has sent, by challenge. Only readSomething uses it.
	boards map[string]*wire.Board
}

// call makes and records one call. Once the member's state proof holds, look takes the answer from it.
func (o *observer) call(ctx context.Context, c Call, ask func(context.Context) (*wire.StateProof, error), look func(*Call, *state)) Call {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	c.Member, c.Sent = o.member, time.Now()
	stateProof, err := ask(ctx)
	if err == nil {
		c.Returned = time.Now()
		s := verifyStateProof(o.members, stateProof)
		look(&c, s)
		if s.err != nil {
			c.Flaw = s.err.Error()
		} else {
			c.Height, c.Checkpoint = s.at.Height, s.at
		}
	} else if refusal := link.Refusal(err); refusal != nil && c.Kind == Submit {
		c.Returned, c.Refused = time.Now(), refusal.Reason
	}
	o.record(c)
	return c
}

func (o *observer) query(q *wire.Query) func(context.Context) (*wire.StateProof, error) {
	return func(ctx context.Context) (*wire.StateProof, error) {
		return o.api.Read(ctx, &wire.ReadRequest{Query: q})
	}
}

func (o *observer) readSomething(ctx context.Context, rng *rand.Rand) {
	switch newest := o.newest.Load(); rng.IntN(6) {
	case 0, 1:
		o.readBoard(ctx, o.Plan.Challenges[rng.IntN(len(o.Plan.Challenges))].Name)
	case 2:
		o.readTally(ctx, newest+1+rng.Uint64N(3))
	case 3:
		o.readTally(ctx, 1+rng.Uint64N(max(newest, 1)))
	case 4:
		o.readTally(ctx, o.published.Load()+1)
	case 5:
		if o.Team != nil {
			o.readQuota(ctx)
		}
	}
}

func (o *observer) readTally(ctx context.Context, number uint64) Call {
	return o.call(ctx, Call{Kind: Status, Number: number}, o.query(&wire.Query{About: &wire.Query_Tally{Tally: number}}),
		func(c *Call, s *state) { c.Tally = s.tally(number) })
}

func (o *observer) readQuota(ctx context.Context) {
	o.call(ctx, Call{Kind: Quota, Team: TeamName}, o.query(&wire.Query{About: &wire.Query_Team{Team: o.Team.Public()}}),
		func(c *Call, s *state) {
			team := new(wire.Team)
			s.read(team, "team/%s", TeamName)
			c.Used = int(team.Used)
		})
}

func (o *observer) readBoard(ctx context.Context, challenge string) {
	held := &wire.Board{Rows: o.boards[challenge].GetRows(), Chain: o.boards[challenge].GetChain()}
	ask := func(ctx context.Context) (*wire.StateProof, error) {
		page, err := o.api.GetBoard(ctx, &wire.BoardRequest{Challenge: challenge, From: held.Rows})
		extend(held, page.GetRows()...)
		return page.GetStateProof(), err
	}
	o.call(ctx, Call{Kind: Board, Challenge: challenge}, ask, func(c *Call, s *state) {
		c.Board = new(wire.Board)
		s.read(c.Board, "board/%s", challenge)
		if s.err == nil && held.Rows == c.Board.Rows && !bytes.Equal(held.Chain, c.Board.Chain) {
			s.err = errors.New("the rows that it has sent are not those of its state proof")
		}
		o.boards[challenge] = held
		if s.err != nil || held.Rows != c.Board.Rows {
			delete(o.boards, challenge) // only proved rows are built on, so each flaw is that of one answer
		}
	})
}

func extend(b *wire.Board, rows ...[]byte) {
	for _, row := range rows {
		b.Rows, b.Chain = b.Rows+1, digest("board", b.Chain, row)
	}
}

func (o *observer) submit(ctx context.Context, challenge string, model []byte, bins *wire.Bins) Call {
	// Each member gets another title, which must not make it another submission.
	submission := &wire.Submission{Challenge: challenge, Model: hash(model), Title: "through " + o.member, Bins: bins, Day: uint32(day(time.Now()))}
	o.sent.Store(string(submission.Model), model)
	id := submissionID(o.Trust.ID, o.Team.Public(), submission)
	ask := func(ctx context.Context) (*wire.StateProof, error) {
		return o.api.Submit(ctx, &wire.SubmitRequest{Submission: o.Team.Sign(o.Trust.ID, submission), Model: model})
	}
	return o.call(ctx, Call{Kind: Submit, Submission: hex.EncodeToString(id), Team: TeamName, Challenge: challenge}, ask,
		func(c *Call, s *state) {
			number := new(wire.Number)
			s.read(number, "submission/%x", id)
			c.Tally = s.tally(number.Tally)
			if s.err == nil && c.Tally == nil {
				s.err = errors.New("its state proof does not show the submission saved")
			}
		})
}

func (o *observer) readNewestReceipt(ctx context.Context, _ *rand.Rand) {
	number := o.published.Load()
	if number == 0 {
		return
	}
	if c := o.readTally(ctx, number); c.answered() && c.Tally.GetResult() != nil && !isRound(c.Tally) {
		o.readReceipt(ctx, c.Tally)
	}
}

// readReceipt returns the receipt of a published tally, if the member gives a good one.
func (o *observer) readReceipt(ctx context.Context, of *wire.Tally) *wire.Receipt {
	r, panel, data := new(wire.Receipt), new(wire.Panel), []byte(nil)
	ask := func(ctx context.Context) (*wire.StateProof, error) {
		blob, err := o.api.GetReceipt(ctx, &wire.ReceiptRequest{Submission: of.Id, MinHeight: of.Result.GetAt().GetHeight()})
		data = blob.GetData()
		if proto.Unmarshal(data, r) != nil {
			return nil, nil // an answer, and a flawed one
		}
		return r.StateProof, err
	}
	c := o.call(ctx, Call{Kind: Receipt, Number: of.Number}, ask, func(c *Call, s *state) {
		c.Tally = s.tally(of.Number)
		s.read(panel, "panel/%s", of.Panel)
		if s.err == nil {
			s.err = o.checkReceipt(r, c.Tally, data)
		}
	})
	if !c.answered() {
		return nil
	}
	o.checkInference(r, c.Tally, panel, data)
	return r
}

func (w *Watcher) checkReceipt(r *wire.Receipt, t *wire.Tally, data []byte) error {
	if !slices.EqualFunc(r.Reports, t.GetSeal().GetReports(), func(report, named []byte) bool { return bytes.Equal(hash(report), named) }) {
		return errors.New("its reports are not those that the seal names")
	}
	sharers := map[string]bool{}
	for _, signed := range r.GetShares().GetShares() {
		if share := new(wire.Share); open(w.Trust.ID, signed, share) && bytes.Equal(share.TallyId, t.GetId()) {
			sharers[string(signed.Author)] = true
		}
	}
	hasShared := func(m *wire.Member) bool { return sharers[string(m.Card.Key)] }
	if !slices.ContainsFunc(w.members.known(), func(r Roster) bool { return r.count(hasShared) == r.quorum() && len(sharers) == r.quorum() }) {
		return fmt.Errorf("it has shares from %d parties, who are not t members of any roster", len(sharers))
	}
	_, err := w.verifier.Verify(data)
	return err
}
