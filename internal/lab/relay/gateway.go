package relay

import (
	"context"
	"encoding/binary"
	"net"
)

// OpenGateway is [Open] for many ways on one address, since thousands of callers could not each have a listener for every callee.
// A caller names its way by its index, with [DialGateway].
func OpenGateway(ctx context.Context, address string, ways []Way) (string, error) {
	return listen(ctx, address, ways[0].Path, func(caller net.Conn) {
		var index uint32
		if err := binary.Read(caller, binary.BigEndian, &index); err != nil || int(index) >= len(ways) {
			caller.Close()
			return
		}
		ways[index].join(ctx, caller)
	})
}

// DialGateway returns a connection along one of a gateway's ways.
func DialGateway(ctx context.Context, dialer *net.Dialer, address string, way int) (net.Conn, error) {
	conn, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	if err := binary.Write(conn, binary.BigEndian, uint32(way)); err != nil {
		conn.Close()
		return nil, err
	}
	return conn, nil
}
