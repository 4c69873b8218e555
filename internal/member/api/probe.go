package api

import (
	"io"
	"net/http"
	"strconv"

	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

var zeros [link.MaxProbeBytes]byte

// probe answers [link.Link.Probe], for anyone. All callers share one rate, so that they cannot fill this member's line.
func (s *Server) probe(w http.ResponseWriter, r *http.Request) {
	down, err := strconv.ParseUint(r.URL.Query().Get("bytes"), 10, 31)
	if err != nil || down > link.MaxProbeBytes || r.ContentLength < 0 || r.ContentLength > link.MaxProbeBytes {
		writeError(w, r, wire.Refuse(wire.Reason_REASON_MALFORMED, "a probe states its length and its answer's, each of at most %d bytes", link.MaxProbeBytes))
		return
	}
	err = link.Throttle(s.limits.probes, nil, int(down)+int(r.ContentLength), "too many lines are being measured")
	if err == nil {
		_, err = io.Copy(io.Discard, r.Body)
	}
	if err != nil {
		writeError(w, r, err)
		return
	}
	_, _ = w.Write(zeros[:down]) // it fails only if the caller is gone
}
