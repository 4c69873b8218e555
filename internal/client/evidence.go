package client

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"io"
	"net/http"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/tallyboard/tallyboard/internal/host/durable"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/protocol/wire/wireconnect"
	"github.com/tallyboard/tallyboard/internal/verify/receipt"
)

// Receipt is a receipt that has been checked, and what it proves. Its proofs of inference
// are checked only if the client holds the model: see [Client.HoldModel].
type Receipt struct {
	*receipt.Proved
	// Data is the file that "tallyboard verify" checks.
	Data []byte `json:"-"`
	// CheckTime is how long the check took.
	CheckTime time.Duration `json:"-"`
}

// Receipt returns the receipt of a published submission. A score never changes,
// so the receipt may rest on a checkpoint older than the client's Height.
func (c *Client) Receipt(ctx context.Context, id []byte) (*Receipt, error) {
	return c.receipt(ctx, id, func(t *wire.Tally) ([][]byte, error) { return c.reports(ctx, t.Number, t.GetSeal().GetReports()) })
}

// ShortReceipt is [Client.Receipt] for a short one, which takes the hospitals' proofs on the members' word.
func (c *Client) ShortReceipt(ctx context.Context, id []byte) (*Receipt, error) {
	return c.receipt(ctx, id, nil)
}

// receipt asks for all of a receipt but its reports, which a function gives. With none, it asks for a short one.
func (c *Client) receipt(ctx context.Context, id []byte, reports func(*wire.Tally) ([][]byte, error)) (*Receipt, error) {
	roster, short := c.Trust().Epoch(), reports == nil
	request := &wire.ReceiptRequest{Submission: id, MinHeight: c.Height(), WithoutReports: true, Short: short}
	fetched, err := ask(ctx, c, &c.downloads,
		func(ctx context.Context, m *member) (*heldBlob, error) { return c.fetchReceipt(ctx, m, request) },
		func(blob *heldBlob) (_ *Receipt, err error) {
			leave, err := c.load(ctx, blob)
			if err != nil {
				return nil, err
			}
			defer leave()
			if !short {
				blob.Data, err = c.withReports(blob.Data, id, reports)
				if err != nil {
					return nil, err
				}
			}
			if blob.spooled != nil {
				runtime.GC() // for the check to use the memory of those copies
			}
			return c.verify(blob.Data, id, roster, short)
		})
	if err == nil {
		err = c.witness(ctx, fetched.mark())
	}
	if err != nil {
		return nil, err
	}
	return fetched, nil
}

// verify checks the receipt of a submission, which must be signed by the roster of this epoch or a later one.
func (c *Client) verify(data, id []byte, roster uint32, short bool) (*Receipt, error) {
	began := time.Now()
	proved, err := c.receipts.VerifyStream(bytes.NewReader(data), receipt.Options{FindModel: c.HeldModel, AllowShort: short})
	if err != nil {
		return nil, err
	}
	if proved.Score.Submission != hex.EncodeToString(id) {
		return nil, errAnotherReceipt
	}
	if proved.Roster < roster {
		return nil, errors.New("the receipt is signed by members who have handed over")
	}
	return &Receipt{Proved: proved, Data: data, CheckTime: time.Since(began)}, nil
}

func (r *Receipt) mark() mark {
	return mark{Seen: link.Seen{Height: r.Height, History: r.History}, generation: string(r.Generation)}
}

// ordinaryReceiptBytes is ample for a receipt without its reports, unless its panel is very wide.
const ordinaryReceiptBytes = 8 << 20

// A heldBlob is a receipt, or the scratch file in which a wide one waits for its check.
type heldBlob struct {
	*wire.Blob
	spooled *os.File
	// release discards the file, and lets its member send another. The end of its call does so too.
	release func()
}

