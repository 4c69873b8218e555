package tallies

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/tallyboard/tallyboard/internal/host/fair"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/member/blobs"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A team sends a model in parts, which gather in a scratch file. That outlasts a connection, so the team can go on from the
// first byte that is missing. A restart finds nothing, and the team then begins again.

const (
	// uploadBytes bounds the disk that all uploads take. Each counts as openUploadBytes at least, which bounds their number.
	uploadBytes, openUploadBytes = 4 * form.MaxModelBytes, 4 << 20
	// teamsUploadBytes bounds the sizes that one team's uploads state. Each counts as leastOfTeams at least.
	teamsUploadBytes, leastOfTeams = 2 * form.MaxModelBytes, 32 << 20
	// An upload that is not used for uploadLife is discarded. After abandonedAfter it gives way to others of its team.
	uploadLife, abandonedAfter = 15 * time.Minute, 30 * time.Second
	// partPatience is how long a call waits for the parts before it, while none comes.
	partPatience = 10 * time.Second
)

func errNoUpload() error {
	return connect.NewError(link.CodeUploadFirst, errors.New("this member lacks the earlier parts of the model; ask it how much it holds, and go on from there"))
}

func errManyUploads() error {
	return link.Busy("this member has too many models on their way", 5*time.Second)
}

// uploads is safe for concurrent use.
type uploads struct {
	// disk is shared by challenge and then by team, so made-up teams take room only from their own challenge.
	disk *fair.Pool

	mu       sync.Mutex
	byTicket map[string]*Upload
}

// An Upload is a model that a team is sending. It is safe for concurrent use.
type Upload struct {
	worker *Worker
	team   string // its key
	model  string // see modelName
	size   int
	claim  *fair.Claim
	held   wait.Latest[int]
	life   context.Context
	end    context.CancelFunc
	// file holds the scratch file while no call is using that.
	file chan *blobs.Partial

	// These are under the lock of all uploads.
	used   time.Time
	expiry *time.Timer
}

func modelName(r *ledger.Request) string {
	return fmt.Sprintf("%x %x %d", r.Team.Card.Key, r.Submission.Model, r.Submission.ModelBytes)
}

// CheckTicket refuses a ticket that the team did not make for this member and model. Every member sees a submission,
// so a liar could otherwise spoil its upload elsewhere, or use up its team's room.
func (w *Worker) CheckTicket(request *ledger.Request, ticket []byte) error {
	self := identity.ByID(identity.PastAndPresent(w.Replica.Roster()), w.Replica.Self())
	content := &wire.UploadTicket{Member: self.GetCard().GetKey(), Model: request.Submission.Model, ModelBytes: request.Submission.ModelBytes}
	return identity.CheckSignature(w.trust.ID, &wire.Signed{Author: request.Team.Card.Key, Payload: wire.Encode(content), Signature: ticket}, content)
}

// FindUpload returns the upload with a ticket, or nil.
func (w *Worker) FindUpload(ticket []byte) *Upload {
	all := w.large.uploads
	all.mu.Lock()
	defer all.mu.Unlock()
	return all.use(ticket)
}

// use needs the lock.
func (all *uploads) use(ticket []byte) *Upload {
	u := all.byTicket[string(ticket)]
	if u == nil || u.life.Err() != nil {
		return nil
	}
	u.touch()
	return u
}

// touch needs the lock of all uploads.
func (u *Upload) touch() {
	u.used = time.Now()
	u.expiry.Reset(uploadLife)
}

// OpenUpload returns the upload with a ticket, and begins it if need be. The submission must have passed [Worker.CheckOffer],
// and a ticket that the caller chose [Worker.CheckTicket].
func (w *Worker) OpenUpload(request *ledger.Request, ticket []byte) (*Upload, error) {
	if u := w.FindUpload(ticket); u != nil {
		return u, nil
	}
	size := int(request.Submission.ModelBytes)
	if err := checkLargeSize(request); err != nil {
		return nil, err
	}
	// The model is on the disk twice for a moment: as it came, and in its pack.
	if err := w.checkDiskFor(request, 2*size); err != nil {
		return nil, err
	}
	all := w.large.uploads
	all.mu.Lock()
	defer all.mu.Unlock()
	if u := all.use(ticket); u != nil {
		return u, nil
	}
	u := &Upload{worker: w, team: string(request.Team.Card.Key), model: modelName(request), size: size, file: make(chan *blobs.Partial, 1), used: time.Now()}
	if !all.makeRoom(u) {
		return nil, errManyUploads()
	}
	file, err := w.Blobs.NewPartial(request.Submission)
	if err != nil {
		return nil, err
	}
	u.file <- file
	u.life, u.end = context.WithCancel(w.life)
	u.claim = all.disk.Claim(ownerOf(request), openUploadBytes, u.end)
	if u.claim == nil {
		u.end()
		file.Close()
		return nil, errManyUploads()
	}
	u.expiry, all.byTicket[string(ticket)] = time.AfterFunc(uploadLife, u.end), u
	context.AfterFunc(u.life, func() { all.discard(string(ticket), u) })
	return u, nil
}

