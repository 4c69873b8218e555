package consensus

import (
	"io"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cometbft/cometbft/config"
	cmtconsensus "github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/libs/protoio"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/p2p/conn"
	"github.com/cometbft/cometbft/p2p/mock"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtp2p "github.com/cometbft/cometbft/proto/tendermint/p2p"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

type lastTimeout struct {
	ticker[timeout]
	duration time.Duration
}

func (l *lastTimeout) ScheduleTimeout(t timeout) { l.duration = t.Duration }

// F1: CometBFT asks for a pause of an hour if the clock goes back by that much while it runs a block.
func TestAClockThatIsSetBackLengthensNoPause(t *testing.T) {
	const pause, idle = 50 * time.Millisecond, 5 * time.Minute
	for _, c := range []struct {
		step        cstypes.RoundStepType
		asked, want time.Duration
	}{
		{cstypes.RoundStepNewHeight, time.Hour, pause + time.Millisecond},
		{cstypes.RoundStepNewRound, time.Hour, pause + time.Millisecond},
		{cstypes.RoundStepNewRound, time.Minute, pause + time.Millisecond},
		{cstypes.RoundStepNewHeight, pause / 2, pause / 2},
		{cstypes.RoundStepNewRound, idle, idle},
		{cstypes.RoundStepPropose, time.Minute, time.Minute},
	} {
		inner := new(lastTimeout)
		steady(inner, &config.ConsensusConfig{TimeoutCommit: pause, CreateEmptyBlocksInterval: idle}).ScheduleTimeout(timeout{Duration: c.asked, Step: c.step})
		if inner.duration != c.want {
			t.Errorf("%+v: it waits for %v", c, inner.duration)
		}
	}
}

// F2
func TestALinkKeepsToItsRateWithoutTheTimeOfDay(t *testing.T) {
	if own := lt.Must(newSettings(Config{Dir: t.TempDir(), Trust: lt.New(4).Trust, Listen: "127.0.0.1:1"})).P2P; own.SendRate != 0 || own.RecvRate != 0 {
		t.Error("CometBFT's own limit is on, which goes by the time of day")
	}
	peer := mock.NewPeer(nil)
	synctest.Test(t, func(t *testing.T) {
		limitRate(peer)
		r, began, part := newReactor(new(recorder), 0, nil), time.Now(), make([]byte, 64<<10-framingBytes)
		for range 2 * linkRate / len(part) {
			lt.Must(0, p2p.MsgBytesFilter(r).FilterMsgBytes(0, peer, part)) // it need not even decode
		}
		if took := time.Since(began); took < 1900*time.Millisecond || took > 2*time.Second {
			t.Errorf("two seconds' worth took %v", took)
		}
	})
}

func TestALinkIsClosedOnlyIfItsBytesAreNoMessages(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 4)
	defer w.stop()
	n, key := w.start(0, nil), ed25519.PrivKey(w.Member(1).LinkKey())
	peer := proto.CloneOf(w.Trust.Latest().Members[1])
	peer.Card.LedgerAddress = freeAddress()
	n.Meet([]*wire.Member{peer})
	link := lt.Must(conn.MakeSecretConnection(lt.Must(net.Dial("tcp", n.member.Card.LedgerAddress)), key))
	defer link.Close()
	go func() { _, _ = io.Copy(io.Discard, link) }()
	greeting := n.links.NodeInfo().(p2p.DefaultNodeInfo)
	greeting.DefaultNodeID = linkID(peer.Card)
	lt.Must(protoio.NewDelimitedWriter(link).WriteMsg(greeting.ToProto()))
	// send repeats a packet with an unknown field of 3 kB in it or in its message, and reports whether the link has outlasted that.
	padding := protowire.AppendBytes(protowire.AppendTag(nil, 99, protowire.BytesType), make([]byte, 3000))
	send := func(packet []byte, times int) bool {
		for range times {
			n.Heard(peer.Card)
			if _, err := link.Write(protowire.AppendBytes(nil, packet)); err != nil {
				return false
			}
			time.Sleep(time.Millisecond)
		}
		return true
	}
	message := lt.Must((&cmtproto.HasVote{Type: prevote}).Wrap().(*cmtproto.Message).Marshal())
	inMessage := &cmtp2p.Packet_PacketMsg{PacketMsg: &cmtp2p.PacketMsg{ChannelID: int32(cmtconsensus.StateChannel), EOF: true, Data: append(message, padding...)}}
	if !send(lt.Must((&cmtp2p.Packet{Sum: inMessage}).Marshal()), 4*strayBytes/len(padding)) {
		t.Fatal("it is closed for bytes that count against its rate")
	}
	ping := lt.Must((&cmtp2p.Packet{Sum: &cmtp2p.Packet_PacketPing{PacketPing: new(cmtp2p.PacketPing)}}).Marshal())
	if send(append(ping, padding...), 100*strayBytes/len(padding)) {
		t.Error("a peer can send pings without end")
	}
}

// F3: a precommit for the base, with any signature, made consensus panic.
func TestNoVoteFromBeforeAGenerationReachesConsensus(t *testing.T) {
	w := newNetwork(t, 4)
	w.recoverAfterTwoBlocks()
	own, _ := w.start(0, nil).links.Reactor("CONSENSUS")
	w.stop()
	r, inner := own.(*reactor), new(recorder)
	r.Reactor = inner
	for height := range int64(4) {
		r.Receive(voteAt(height, 0))
	}
	if !slices.Equal(inner.heights, []int64{3}) {
		t.Errorf("consensus got votes for the heights %v, and the base is 2", inner.heights)
	}
}