// fetchReceipt takes a wide receipt only from a member that has more than an ordinary one to send. It takes one at a time from
// each, and no more than the panel's enrolments explain. A liar could otherwise answer every call with the widest.
func (c *Client) fetchReceipt(ctx context.Context, m *member, request *wire.ReceiptRequest) (*heldBlob, error) {
	get := func(ctx context.Context, through connect.HTTPClient) (*wire.Blob, error) {
		return wireconnect.NewPublicServiceClient(through, m.link.URL, link.Calling(c.ordinaryReceipt)).GetReceipt(ctx, request)
	}
	var received atomic.Int64
	blob, err := get(link.WithProgress(ctx, &received), link.Capped{Link: m.charged, Bytes: c.ordinaryReceipt})
	if received.Load() <= int64(c.ordinaryReceipt) {
		return &heldBlob{Blob: blob}, err
	}
	panelBytes, err := lookUpFact(ctx, c, aboutSubmission(request.Submission), func(v *ledger.View) (int, error) {
		t, err := v.Submission(request.Submission)
		if err != nil || request.Short {
			return 0, err
		}
		return receipt.PanelBytes(v, t)
	})
	if err != nil {
		return nil, err
	}
	held, err := c.awaitWideTurn(ctx, m)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, held.release)
	_, err = get(ctx, spooling{link.Capped{Link: m.link, Bytes: link.MaxRequest + panelBytes}, held.spooled})
	if err != nil {
		held.release()
	}
	return held, err
}

// awaitWideTurn returns an empty scratch file once a member may send a wide receipt. f+1 members may at a time, so that one is honest.
func (c *Client) awaitWideTurn(ctx context.Context, m *member) (*heldBlob, error) {
	if err := takeToken(ctx, m.wide); err != nil {
		return nil, err
	}
	if err := takeToken(ctx, c.wideDownloads); err != nil {
		<-m.wide
		return nil, err
	}
	leave := func() {
		<-c.wideDownloads
		<-m.wide
	}
	file, err := durable.Scratch("")
	if err != nil {
		leave()
		return nil, scratchError{err}
	}
	return &heldBlob{Blob: new(wire.Blob), spooled: file, release: sync.OnceFunc(func() {
		file.Close()
		os.Remove(file.Name()) // Windows removes no file that is open
		leave()
	})}, nil
}

// A scratchError is this machine's fault, and no member's.
type scratchError struct{ error }

func (e scratchError) Error() string {
	return "a wide receipt needs a temporary file; set TMPDIR, or TMP on Windows, to a folder with room: " + e.error.Error()
}

// ErrOwnDisk matches an error from this machine's folder for temporary files.
var ErrOwnDisk = errors.New("this machine cannot keep a temporary file")

func (scratchError) Is(target error) bool { return target == ErrOwnDisk }

// scratchWriter tells a file's errors from those of the answer that is copied to it.
type scratchWriter struct{ file *os.File }

func (w scratchWriter) Write(data []byte) (int, error) {
	n, err := w.file.Write(data)
	if err != nil {
		err = scratchError{err}
	}
	return n, err
}

