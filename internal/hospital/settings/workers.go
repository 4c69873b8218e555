package settings

import (
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"slices"
	"strconv"
	"strings"

	"github.com/tallyboard/tallyboard/internal/host/config"
)

// A Worker is another of the hospital's machines, which is sent the test sets and runs models on them.
type Worker struct {
	Address string `toml:"address" json:"address"`
	Key     string `toml:"key" json:"key"` // public, in hexadecimal
}

// PublicKey returns the key of a worker that has passed [Worker.Check].
func (w Worker) PublicKey() []byte {
	key, _ := hex.DecodeString(w.Key)
	return key
}

// Check refuses what cannot be an address and a key.
func (w Worker) Check() error {
	host, port, _ := net.SplitHostPort(w.Address)
	if number, err := strconv.ParseUint(port, 10, 16); err != nil || number == 0 || host == "" {
		return fmt.Errorf("a worker's address is HOST:PORT, and not %q", w.Address)
	}
	if key, err := hex.DecodeString(w.Key); err != nil || len(key) != ed25519.PublicKeySize {
		return fmt.Errorf("the key of the worker at %s must be the %d characters that it prints when it starts", w.Address, 2*ed25519.PublicKeySize)
	}
	return nil
}

type workersFile struct {
	Workers []Worker `toml:"worker"`
}

// WorkersPath returns the file that lists the workers. It lies beside the settings, since the node must not be able to change where its records go.
func (c *Config) WorkersPath() string { return strings.TrimSuffix(c.Path, ".toml") + ".workers.toml" }

// ReadWorkers returns the workers that are listed now.
func (c *Config) ReadWorkers() ([]Worker, error) {
	if c.Path == "" {
		return nil, nil
	}
	var file workersFile
	if err := config.Read(c.WorkersPath(), &file); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for i, w := range file.Workers {
		err := w.Check()
		if err == nil && slices.ContainsFunc(file.Workers[:i], w.IsSame) {
			err = fmt.Errorf("the worker at %s is listed twice", w.Address)
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", c.WorkersPath(), err)
		}
	}
	return file.Workers, nil
}

// IsSame reports whether two entries have one address or one key.
func (w Worker) IsSame(other Worker) bool {
	return w.Address == other.Address || strings.EqualFold(w.Key, other.Key)
}

// WriteWorkers replaces the list.
func (c *Config) WriteWorkers(workers []Worker) error {
	path, err := followLink(c.WorkersPath())
	if err != nil {
		return err
	}
	return config.Write(path, workersFile{workers})
}
