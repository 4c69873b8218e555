package mesh

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const (
	queueMessages  = 1024
	queueLongBytes = 8 << 20 // of decryption shares, fragments or last votes among those, each of which can have over 300 kB
	redialAfter    = 200 * time.Millisecond
)

// A traffic is one kind of stream to a peer.
type traffic struct {
	path       string
	batchBytes int
	leastGap   time.Duration // between two sendings
}

var (
	gossip = traffic{path: link.GossipStream, batchBytes: 512 << 10}
	// A rush brings 500 fragments a second for each peer, and a sending costs both ends more than its bytes do.
	fragments = traffic{path: link.FragmentsStream, batchBytes: 128 << 10, leastGap: 25 * time.Millisecond}
)

// An outlet is one stream to one peer, and the messages that wait for it.
type outlet struct {
	traffic
	link      *link.Link
	calls     []connect.Interceptor // the mesh's
	gap       *atomic.Int64         // the mesh's
	queue     chan *wire.GossipMessage
	longBytes atomic.Int64 // in the queue

	mu     sync.Mutex
	copies map[string]load // in the queue, by author
}

type load struct{ messages, bytes int }

func (m *Mesh) newOutlet(to *link.Link, kind traffic) *outlet {
	return &outlet{traffic: kind, link: to, calls: m.calls, gap: &m.gap, queue: make(chan *wire.GossipMessage, queueMessages), copies: map[string]load{}}
}

func longBytesOf(message *wire.GossipMessage) int64 {
	return int64(len(message.GetShare().GetPayload()) + len(message.GetFragment().GetData()) + proto.Size(message.GetVotesAnswer()))
}

func (o *outlet) run(ctx context.Context) {
	for ctx.Err() == nil {
		o.stream(ctx)
		time.Sleep(redialAfter)
		for len(o.queue) > 0 {
			o.taken(<-o.queue) // stale by the time that the peer is back
		}
	}
}

// stream sends messages until the connection fails. That is not the link's own, so no message waits behind a model.
func (o *outlet) stream(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	opened, err := o.link.Open(ctx, o.path)
	if err != nil {
		return
	}
	go func() {
		_, _ = opened.Next() // nothing comes but the answers to pings, so this returns when the stream ends
		cancel()
	}()
	stream := connect.StreamingClientConn(opened)
	for _, interceptor := range slices.Backward(o.calls) {
		stream = interceptor.WrapStreamingClient(func(context.Context, connect.Spec) connect.StreamingClientConn { return stream })(ctx, opened.Spec())
	}
	for err == nil {
		select {
		case message := <-o.queue:
			err = stream.Send(o.batch(o.taken(message)))
			time.Sleep(max(time.Duration(o.gap.Load()), o.leastGap))
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
}

// batch adds whatever else is waiting.
func (o *outlet) batch(first *wire.GossipMessage) *wire.GossipMessages {
	batch := &wire.GossipMessages{Messages: []*wire.GossipMessage{first}}
	for size := proto.Size(first); size < o.batchBytes && len(o.queue) > 0; {
		message := o.taken(<-o.queue)
		batch.Messages = append(batch.Messages, message)
		size += proto.Size(message)
	}
	return batch
}

func (o *outlet) send(message *wire.GossipMessage) {
	bytes := longBytesOf(message)
	if queued := o.longBytes.Add(bytes); bytes > 0 && queued > queueLongBytes {
		o.taken(message)
		return
	}
	select {
	case o.queue <- message:
	default:
		o.taken(message)
	}
}

// forward is send for a signed copy. Each of so many authors has an equal part of half the queue, so a liar's crowd nothing else out.
func (o *outlet) forward(message *wire.GossipMessage, authors int) {
	before := o.countCopy(message.GetCopy(), 1)
	if before.messages*authors >= queueMessages/2 || before.bytes*authors >= queueLongBytes {
		o.countCopy(message.GetCopy(), -1)
		return
	}
	o.send(message)
}

// countCopy adds a copy to its author's load so many times.
func (o *outlet) countCopy(signed *wire.Signed, times int) (before load) {
	o.mu.Lock()
	defer o.mu.Unlock()
	before = o.copies[string(signed.Author)]
	o.copies[string(signed.Author)] = load{before.messages + times, before.bytes + times*len(signed.Payload)}
	return before
}

// taken notes that a message is not in the queue.
func (o *outlet) taken(message *wire.GossipMessage) *wire.GossipMessage {
	o.longBytes.Add(-longBytesOf(message))
	if signed := message.GetCopy(); signed != nil {
		o.countCopy(signed, -1)
	}
	return message
}