// makeRoom reports whether a team may begin another upload. It ends as many that the team has abandoned as that takes. It needs the lock.
func (all *uploads) makeRoom(next *Upload) bool {
	var others []*Upload
	stated := max(next.size, leastOfTeams)
	for _, u := range all.byTicket {
		if u.team == next.team && u.life.Err() == nil {
			others, stated = append(others, u), stated+max(u.size, leastOfTeams)
		}
	}
	slices.SortFunc(others, func(a, b *Upload) int { return a.used.Compare(b.used) })
	for _, u := range others {
		if stated > teamsUploadBytes && time.Since(u.used) > abandonedAfter {
			u.end()
			stated -= max(u.size, leastOfTeams)
		}
	}
	return stated <= teamsUploadBytes
}

func (all *uploads) discard(ticket string, u *Upload) {
	(<-u.file).Close()
	u.claim.Release()
	all.mu.Lock()
	defer all.mu.Unlock()
	u.expiry.Stop()
	if all.byTicket[ticket] == u {
		delete(all.byTicket, ticket)
	}
}

// Discard frees the upload's room.
func (u *Upload) Discard() { u.end() }

// Held returns how many bytes have come. A nil upload has none.
func (u *Upload) Held() int {
	if u == nil {
		return 0
	}
	held, _ := u.held.Get()
	return held
}

// withFile runs a function once so many bytes have come. Calls that were sent in order may be served in any.
func (u *Upload) withFile(ctx context.Context, bytes int, use func(*blobs.Partial) error) error {
	if u == nil {
		return errNoUpload()
	}
	for {
		held, changed := u.held.Get()
		file, overdue := u.file, time.After(partPatience)
		if held < bytes {
			file = nil
		} else {
			overdue = nil
		}
		select {
		case partial := <-file:
			defer func() { u.file <- partial }()
			return use(partial)
		case <-changed:
		case <-overdue:
			return errNoUpload()
		case <-u.life.Done():
			return errNoUpload()
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// Put adds those bytes of a part that are new. The upload may be nil.
func (u *Upload) Put(ctx context.Context, offset int, part []byte) error {
	return u.withFile(ctx, offset, func(file *blobs.Partial) error {
		held := u.Held()
		part = part[min(held-offset, len(part)):]
		if held+len(part) > u.size {
			return blobs.ErrOtherModel
		}
		if !u.claim.Grow(max(held+len(part), openUploadBytes) - max(held, openUploadBytes)) {
			return errManyUploads()
		}
		err := u.worker.CheckDisk(uint64(len(part))) // other uploads may have begun since
		if err == nil {
			err = file.Append(part)
		}
		if err != nil {
			u.end()
			return err
		}
		u.held.Set(held + len(part))
		return nil
	})
}

// Finish waits for the last part, and has submit go on with the model. A large one is admitted and stored first, and submit gets nil.
// The upload is kept after a failure that is no verdict on the file, so that the team need not send that again.
func (u *Upload) Finish(ctx context.Context, request *ledger.Request, submit func(model []byte) error) error {
	if modelName(request) != u.model {
		return blobs.ErrOtherModel
	}
	return u.withFile(ctx, u.size, func(file *blobs.Partial) error {
		var model []byte
		whole, err := file.Whole()
		switch {
		case err != nil:
		case request.Submission.IsLarge():
			err = u.worker.admitScratch(ctx, request, whole)
		default:
			model, err = whole.Read()
		}
		isStored := err == nil && model == nil
		if err == nil {
			err = submit(model)
		}
		if reason := wire.ReasonOf(err); err == nil || isStored || reason == wire.Reason_REASON_BAD_MODEL || reason == wire.Reason_REASON_MALFORMED {
			u.end()
		}
		return err
	})
}
