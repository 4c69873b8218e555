package client

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/hex"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/host/durable"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// PublishSample puts an admitted challenge's sample data on the ledger, with a member's or the organiser's key.
// It is safe to call again.
func (c *Client) PublishSample(ctx context.Context, challenge string, file []byte) error {
	for _, part := range ledger.SampleParts(challenge, file) {
		entry := &wire.Entry{Step: &wire.Entry_SamplePart{SamplePart: part}}
		err := c.enact(ctx, entry, aboutSamplePart(challenge, part.Index), func(v *ledger.View) bool {
			_, err := v.SamplePart(challenge, part.Index)
			return err == nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// partsAtOnce is how many parts of a sample are on their way together.
const partsAtOnce = 8

// Sample returns a challenge's sample data, checked against the hash in its spec.
func (c *Client) Sample(ctx context.Context, spec *wire.ChallengeSpec) ([]byte, error) {
	parts := make([]*wire.SamplePart, len(spec.Sample.GetParts()))
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(partsAtOnce)
	for i := range uint32(len(parts)) {
		reads.Go(func() (err error) {
			parts[i], err = lookUpFact(ctx, c, aboutSamplePart(spec.Name, i), func(v *ledger.View) (*wire.SamplePart, error) { return v.SamplePart(spec.Name, i) })
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return nil, err
	}
	return ledger.JoinSample(spec, func(_ string, i uint32) (*wire.SamplePart, error) { return parts[i], nil })
}

// SampleRecords is [Client.Sample] as a table.
func (c *Client) SampleRecords(ctx context.Context, spec *wire.ChallengeSpec) (*records.Set, error) {
	return c.sampleRecords(ctx, spec, false)
}

// SampleRecordsInProcess is [Client.SampleRecords] for someone else's program, which must not be started again as a confined reader.
// It relies on the hospitals, which read the same bytes in such a reader, and by default do not enrol if that fails.
func (c *Client) SampleRecordsInProcess(ctx context.Context, spec *wire.ChallengeSpec) (*records.Set, error) {
	hasEnough := func(panel *wire.Panel) bool { return len(panel.Seats) >= int(spec.MinHospitals) }
	if known, isKnown := c.challenges.Load(spec.Name); !isKnown || !hasEnough(known.(knownChallenge).panel) {
		_, panel, err := c.Challenge(ctx, spec.Name)
		if err != nil {
			return nil, err
		}
		if !hasEnough(panel) {
			return nil, wire.Refuse(wire.Reason_REASON_NOT_OPEN, "%s is not open yet, since too few hospitals have enrolled", spec.Name)
		}
	}
	return c.sampleRecords(ctx, spec, true)
}

func (c *Client) sampleRecords(ctx context.Context, spec *wire.ChallengeSpec, inProcess bool) (*records.Set, error) {
	spare := filepath.Join(os.TempDir(), "tallyboard-"+rand.Text())
	defer os.RemoveAll(spare)
	path, err := c.SampleFile(ctx, spec, spare)
	if err != nil {
		return nil, err
	}
	return challenge.LoadPublicSample(ctx, path, spec, inProcess)
}

// SampleFile returns the path of a file with [Client.Sample]. That is kept in the user's cache folder, so that a team which submits
// all day downloads it once. If there is none, it goes in a spare folder, which is made if need be.
func (c *Client) SampleFile(ctx context.Context, spec *wire.ChallengeSpec, spare string) (string, error) {
	cache, err := os.UserCacheDir()
	folder := filepath.Join(cache, "tallyboard")
	if err != nil || os.MkdirAll(folder, 0o700) != nil {
		folder, err = spare, os.MkdirAll(spare, 0o700)
	}
	path := filepath.Join(folder, hex.EncodeToString(spec.Sample.GetHash())+filepath.Ext(spec.Sample.GetName()))
	if file, unread := os.ReadFile(path); err != nil || (unread == nil && bytes.Equal(wire.Hash(file), spec.Sample.GetHash())) {
		return path, err
	}
	c.FindNear(ctx)
	file, err := c.Sample(ctx, spec)
	if err != nil {
		return "", err
	}
	return path, durable.WriteFile(path, file, 0o600)
}

func aboutSamplePart(challenge string, index uint32) *wire.Query {
	return &wire.Query{About: &wire.Query_SamplePart{SamplePart: &wire.SamplePart{Challenge: challenge, Index: index}}}
}
