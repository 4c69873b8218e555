package identity

import (
	"io"
	"os"

	"github.com/tallyboard/tallyboard/internal/host/textfile"
)

// maxFileBytes is far more than any key, card or trust file has.
const maxFileBytes = 16 << 20

// readFile stops at maxFileBytes, so that a huge file given by mistake fails to parse and does not fill memory.
func readFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(textfile.NewReader(io.LimitReader(file, maxFileBytes)))
}
