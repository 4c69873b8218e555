package member

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"

	"github.com/tallyboard/tallyboard/internal/host/config"
	"github.com/tallyboard/tallyboard/internal/host/durable"
	"github.com/tallyboard/tallyboard/internal/host/heap"
	"github.com/tallyboard/tallyboard/internal/host/original"
	"github.com/tallyboard/tallyboard/internal/member/blobs"
	"github.com/tallyboard/tallyboard/internal/member/consensus"
	"github.com/tallyboard/tallyboard/internal/member/web"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/version"
	"github.com/tallyboard/tallyboard/internal/protocol/version/datafolder"
)

// Config is a member's settings file. Paths in it are relative to the file.
type Config struct {
	// Key is the identity key, the one file that a member must back up.
	Key string `toml:"key"`
	// Trust is the consortium's trust file.
	Trust string `toml:"trust"`
	// Data is the folder for the ledger and the blobs.
	Data string `toml:"data"`
	// Archive is a folder on cheaper storage, to which the evidence of closed challenges moves. Without it all stays in Data, on the disk that consensus
	// syncs to. The gain was not measured; by estimate, a year at a deadline's rate is 1.8 million scores, and terabytes. It is off because it needs
	// storage that the operator has mounted and marked. Set it before closed challenges fill the data disk. See journal/2027-01-04-archive.md.
	Archive string `toml:"archive,omitempty"`
	// Witness is a folder for one small file, by which the member notices that Data has gone back to a snapshot. It should be on a disk
	// that is never restored with Data. The default is the folder "witness" beside the key.
	Witness string `toml:"witness,omitempty"`

	// MemoryMiB is the most memory that others can make the node take. The sizes of its pools, and how often it collects garbage, follow from that.
	// The default is half of the machine's or of its cgroup's, and the least is 1024.
	MemoryMiB heap.Bound `toml:"memory_mib,omitzero"`
	// Cores is how many it uses. The default is all, up to one for each 128 MiB of its memory. Give fewer on a machine that it shares.
	Cores uint32 `toml:"cores,omitzero"`

	// JoinWithGaps lets a newcomer take office without the blobs and blocks that no member gives, which would otherwise stop every replacement. The gain
	// was not measured. It is off because a replacement could then drop the only copy of something that was saved. Set it only if they are lost for
	// good. In a removal it allows only for blobs that every member says it lacks. See journal/bugs/L15-quick-replacements.md.
	JoinWithGaps bool `toml:"join_with_gaps,omitempty"`

	// APIListen and LedgerListen are where to listen, if not at the addresses on the member's card.
	APIListen    string `toml:"api_listen,omitempty"`
	LedgerListen string `toml:"ledger_listen,omitempty"`

	// Monitor is an address at which to serve health, Prometheus metrics and Go profiles. The gain was not measured. It is off because it has no
	// authentication. Set it, to a private address, where something watches the node. See journal/2027-01-04-operators.md.
	Monitor string `toml:"monitor,omitempty"`

	// Web is where browsers reach this member's pages. Without it none are served. With it, a first visitor had a board of 5,000 scores in 0.31 to 0.87
	// s, on loopback. It is off because it opens another port to anyone: a flood of pages took 0.50 to 0.58 of a core. Set it on the members that are to
	// show the leaderboard. See journal/2027-01-04-web.md.
	Web web.Config `toml:"web,omitempty"`

	Routes link.Routes `toml:"routes,omitempty"`
}

// ReadConfig reads a settings file.
func ReadConfig(path string) (*Config, error) {
	c := new(Config)
	if err := config.Read(path, c); err != nil {
		return nil, err
	}
	if c.Key == "" || c.Trust == "" || c.Data == "" {
		return nil, fmt.Errorf("%s: give key, trust and data: the identity key, the trust file and a data folder", path)
	}
	if err := c.MemoryMiB.Check(); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	config.Resolve(path, &c.Key, &c.Trust, &c.Data, &c.Archive, &c.Witness)
	if c.Web.Certificate != "" && c.Web.Key != "" {
		config.Resolve(path, &c.Web.Certificate, &c.Web.Key)
	}
	return c, nil
}

// archiveOf returns the archive's subfolder for the member with this key, so that two members who are given
// the same storage still keep a copy each. It returns "" if there is no archive.
func (c *Config) archiveOf(key []byte) string {
	if c.Archive == "" {
		return ""
	}
	return filepath.Join(c.Archive, fmt.Sprintf("%.8x", key))
}

// MarkArchive lets the member with this key use the storage that is now at its archive's folder: see [blobs.MarkArchive].
func (c *Config) MarkArchive(key []byte, plain bool) error {
	if c.Archive == "" {
		return errors.New("the settings name no archive; add the setting archive first")
	}
	err := blobs.MarkArchive(c.archiveOf(key), c.Data, plain)
	if errors.Is(err, blobs.ErrMayBeBare) {
		return fmt.Errorf(`%w; mount it and run "tallyboard member mark-archive", or add --plain-folder to that if nothing will ever be mounted over this folder`, err)
	}
	return err
}

// Write saves the settings, for their owner alone if they name a proxy: its URL may hold a password.
func (c *Config) Write(path string) error {
	if c.Routes.Proxy != "" {
		return config.WritePrivate(path, c)
	}
	return config.Write(path, c)
}

func (c *Config) readIdentity() (*identity.Key, *identity.Trust, error) {
	key, err := identity.ReadKey(c.Key)
	if err != nil {
		return nil, nil, err
	}
	trust, err := identity.ReadTrust(c.Trust)
	return key, trust, err
}

// lockFolder makes the data folder if there is none, and keeps other processes out of it. It leaves the mark of its version as it is.
func (c *Config) lockFolder() (io.Closer, error) {
	original.Use(c.Key) // it may vote from now on, so no later "member init" may found
	if err := datafolder.Check(c.Data, version.MemberData); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return durable.Lock(c.Data)
}

func (c *Config) openWitness(key *identity.Key, trust *identity.Trust) (*consensus.Witness, error) {
	path := original.WitnessPath(c.Witness, c.Key, key.Public(), trust.ID)
	witness, err := consensus.OpenWitness(path)
	if err != nil {
		return nil, fmt.Errorf("a member does not run without its witness, by which it notices a restored snapshot of its disk (%w); let it write to the folder %s, "+
			"or set witness at the top of its settings to a folder that it can write, best on another disk; under systemd, that folder must be in the unit's StateDirectory or ReadWritePaths",
			err, filepath.Dir(path))
	}
	return witness, nil
}
