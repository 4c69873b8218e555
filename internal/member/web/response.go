package web

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"io"
	"maps"
	"mime"
	"net/http"
	"strconv"
	"strings"

	"github.com/klauspost/compress/gzip"

	"github.com/tallyboard/tallyboard/internal/verify/board"
)

// response is an answer that is ready to send, to any number of visitors.
type response struct {
	status   int
	header   http.Header
	version  string // a hash of the content
	body     []byte
	gzipped  bool
	download Download // in place of a body, with no version

	// pieces also take the place of a body. They are made as they are sent, in piecesBytes of memory.
	pieces      board.Pieces
	piecesBytes int
}

// binary returns a response whose content would not shrink.
func binary(contentType string, content []byte) *response {
	hash := sha256.Sum256(content)
	r := &response{status: http.StatusOK, version: hex.EncodeToString(hash[:12]), body: content}
	r.header = http.Header{"Content-Type": {contentType}, "Cache-Control": {"no-cache"}, "Vary": {"Accept-Encoding"}}
	return r
}

// streamed returns the response for a download.
func streamed(download Download) *response {
	header := http.Header{"Content-Type": {"application/octet-stream"}, "Cache-Control": {"no-cache"}}
	return &response{status: http.StatusOK, header: header, download: download}
}

// inPieces returns the response for a text that is too long to hold. It has another edition whenever it differs.
func inPieces(mediaType, edition string, memory int, pieces board.Pieces) *response {
	r := binary(mediaType+"; charset=utf-8", []byte(edition))
	r.body, r.gzipped, r.pieces, r.piecesBytes = nil, true, pieces, memory
	return r
}

// memory returns how many bytes the response holds.
func (r *response) memory() int {
	if r.download != nil {
		return r.download.Memory()
	}
	return len(r.body) + r.piecesBytes
}

// text returns a response that is kept compressed.
func text(mediaType string, content []byte) *response {
	r := binary(mediaType+"; charset=utf-8", content)
	var packed bytes.Buffer
	packer, _ := gzip.NewWriterLevel(&packed, gzip.StatelessCompression) // fails only for an unknown level
	packer.Write(content)
	packer.Close()
	r.body, r.gzipped = packed.Bytes(), true
	return r
}

// savedAs makes a browser save the response, and not show it.
func (r *response) savedAs(name string) *response {
	r.header.Set("Content-Disposition", mime.FormatMediaType("attachment", map[string]string{"filename": name}))
	return r
}

// bodyFor writes the header of the answer to a request, and returns what is to follow it unless that is a download.
func (r *response) bodyFor(w http.ResponseWriter, request *http.Request) []byte {
	maps.Copy(w.Header(), r.header)
	if r.download != nil {
		w.Header().Set("Content-Length", strconv.Itoa(r.download.Size()))
		return nil
	}
	w.Header().Set("ETag", r.tag())
	if r.isKnownTo(request) {
		w.WriteHeader(http.StatusNotModified)
		return nil
	}
	if r.gzipped {
		w.Header().Set("Content-Encoding", "gzip")
	}
	if r.pieces == nil {
		w.Header().Set("Content-Length", strconv.Itoa(len(r.body)))
	}
	w.WriteHeader(r.status)
	if request.Method == http.MethodHead {
		return nil
	}
	return r.body
}

func (r *response) tag() string { return `W/"` + r.version + `"` }

// isKnownTo reports whether a request's sender has the content already.
func (r *response) isKnownTo(request *http.Request) bool {
	return r.status == http.StatusOK && request.Header.Get("If-None-Match") == r.tag()
}

// suits reports whether a request's sender can read the response as it is. Any browser can.
func (r *response) suits(request *http.Request) bool {
	return !r.gzipped || strings.Contains(request.Header.Get("Accept-Encoding"), "gzip")
}

func (r *response) unpacked() *response {
	plain := *r
	if r.pieces == nil {
		reader, _ := gzip.NewReader(bytes.NewReader(r.body)) // it was packed here, so neither call can fail
		plain.body, _ = io.ReadAll(reader)
	}
	plain.gzipped = false
	return &plain
}
