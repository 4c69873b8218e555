package member

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/durable"
	"github.com/tallyboard/tallyboard/internal/member/backup"
	"github.com/tallyboard/tallyboard/internal/member/blobs"
	"github.com/tallyboard/tallyboard/internal/member/recovery"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/version"
	"github.com/tallyboard/tallyboard/internal/protocol/version/datafolder"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/protocol/wire/wireconnect"
)

// Found takes the operator's word that this member has never voted, and makes it a data folder on which it votes from the first block.
func Found(c *Config) error {
	key, trust, err := c.readIdentity()
	if err != nil {
		return err
	}
	if trust.Epoch() > 0 || identity.MemberByKey(trust.Latest(), key.Public()) == nil {
		return errors.New(`only the members in a new trust file found a consortium; this one joins by itself, with "tallyboard member run"`)
	}
	// That is the first block's time, and the ledger's would stand still until the clocks had reached it.
	if founded := time.UnixMilli(trust.Genesis.FoundedMs); time.Until(founded) > time.Minute {
		return fmt.Errorf(`the trust file is dated %s, which is yet to come by this machine's clock; set whichever clock is wrong, and if that was the founder's, run "tallyboard consortium create" again`, founded.UTC().Format(time.DateTime+" MST"))
	}
	lock, err := c.lockFolder()
	if err != nil {
		return err
	}
	defer lock.Close()
	witness, err := c.openWitness(key, trust)
	if err != nil {
		return err
	}
	defer witness.Close()
	if witness.KnowsOfVotes() {
		return errors.New(`this member has voted, so the consortium has been founded; start the member with "tallyboard member run"`)
	}
	if err := datafolder.Mark(c.Data, version.MemberData); err != nil {
		return err
	}
	return recovery.Found(c.Data)
}

// Recover asks the running member that has these settings for its plan to recover the ledger: see [recovery.Recovery.Recover].
func Recover(ctx context.Context, c *Config, request *wire.RecoverRequest) (*wire.RecoveryStatus, error) {
	key, trust, err := c.readIdentity()
	if err != nil {
		return nil, err
	}
	l, err := c.dialSelf(key, trust)
	if err != nil {
		return nil, err
	}
	defer l.CloseIdleConnections()
	status, err := wireconnect.NewRecoveryServiceClient(l, l.URL, link.Calling(link.MaxRequest)).Recover(ctx, request)
	if refusal := link.Refusal(err); refusal != nil {
		return nil, refusal
	}
	if err != nil {
		return nil, fmt.Errorf(`this member does not answer at %s; start it with "tallyboard member run", and leave it running: %w`, strings.TrimPrefix(l.URL, "https://"), err)
	}
	return status, nil
}

func (c *Config) dialSelf(key *identity.Key, trust *identity.Trust) (*link.Link, error) {
	address := c.APIListen
	if self := identity.MemberByKey(trust.Latest(), key.Public()); self != nil {
		address = cmp.Or(address, trust.Card(self).ApiAddress)
	}
	if host, port, err := net.SplitHostPort(address); err == nil && (host == "" || net.ParseIP(host).IsUnspecified()) {
		address = net.JoinHostPort("localhost", port)
	}
	return link.Dial(key, key.MemberCard("this-member", address, ""), link.Routes{})
}

// Backup copies the data of the member that has these settings to a new folder, whether it runs or not.
func Backup(ctx context.Context, c *Config, to string, withoutArchive bool) (*backup.Manifest, error) {
	key, trust, err := c.readIdentity()
	if err != nil {
		return nil, err
	}
	source := backup.Source{Key: key, Trust: trust, Data: c.Data, Archive: c.archiveOf(key.Public()), WithoutArchive: withoutArchive, Database: recovery.StateDir(c.Data)}
	if _, err := os.Stat(source.Database); err != nil {
		return nil, fmt.Errorf("finding the ledger; run this on the member's machine, as its user: %w", err)
	}
	if err := datafolder.Check(c.Data, version.MemberData); err != nil {
		return nil, err
	}
	l, err := c.dialSelf(key, trust)
	if err != nil {
		return nil, err
	}
	defer l.CloseIdleConnections()
	// Two backups would share the one prepared copy. The member itself takes no turn in this folder.
	defer durable.TakeTurn(filepath.Join(c.Data, blobs.Folders[0]))()
	source.Rebuilding = recovery.IsRebuilding(c.Data)
	running := wireconnect.NewRecoveryServiceClient(l, l.URL, link.Calling(link.MaxRequest))
	_, unprepared := running.PrepareBackup(ctx, new(wire.Empty))
	if unprepared == nil {
		source.Mend = func(gaps *wire.Gaps) error {
			_, err := running.Mend(ctx, gaps)
			return err
		}
		source.Database = recovery.PreparedDir(c.Data)
		defer os.RemoveAll(source.Database)
		return backup.Take(ctx, source, to)
	}
	lock, err := durable.Lock(c.Data)
	if err != nil {
		return nil, fmt.Errorf("the member seems to be running, but has not prepared a backup; try again, or stop it first: %w", errors.Join(unprepared, err))
	}
	defer lock.Close()
	return backup.Take(ctx, source, to)
}
