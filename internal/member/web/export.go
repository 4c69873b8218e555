package web

import (
	"bytes"
	"strings"

	"github.com/tallyboard/tallyboard/internal/ledger"
)

type format struct{ extension, mediaType string }

var (
	asCSV  = format{".csv", "text/csv"}
	asJSON = format{".json", "application/json"}
)

// export gives the file that "tallyboard leaderboard" would. It is written once, until the board changes.
func (s *Site) export(f format) func(*visit, *summary) (*response, error) {
	return func(v *visit, c *summary) (*response, error) {
		b, err := s.standingsOf(v.view, c, true)
		if err != nil {
			return nil, err
		}
		if b.files[f] == nil {
			write := b.WriteCSV
			if f == asJSON {
				write = b.WriteJSON
			}
			var content bytes.Buffer
			if err := write(&content); err != nil {
				return nil, err
			}
			name := strings.ReplaceAll(ledger.BoardName(c.Name, c.Final), "/", "-")
			b.files[f] = text(f.mediaType, content.Bytes()).savedAs(name + f.extension)
		}
		return b.files[f], nil
	}
}