func takeToken(ctx context.Context, tokens chan<- struct{}) error {
	select {
	case tokens <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// spooling is a link that copies a good answer to a file, and gives Connect an empty message in its place.
type spooling struct {
	link link.Capped
	file *os.File
}

func (s spooling) Do(request *http.Request) (*http.Response, error) {
	response, err := s.link.Do(request)
	if err != nil || response.StatusCode != http.StatusOK {
		return response, err
	}
	defer response.Body.Close()
	if _, err := io.Copy(scratchWriter{s.file}, response.Body); err != nil {
		return nil, err
	}
	emptied := *response
	emptied.Body, emptied.ContentLength = http.NoBody, 0
	return &emptied, nil
}

// load brings a wide receipt into memory for its check, which takes several times its size. No other comes in until leave is called.
func (c *Client) load(ctx context.Context, blob *heldBlob) (leave func(), _ error) {
	if blob.spooled == nil {
		return func() {}, nil
	}
	defer blob.release()
	if err := takeToken(ctx, c.wideCheck); err != nil {
		return nil, err
	}
	leave = func() {
		runtime.GC() // or the next would come on top of this one's copies
		<-c.wideCheck
	}
	size, err := blob.spooled.Seek(0, io.SeekEnd)
	if err == nil {
		encoded := make([]byte, size)
		_, err = blob.spooled.ReadAt(encoded, 0)
		if err == nil {
			blob.Blob, err = wire.DecodeInPlace[wire.Blob](encoded)
		}
	}
	if err != nil {
		leave()
	}
	return leave, err
}

var errAnotherReceipt = errors.New("the receipt is for another submission")

// withReports completes a receipt. It asks for no report until a quorum is known to have sealed it.
func (c *Client) withReports(rest, id []byte, reports func(*wire.Tally) ([][]byte, error)) ([]byte, error) {
	r, err := wire.Decode[wire.Receipt](rest)
	if err != nil || len(r.Reports) > 0 {
		return rest, err
	}
	at, state, err := c.checkpoints.StateProof(r.StateProof)
	if err != nil {
		return nil, err
	}
	t, _ := ledger.NewView(at, state).Tally(r.Tally)
	if !bytes.Equal(t.GetId(), id) {
		return nil, errAnotherReceipt
	}
	r.Reports, err = reports(t)
	return wire.Encode(r), err
}

// reports returns the reports with these hashes, which are a tally's seal.
func (c *Client) reports(ctx context.Context, tally uint64, hashes [][]byte) ([][]byte, error) {
	reports := make([][]byte, len(hashes))
	return reports, c.fillReports(ctx, tally, hashes, reports)
}

// fillReports fetches those of a seal's reports that are nil. A wide cohort's come in several runs at once.
func (c *Client) fillReports(ctx context.Context, tally uint64, hashes, reports [][]byte) error {
	const runLength, runsAtOnce = 50, 4
	runs, ctx := errgroup.WithContext(ctx)
	runs.SetLimit(runsAtOnce)
	for start := 0; start < len(hashes); start += runLength {
		from, end := start, min(start+runLength, len(hashes))
		for from < end && reports[from] != nil {
			from++
		}
		for from < end && reports[end-1] != nil {
			end--
		}
		runs.Go(func() error {
			for from < end {
				page, err := c.pageOfReports(ctx, tally, from, hashes[from:end])
				if err != nil {
					return err
				}
				from += copy(reports[from:], page)
			}
			return nil
		})
	}
	return runs.Wait()
}

// pageOfReports returns the reports with the first of these hashes, which begin at a place in the cohort.
func (c *Client) pageOfReports(ctx context.Context, tally uint64, from int, hashes [][]byte) ([][]byte, error) {
	request := &wire.ReportsRequest{Tally: tally, From: uint32(from), Count: uint32(len(hashes)), MinHeight: c.Height()}
	return ask(ctx, c, &c.downloads,
		func(ctx context.Context, m *member) (*wire.Reports, error) {
			page, err := m.api.GetReports(ctx, request)
			return page, unproved(err)
		},
		func(page *wire.Reports) ([][]byte, error) { return page.Reports, checkPage(page, hashes) })
}

// checkPage refuses a page that does not hold the reports with the first of these hashes.
func checkPage(page *wire.Reports, hashes [][]byte) error {
	// Pages end at a known size, so that a liar cannot dole the reports out one by one.
	size := 0
	for i, report := range page.Reports {
		size += len(report)
		if i >= len(hashes) || !bytes.Equal(wire.Hash(report), hashes[i]) {
			return errors.New("a report is not the one that the ledger sealed")
		}
	}
	if len(page.Reports) < len(hashes) && size < wire.FullReportsBytes {
		return errors.New("the page of reports stops short")
	}
	return nil
}

// unproved turns a refusal of a blob into a plain failure. As few as one honest member may hold
// a blob, so any number of refusals prove nothing, unless they are about the whole ledger.
func unproved(err error) error {
	if refusal := link.Refusal(err); refusal != nil && refusal.Reason != wire.Reason_REASON_FORK {
		return errors.New(refusal.Message)
	}
	return err
}

// Evidence returns a blob that is kept with a tally: a report, a share or a set of shares.
// If no member has it, the call lasts until its context ends.
func (c *Client) Evidence(ctx context.Context, tallyID, hash []byte) ([]byte, error) {
	request := &wire.EvidenceRequest{TallyId: tallyID, Hash: hash}
	return ask(ctx, c, &c.downloads,
		func(ctx context.Context, m *member) (*wire.Blob, error) {
			blob, err := m.api.GetEvidence(ctx, request)
			return blob, unproved(err)
		},
		func(blob *wire.Blob) ([]byte, error) {
			if !bytes.Equal(wire.Hash(blob.Data), hash) {
				return nil, errors.New("the blob has another hash")
			}
			return blob.Data, nil
		})
}
