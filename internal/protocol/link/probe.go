package link

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
)

const (
	// ProbePath is where a member discards a body, and answers with as many zeros as the parameter "bytes" asks for.
	ProbePath = "/line"
	// MaxProbeBytes bounds both.
	MaxProbeBytes = 256 << 10
)

// Probe sends the member so many bytes, and has it send so many back. It is for measuring a line.
func (l *Link) Probe(ctx context.Context, up, down int) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, fmt.Sprint(l.URL, ProbePath, "?bytes=", down), bytes.NewReader(make([]byte, up)))
	if err != nil {
		return err
	}
	response, err := l.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("it answered with status %d", response.StatusCode)
	}
	_, err = io.CopyN(io.Discard, response.Body, int64(down))
	return err
}
