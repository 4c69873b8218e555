package local

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/tallyboard/tallyboard/internal/client"
	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/host/durable"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/identity/identityfile"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Consortium is a laid-out folder, and the processes that run from it.
type Consortium struct {
	Dir   string
	Trust *identity.Trust
	// Members are in order of id. The other lists are in order of name.
	Members    []*Node
	Hospitals  []*Node
	Teams      []Team
	Challenges []*wire.ChallengeSpec
	// Client has the organiser's key, and serves for any team's calls too.
	Client *client.Client

	binary    string
	lock      io.Closer // nil after Join
	elsewhere bool
	recovery  *wire.RecoverRequest // to sign at the next start of its members
	ports     ports
	crashes   chan error
}

// Team is a team that is invited to every challenge.
type Team struct {
	Name    string
	Key     *identity.Key
	KeyFile string
}

// Load reads a folder that [LayOut] wrote. A member whose port has been taken since gets another.
// If the folder is a copy, [Consortium.StartMembers] then recovers its ledger.
func Load(dir, binary string) (*Consortium, error) {
	c, err := open(dir, binary, (*Consortium).reclaim)
	if err != nil {
		return nil, err
	}
	if err := c.planRecovery(); err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

// Join reads a folder that was laid out with [Plan.Elsewhere], or a copy of it. Any number of
// processes may, and each runs only those nodes whose Elsewhere it clears.
func Join(dir, binary string) (_ *Consortium, err error) {
	c := &Consortium{binary: binary, crashes: make(chan error, 64), elsewhere: true}
	c.Dir, err = filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	c.Trust, err = identity.ReadTrust(c.TrustFile())
	if err != nil {
		return nil, err
	}
	return c, c.read()
}

func open(dir, binary string, prepare func(*Consortium) error) (_ *Consortium, err error) {
	c := &Consortium{binary: binary, crashes: make(chan error, 64)}
	c.Dir, err = filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	c.lock, err = durable.Lock(c.Dir)
	if err != nil {
		return nil, err
	}
	err = prepare(c)
	if err == nil {
		err = c.migrateChallenges()
	}
	if err == nil {
		err = c.read()
	}
	if err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

func (c *Consortium) reclaim() (err error) {
	c.Trust, err = identity.ReadTrust(c.TrustFile())
	if err != nil {
		return err
	}
	moved := false
	for _, card := range c.Trust.Genesis.Members {
		for _, address := range []*string{&card.ApiAddress, &card.LedgerAddress} {
			if !c.ports.claim(*address) {
				*address, err = c.ClaimAddress()
				if err != nil {
					return err
				}
				moved = true
			}
		}
	}
	if !moved {
		return nil
	}
	for _, r := range []role{memberRole, hospitalRole} {
		names, err := c.list(r.folder(), "")
		for _, name := range names {
			err = errors.Join(err, identityfile.WriteTrust(c.Trust, filepath.Join(c.node(r, name).Folder, trustFile)))
		}
		if err != nil {
			return err
		}
	}
	return identityfile.WriteTrust(c.Trust, c.TrustFile())
}

func (c *Consortium) read() error {
	hospitals, hospitalsErr := c.list(hospitalRole.folder(), "")
	teams, teamsErr := c.list(teamsFolder, ".key")
	challenges, challengesErr := c.list(challengesFolder, ".toml")
	if err := errors.Join(hospitalsErr, teamsErr, challengesErr); err != nil {
		return err
	}
	for _, card := range c.Trust.Genesis.Members {
		c.Members = append(c.Members, c.node(memberRole, card.Name))
	}
	for _, name := range hospitals {
		c.Hospitals = append(c.Hospitals, c.node(hospitalRole, name))
	}
	for _, name := range teams {
		path := identityfile.KeyPath(filepath.Join(c.Dir, teamsFolder), name)
		key, err := identity.ReadKey(path)
		if err != nil {
			return err
		}
		c.Teams = append(c.Teams, Team{Name: name, Key: key, KeyFile: path})
	}
	for _, name := range challenges {
		spec, err := challenge.Read(filepath.Join(c.Dir, challengesFolder, name+".toml"))
		if err != nil {
			return err
		}
		c.Challenges = append(c.Challenges, spec)
	}
	var err error
	c.Client, err = c.clientOf(c.OrganiserKey())
	return err
}

// list returns the sorted names in a subfolder that have this suffix, without it.
func (c *Consortium) list(folder, suffix string) (names []string, _ error) {
	entries, err := os.ReadDir(filepath.Join(c.Dir, folder))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, entry := range entries {
		if name, ok := strings.CutSuffix(entry.Name(), suffix); ok && identity.CheckName(name) == nil {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names, nil
}

func (r role) folder() string { return string(r) + "s" }

func (c *Consortium) node(r role, name string) *Node {
	return &Node{Name: name, Folder: filepath.Join(c.Dir, r.folder(), name), Binary: c.binary, Elsewhere: c.elsewhere, role: r, crashes: c.crashes}
}

func (c *Consortium) clientOf(keyFile string) (*client.Client, error) {
	key, err := identity.ReadKey(keyFile)
	if err != nil {
		return nil, err
	}
	return client.New(c.Trust, key, link.Routes{})
}

// TrustFile returns the path of the trust file.
func (c *Consortium) TrustFile() string { return filepath.Join(c.Dir, trustFile) }

// OrganiserKey returns the path of the key that organises every challenge.
func (c *Consortium) OrganiserKey() string {
	return identityfile.KeyPath(filepath.Join(c.Dir, organiser), organiser)
}

// ClaimAddress returns a free loopback address that no other consortium takes before Close.
func (c *Consortium) ClaimAddress() (string, error) { return c.ports.claimAny() }

// Crashes gives an error for each node that ends without a call to Kill or Stop.
// During a step of set-up, that step takes the error and fails with it.
func (c *Consortium) Crashes() <-chan error { return c.crashes }

// Stop stops every node and waits for it.
func (c *Consortium) Stop() {
	var stopping sync.WaitGroup
	for _, n := range slices.Concat(c.Hospitals, c.Members) {
		stopping.Go(n.Stop)
	}
	stopping.Wait()
}

// Close stops every node, and gives up the folder, which stays.
func (c *Consortium) Close() {
	c.Stop()
	if c.Client != nil {
		c.Client.Close()
	}
	c.ports.release()
	if c.lock != nil {
		c.lock.Close()
	}
}
