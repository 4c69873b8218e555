// Package settings is a hospital's TOML file: who it is, which records it lists, and the policy and limits for each.
// It reads no record and asks no member.
package settings

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallyboard/tallyboard/internal/hospital/schedule"
	"github.com/tallyboard/tallyboard/internal/host/config"
	"github.com/tallyboard/tallyboard/internal/host/heap"
	"github.com/tallyboard/tallyboard/internal/host/textfile"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
)

// Config is a hospital's TOML file. In the file, a relative path starts from the file's folder.
type Config struct {
	// Name is the one on the card that the members admitted.
	Name string `toml:"name"`
	// Key is the identity key's file. It, the records and these settings are all that must be backed up.
	Key string `toml:"key"`
	// Trust is the consortium's trust file.
	Trust string `toml:"trust"`
	// Data is the folder for what the node must remember. It can hold copies of the records, and earlier versions' results in the clear, so guard it like the records.
	Data string `toml:"data"`
	// Witness is a folder for one small file, by which the hospital notices that Data has gone back to a snapshot: see [original.WitnessPath].
	Witness string `toml:"witness,omitempty"`

	// Withdrawn is the file in which "tallyboard hospital withdraw" lists the patients who have withdrawn. Back it up too.
	Withdrawn string `toml:"withdrawn,omitempty"`
	// WithdrawnReplaces names a list that is lost for good, as the node's refusal does, and lets the hospital report with today's. It is off because any
	// patient who was only on that list is then counted again. Set it only if none of those is in a listed set. See journal/2027-01-09-a-memo-on-the-ledger.md.
	WithdrawnReplaces string `toml:"withdrawn_replaces,omitempty"`

	// Cores is how many cores run models, and how many proofs are made at once beside them.
	// The default is all of them.
	Cores int `toml:"cores,omitzero"`
	// MemoryMiB is the most memory that others can make the node take. Its budgets, and how often it collects garbage, follow from that.
	// The default is half of the machine's or of its cgroup's, and the least is 1024.
	MemoryMiB heap.Bound `toml:"memory_mib,omitzero"`
	// HeavyModelsMiB is the part of that for all the heavy models that are under way together. The default is five eighths.
	HeavyModelsMiB uint16 `toml:"heavy_models_mib,omitzero"`
	// RunModelsWithoutASandbox lets the hospital start on a system that offers no sandbox. The gain was not measured. It is off because a flaw in ONNX
	// Runtime would then give a team all the rights of this process: of 14 attempts from inside a child, all failed under seccomp and all succeeded
	// unconfined. Set it only if the system cannot be changed, and the records need no protection. See journal/2027-01-04-sandbox.md.
	RunModelsWithoutASandbox bool `toml:"run_models_without_a_sandbox,omitempty"`
	// WholeReports, if true, sends each member a copy of every report, and if false sends fragments wherever those suit. Unset, a hospital sends copies as far as
	// its line has room. Copies save one hop, and about a tenth of what a report costs the members, for nine times the bytes. Set it to false on a line that
	// is paid for by the byte, and to true on a wide one whose uneven delays make it pass for narrow. See journal/2027-01-10-one-stream-to-each-member.md.
	WholeReports *bool `toml:"whole_reports,omitempty"`

	Limits

	// Monitor is an address at which to serve health, Prometheus metrics and Go profiles. The gain was not measured. It is off because it has no
	// authentication. Set it, to a private address, where something watches the node. See journal/2027-01-04-operators.md.
	Monitor string `toml:"monitor,omitempty"`

	// Routes says how to reach members, where that differs from the trust file.
	Routes link.Routes `toml:"routes,omitempty"`

	// Challenges are those that the operator joins. A change to this list, to the files that it names
	// or to the limits takes "tallyboard hospital enrol". Any other change takes a restart.
	Challenges []Challenge `toml:"challenge,omitempty"`

	Path string `toml:"-"` // of the file, if it was read from one
	// Patience is how long a command keeps trying the members with one question, if not the usual time.
	Patience time.Duration `toml:"-"`
}

// Challenge is a challenge that the operator joins.
type Challenge struct {
	Name string `toml:"name"`
	// Records is the test set, a .csv, .parquet or .npz file, or a folder of images. Keep it listed and unchanged
	// for as long as the hospital may join other challenges, which must not overlap it unless they are for the same records.
	Records string `toml:"records,omitempty"`
	// FinalRecords is the test set for the challenge's final, if it has one. It shares no record with the others.
	FinalRecords string `toml:"final_records,omitempty"`
	Limits
	// With RequireApproval, a team can join the challenge only once it is among the ApprovedTeams. Both can be changed at any time. Leaving them out
	// lifts nothing. That takes a file which says require_approval = false. It gives the hospital a say in who uses its records. The gain was not
	// measured. It is off because one hospital then keeps out every new team that it has not approved. Set it if the hospital must vet each team. See
	// journal/2027-01-04-amendments.md and journal/bugs/P6-approval-lapses.md.
	RequireApproval bool     `toml:"require_approval,omitempty"`
	ApprovedTeams   []string `toml:"approved_teams,omitempty"`
	// Training is optional, and a hospital can have it without a test set. On the digits, without noise, a linear model that was trained jointly had an
	// accuracy of 96.1%, and the median hospital's own 69.6% (docs/reference/training.md). It is off because jobs spend these records' privacy budget
	// for good. Set it if the hospital has records to spare, and has agreed on a budget. See journal/2027-01-04-training.md.
	Training Training `toml:"training,omitempty"`
	// Report, if false, lists these records only so that others can be checked against them. The hospital
	// neither enrols them nor reports on them, and uses none of them in another challenge. Only "tallyboard hospital rejoin" undoes that: true is as no line.
	Report *bool `toml:"report,omitempty"`

	liftsApproval bool // the file says require_approval = false
	retired       bool // Report is false; joined sets it
}

