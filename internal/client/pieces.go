package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/crypto/merkle"
	"github.com/tallyboard/tallyboard/internal/host/fair"
	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/state"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/protocol/wire/wireconnect"
	"github.com/tallyboard/tallyboard/internal/verify/receipt"
)

// A receipt travels as a small outline, which differs from member to member, and pieces that are the same at all of them:
// the cohort's reports, and the records of what its hospitals have enrolled. The outline proves the hash of each piece.

// ordinaryPanelBytes is ample for those records, unless the panel is very wide.
const ordinaryPanelBytes = 8 << 20

// piecesForATrial is how many reports make up for what it costs to try another member, which is about three.
const piecesForATrial = 30

// An outline is a state proof about a tally, which lacks those records.
type outline struct {
	*merkle.Outline
	certificate *wire.Certificate
	tally       *wire.Tally
	spec        *wire.ChallengeSpec
	isWide      bool
}

// openOutline checks one that should be about the tally with this number and id.
func (c *Client) openOutline(w *wire.StateProof, number uint64, id []byte) (*outline, error) {
	if err := c.checkpoints.Certificate(w.GetCertificate()); err != nil {
		return nil, err
	}
	at := w.Certificate.Checkpoint
	stored, err := merkle.VerifyOutline(merkle.Hash(at.Root), w.Proof)
	if err != nil {
		return nil, err
	}
	view := ledger.NewView(at, stored)
	t, _ := view.Tally(number)
	isForeign := func(key []byte) bool { return state.EnrolledOn(string(key)) != t.Panel }
	if t == nil || !bytes.Equal(t.Id, id) || slices.ContainsFunc(stored.Keys, isForeign) {
		return nil, errAnotherReceipt
	}
	spec, size, err := receipt.PanelBytes(view.View, t)
	return &outline{stored, w.Certificate, t, spec, size > c.ordinaryPanel}, err
}

// fill returns the whole state proof. It fetches only the records that no earlier one had.
func (c *Client) fill(ctx context.Context, o *outline) (*wire.StateProof, error) {
	pieces := new(link.Pieces)
	if !o.isWide {
		kept, _ := c.records.LoadOrStore(o.tally.Panel, pieces)
		pieces = kept.(*link.Pieces)
	}
	records, err := c.download(ctx, wanted{pieces: pieces, hashes: o.Hashes, panel: o.tally.Panel, procedure: wireconnect.PublicServiceGetRecordsProcedure, request: func(places []int) proto.Message {
		request := &wire.RecordsRequest{MinHeight: o.certificate.Checkpoint.Height}
		request.Keys = lists.Map(places, func(place int) string { return string(o.Keys[place]) })
		return request
	}})
	if err != nil {
		return nil, err
	}
	return &wire.StateProof{Certificate: o.certificate, Proof: o.Fill(records)}, nil
}

// outlineGetter returns the call with which to [ask] for a receipt in outline. After an outage every member is being tried again,
// and all would answer. So such tries take turns, of which none lasts long.
func outlineGetter(request *wire.ReceiptRequest) func(context.Context, *member) (*wire.Blob, error) {
	var tried sync.Map
	turn := make(chan struct{}, 1)
	return func(ctx context.Context, m *member) (_ *wire.Blob, err error) {
		if _, isAgain := tried.LoadOrStore(m, nil); isAgain {
			if !wait.Send(ctx, turn, struct{}{}) {
				return nil, context.Cause(ctx)
			}
			leave := time.AfterFunc(longestDelay/2, func() { <-turn })
			defer func() {
				if err != nil && leave.Stop() {
					<-turn
				}
			}()
		}
		return m.api.GetReceipt(ctx, request)
	}
}

// complete adds its pieces to a receipt in outline, and gives the whole to check. It asks for none until a quorum is known to have named it.
func (c *Client) complete(ctx context.Context, encoded, id []byte, reports reportSource, check func(whole []byte) error) error {
	r, err := wire.Decode[wire.Receipt](encoded)
	if err != nil {
		return err
	}
	o, err := c.openOutline(r.StateProof, r.Tally, id)
	if err != nil {
		return err
	}
	if o.isWide { // its check takes several times its size
		if !wait.Send(ctx, c.wideCheck, struct{}{}) {
			return context.Cause(ctx)
		}
		defer func() {
			runtime.GC() // or the next would come on top of this one's copies
			<-c.wideCheck
		}()
	}
	fetches, fetching := errgroup.WithContext(ctx)
	fetches.Go(func() (err error) {
		r.StateProof, err = c.fill(fetching, o)
		return err
	})
	fetches.Go(func() (err error) {
		if len(r.Reports) == 0 {
			r.Reports, err = reports(fetching, o)
		}
		return err
	})
	if err := fetches.Wait(); err != nil {
		return err
	}
	r.Reports = receipt.Abridge(r.Reports)
	whole := wire.Encode(r)
	if o.isWide {
		runtime.GC() // for the check to use the memory of those copies
	}
	return check(whole)
}

