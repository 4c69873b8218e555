package checker

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/lab/workload"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const (
	// recentTallies is how many tallies' blobs a member fetches before it answers, by the freshness rule. The sample keeps well within that.
	recentTallies, sampledTallies = 5000, 8

	sampleTimeout = time.Second // for each call, since some members are not there
	askEvery      = 20 * time.Millisecond
)

// A Rebuild follows a member whose disk was emptied, or put back to an old copy. Its answers cannot show
// what it holds, since it fetches whatever a request needs. So this looks at its disk.
type Rebuild struct {
	Trust     *identity.Trust
	Newcomers []*wire.Card
	Member    int
	Folder    string
	// Lost is when it stopped.
	Lost time.Time
}

// A Return is a time in which a member answered nothing, from the loss of its disk on.
type Return struct {
	Node string    `json:"node"`
	From time.Time `json:"from"`
	To   time.Time `json:"to"`
	// Bytes is what its data folder then held, and Mbit the rate of its line, or 0 if that is not emulated.
	Bytes int64   `json:"bytes"`
	Mbit  float64 `json:"mbit"`
}

// allowed takes the disk to be as quick as the line.
func (r Return) allowed() time.Duration {
	const mostMbit = 1000
	return max(comeBack, time.Duration(float64(r.Bytes)*8/(0.7*1e6*min(cmp.Or(r.Mbit, mostMbit), mostMbit))*float64(time.Second)))
}

// checkReturns finds a member that stayed away for longer than its bytes allow, while it was unharmed and a quorum of the others could vote.
func (q *inquiry) checkReturns() {
	for _, r := range q.Schedule.Returns {
		if slices.ContainsFunc(q.rosters(), func(roster Roster) bool { return !roster.has(r.Node) }) {
			continue // it answers nothing while it is out of office
		}
		good := q.spans(q.harm(), func(faults []Fault) bool {
			isHarmed := slices.ContainsFunc(faults, func(f Fault) bool { return f.Node == r.Node })
			return !isHarmed && q.quorumsUp(append(faults, Fault{Node: r.Node, Do: workload.Kill}), false) == len(q.byEpoch)
		})
		q.findStandstill(MembersComeBack, fmt.Sprintf("%s did not come back, with %d MB", r.Node, r.Bytes/1e6), []span{{r.From, r.To}}, good, r.allowed())
	}
}

// Check takes some reports from the other members, asks this one until it answers, and then looks for them in its folder.
// Call it while the member is down, and end ctx before it loses its disk again or is made to lie: there is then no verdict.
// It tells ended when the member has answered, or is asked no more.
func (r Rebuild) Check(ctx context.Context, ended func(time.Time)) (findings []Finding, sampled int, err error) {
	w, err := newWatcher(Setting{Trust: r.Trust, Newcomers: r.Newcomers}, r.Lost)
	if err != nil {
		return nil, 0, err
	}
	defer w.hangUp()
	own := w.observers[r.Member]
	w.observers = slices.Delete(slices.Clone(w.observers), r.Member, r.Member+1)
	defer own.link.CloseIdleConnections()

	sampling, stop := context.WithCancel(ctx)
	samples := make(chan map[uint64][]byte, 1)
	go func() { samples <- w.sampleReports(sampling, r.Lost) }()
	for wait.For(ctx, askEvery) && !own.answers(ctx) {
	}
	ended(time.Now())
	stop()
	missing := <-samples
	sampled = len(missing)
	if err := dropFound(ctx, r.Folder, missing); ctx.Err() != nil {
		return nil, 0, nil
	} else if err != nil || len(missing) == 0 {
		return nil, sampled, err
	}
	return []Finding{{RebuildsFirst, fmt.Sprintf("%s answered a read, and its disk did not have the first report of the tallies %v, which others gave",
		own.member, slices.Sorted(maps.Keys(missing)))}}, sampled, nil
}

func (o *observer) answers(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	stateProof, err := o.api.Read(ctx, &wire.ReadRequest{Query: consortiumQuery})
	return err == nil && verifyStateProof(o.members, stateProof).err == nil
}

// sampleReports returns a piece of one report for each of a few tallies that were sealed before a time, the newest first,
// and as many as it has got when ctx ends.
func (w *Watcher) sampleReports(ctx context.Context, before time.Time) map[uint64][]byte {
	pieces, agenda, first := map[uint64][]byte{}, new(wire.Agenda), 0
	ask := func(try func(context.Context, *observer) error) error {
		return fromAny(ctx, w.observers, first, func(o *observer) error {
			ctx, cancel := context.WithTimeout(ctx, sampleTimeout)
			defer cancel()
			first = slices.Index(w.observers, o) // the one that answers is asked first from then on
			return try(ctx, o)
		})
	}
	read := func(q *wire.Query, look func(*state)) error {
		return ask(func(ctx context.Context, o *observer) error {
			stateProof, err := o.api.Read(ctx, &wire.ReadRequest{Query: q})
			s := verifyStateProof(w.members, stateProof)
			look(s)
			return errors.Join(err, s.err)
		})
	}
	if read(consortiumQuery, func(s *state) { s.read(agenda, "agenda") }) != nil {
		return pieces
	}
	within := min(agenda.Tallies, recentTallies/2)
	for back := uint64(0); back < within; back += 1 + within/sampledTallies {
		var t *wire.Tally
		number := agenda.Tallies - back
		if read(&wire.Query{About: &wire.Query_Tally{Tally: number}}, func(s *state) { t = s.tally(number) }) != nil {
			break
		}
		if len(t.GetSeal().GetReports()) == 0 || t.Result == nil || !timeOf(t.Result.At).Before(before) {
			continue
		}
		_ = ask(func(ctx context.Context, o *observer) error { // it fails only once ctx has ended
			blob, err := o.api.GetEvidence(ctx, &wire.EvidenceRequest{TallyId: t.Id, Hash: t.Seal.Reports[0]})
			if data := blob.GetData(); bytes.Equal(hash(data), t.Seal.Reports[0]) {
				pieces[number] = data[len(data)-pieceSize:]
				return nil
			}
			return errors.Join(errors.New("it gives no report"), err)
		})
	}
	return pieces
}

// pieceSize is that of the signature with which a report ends. Nothing but the report holds it.
const pieceSize = 64

// A finder deletes the pieces that it sees in a stream.
type finder struct {
	ctx    context.Context
	pieces map[uint64][]byte
	tail   []byte
}

func (f *finder) Write(data []byte) (int, error) {
	f.tail = append(f.tail[max(0, len(f.tail)-pieceSize):], data...)
	maps.DeleteFunc(f.pieces, func(_ uint64, piece []byte) bool { return bytes.Contains(f.tail, piece) })
	return len(data), f.ctx.Err()
}

// dropFound deletes the pieces that are in some file under a folder.
func dropFound(ctx context.Context, folder string, pieces map[uint64][]byte) error {
	return filepath.WalkDir(folder, func(path string, entry fs.DirEntry, err error) error {
		if len(pieces) == 0 {
			return fs.SkipAll
		}
		if err == nil && entry.Type().IsRegular() {
			_, err = copyFile(&finder{ctx: ctx, pieces: pieces}, path, 1<<62)
		}
		return unlessGone(err)
	})
}
