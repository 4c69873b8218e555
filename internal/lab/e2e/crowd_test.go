package e2e

import (
	"context"
	"net"
	"net/http"
	"testing"

	"github.com/tallyboard/tallyboard/internal/protocol/link"
)

// Each address holds a little less than a member's stream of notes does, so that is the largest holder.
func TestAStrangerWithManyAddressesCannotCutMembersOff(t *testing.T) {
	const addresses, size = 150, 3 << 19
	k := newTask("sepsis", 5)
	c := start(t, setup{tasks: []*task{k}})
	f := c.newFlood()
	for _, card := range c.Trust.Genesis.Members[:2] {
		var links []*link.Link
		for i := range addresses {
			l, err := link.Dial(nil, card, link.Routes{})
			ok(t, err)
			l.Transport.(*http.Transport).DialContext = (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 1, byte(1+i))}}).DialContext
			t.Cleanup(l.CloseIdleConnections)
			links = append(links, l)
		}
		f.add(card.Name, addresses, func(ctx context.Context, caller int) error { return promise(ctx, links[caller], size) })
		defer f.stop(card.Name)
		c.await(func() error { return atLeast(addresses, f.timesToldToWait(card.Name), "requests were turned away") })
	}
	c.scoreOver(5, c.submit(k.linear(0)))
}