// reports returns the reports with these hashes, which are a tally's seal. It fetches those that are not among some pieces.
// isWary is as in [link.Download].
func (c *Client) reports(ctx context.Context, pieces *link.Pieces, tally uint64, hashes [][]byte, isWary bool) ([][]byte, error) {
	return c.download(ctx, wanted{pieces: pieces, isWary: isWary, hashes: hashes, procedure: wireconnect.PublicServiceGetReportsProcedure, request: func(places []int) proto.Message {
		return &wire.ReportsRequest{Tally: tally, MinHeight: c.Height(), Places: lists.Convert[uint32](places), WithoutInference: pieces.WithoutInference}
	}})
}

// wanted says how to get some pieces. See [link.Pieces.From].
type wanted struct {
	pieces    *link.Pieces
	hashes    [][]byte
	isWary    bool
	procedure string
	request   func(places []int) proto.Message
	// panel is set for records. Downloads of one panel's take turns, so that the later find them there.
	panel string
}

// download returns some pieces, once it has fetched those that are missing. As few as one honest member may hold a report, so
// it goes on until ctx ends. But all hold the records, unless their outline is from a history that was given up.
func (c *Client) download(ctx context.Context, w wanted) ([][]byte, error) {
	for failures := 1; ; failures++ {
		if all, missing := w.pieces.Get(w.hashes); len(missing) == 0 {
			return all, nil
		}
		q, err := c.tryEveryMember(ctx, w)
		switch {
		case err == nil:
		case q.reasons.Agreed():
			q.agreedAt = time.Now().Add(-longestDelay) // no more of them will speak
			return nil, q.refusal()
		case w.panel != "" && link.Denials(err) > q.faulty:
			return nil, fmt.Errorf("%w: they lack the records that a receipt names", ErrNoAnswer)
		case !wait.For(ctx, max(backoff(failures), q.rest())):
			return nil, q.gaveUp(ctx)
		}
	}
}

// rest returns how long an honest member has asked the client to wait.
func (q *inquiry) rest() time.Duration {
	rests := make([]time.Duration, q.faulty+1)
	for _, err := range q.failures {
		rests = append(rests, link.RetryAfter(err))
	}
	slices.Sort(rests)
	return rests[len(rests)-1-q.faulty]
}

// tryEveryMember runs one download, and says what became of each member in it.
func (c *Client) tryEveryMember(ctx context.Context, w wanted) (*inquiry, error) {
	members := c.nearFirst()
	links, q := make([]*link.Link, len(members)), newInquiry(nil, identity.Faulty(len(members)))
	for i, m := range members {
		links[i] = m.link
	}
	asking, stop := context.WithCancel(ctx)
	defer stop()
	d := link.Download{Line: c.line, Members: func() []*link.Link { return links }, Faulty: q.faulty, Trials: len(w.hashes) / piecesForATrial, Wary: w.isWary, Held: w.pieces.Held}
	d.Rest = func(ctx context.Context, l *link.Link) error {
		m := members[slices.Index(links, l)]
		q.silent[m] = time.Now()
		err := w.pieces.From(ctx, l, w.procedure, w.hashes, w.request)
		switch refusal := link.Refusal(unproved(err)); {
		case err == nil || ctx.Err() != nil:
		case refusal != nil:
			q.recordFailure(m, refusal)
		case errors.Is(err, link.ErrOtherBytes):
			q.recordFailure(m, falseAnswer(err))
		case connect.IsWireError(err):
			q.recordFailure(m, err)
		default:
			q.noteFailure(m, err) // this machine's own line may be down
		}
		if q.reasons.Agreed() {
			stop()
		}
		return err
	}
	return q, c.line.InTurn(asking, 0, w.panel, fair.Owner{""}, func() error { return d.Run(asking) })
}