// ReadConfig reads and checks a hospital's file.
func ReadConfig(path string) (*Config, error) { return new(Rereader).Read(path) }

// A Rereader is for settings that are read before every report. It parses them only when their text has changed, and is for one goroutine.
type Rereader struct {
	text string
	last *Config
}

// Read is [ReadConfig], but may return what it returned before.
func (r *Rereader) Read(path string) (*Config, error) {
	// It is read only once, since a second reading could find it empty, in the middle of a save.
	text, err := readOften(path)
	if err != nil {
		return nil, err
	}
	if r.last != nil && r.last.Path == path && r.text == string(text) {
		return r.last, nil
	}
	cfg := &Config{Path: path}
	if err := config.Decode(path, string(text), cfg); err != nil {
		return nil, err
	}
	if err := cfg.Check(); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if err := cfg.readWritten(string(text)); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	config.Resolve(path, &cfg.Key, &cfg.Trust, &cfg.Data, &cfg.Witness, &cfg.Withdrawn)
	for i := range cfg.Challenges {
		c := &cfg.Challenges[i]
		config.Resolve(path, &c.Records, &c.FinalRecords, &c.Training.Records)
	}
	r.text, r.last = string(text), cfg
	return cfg, nil
}

// readOften is [textfile.Read] for a file that is read dozens of times for each report. It makes four system calls where that makes ten.
func readOften(path string) (content []byte, _ error) {
	fd, err := unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if errors.Is(err, unix.ENOENT) {
		return nil, &fs.PathError{Op: "open", Path: path, Err: err}
	}
	if err != nil {
		return textfile.Read(path) // which tries again after a signal, and words the error
	}
	defer unix.Close(fd)
	for buffer := [4 << 10]byte{}; ; {
		n, err := unix.Read(fd, buffer[:])
		if err != nil {
			return textfile.Read(path)
		}
		if n == 0 {
			return textfile.Decode(content), nil
		}
		content = append(content, buffer[:n]...)
	}
}

// Threads is for Go's scheduler: one for each core, and one for the network. More would only spin, and join in each collection.
// A hospital of one core saves an eighth of its time by having no second thread to wake.
func (c *Config) Threads() int {
	if cores := c.UsableCores(); cores > 1 {
		return cores + 1
	}
	return 1
}

// GarbageBytes is how much may gather between collections, at first and when collecting gets costly. More than the garbage
// of many proofs would save no time. A hospital with the least bound starts with little, since a thousand may share one machine.
func (c *Config) GarbageBytes() (least, most int64) {
	const leastOfAll, mostOfAll = 8 << 20, 512 << 20
	bound := c.MemoryMiB.Bytes()
	most = min(bound/16, mostOfAll)
	return min(leastOfAll+(bound-heap.LeastBound.Bytes())/8, most), most
}

func (c *Config) HeavyBytes() int {
	return cmp.Or(int(c.HeavyModelsMiB)<<20, int(c.MemoryMiB.Bytes()/int64(heap.LeastBound))*schedule.DefaultHeavyMiB)
}

func (c *Config) Check() error {
	if err := c.MemoryMiB.Check(); err != nil {
		return err
	}
	if c.MemoryMiB != 0 && heap.Bound(c.HeavyModelsMiB) > c.MemoryMiB-(heap.LeastBound-schedule.DefaultHeavyMiB) {
		return fmt.Errorf("heavy_models_mib does not fit in a memory_mib of %d; leave it out, and it follows from that", c.MemoryMiB)
	}
	if err := identity.CheckName(c.Name); err != nil {
		return fmt.Errorf("give the name on the hospital's card: %w", err)
	}
	if c.Key == "" || c.Trust == "" || c.Data == "" {
		return errors.New("give key, trust and data: the identity key, the trust file and a data folder")
	}
	if c.Cores < 0 {
		return errors.New("cores must be at least 1; leave it out to use them all")
	}
	if err := c.Limits.check(); err != nil {
		return err
	}
	listed := map[string]bool{}
	for _, challenge := range c.Challenges {
		if err := identity.CheckName(challenge.Name); err != nil {
			return fmt.Errorf("a challenge: %w", err)
		}
		if challenge.Records+challenge.FinalRecords+challenge.Training.Records == "" || listed[challenge.Name] {
			return fmt.Errorf("list the challenge %s once, with its records file", challenge.Name)
		}
		if err := challenge.Limits.check(); err != nil {
			return fmt.Errorf("the challenge %s: %w", challenge.Name, err)
		}
		listed[challenge.Name] = true
	}
	_, err := Listings(c.Challenges)
	return err
}

// Joined returns the challenges, each with the limits that hold for it.
func (c *Config) Joined() []Challenge {
	joined := slices.Clone(c.Challenges)
	for i, own := range joined {
		joined[i].retired, joined[i].Report = own.Report != nil && !*own.Report, nil
		joined[i].Limits = own.under(c.Limits)
	}
	return joined
}

func (c *Config) UsableCores() int {
	return cmp.Or(c.Cores, runtime.GOMAXPROCS(0))
}
