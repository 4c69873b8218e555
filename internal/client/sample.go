package client

import (
	"bytes"
	"context"
	"encoding/hex"
	"os"
	"path/filepath"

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

// Sample returns a challenge's sample data, checked against the hash in its spec.
func (c *Client) Sample(ctx context.Context, spec *wire.ChallengeSpec) ([]byte, error) {
	return ledger.JoinSample(spec, func(challenge string, index uint32) (*wire.SamplePart, error) {
		return lookUpFact(ctx, c, aboutSamplePart(challenge, index), func(v *ledger.View) (*wire.SamplePart, error) { return v.SamplePart(challenge, index) })
	})
}

// SampleRecords is [Client.Sample] as a table. The file is kept in the user's cache folder, if there
// is one, so that a team which submits all day downloads it once.
func (c *Client) SampleRecords(ctx context.Context, spec *wire.ChallengeSpec) (*records.Set, error) {
	return c.sampleRecords(ctx, spec, false)
}

// SampleRecordsInProcess is [Client.SampleRecords] for someone else's program, which must not be started again as a confined reader.
// It relies on the hospitals, which read the same bytes in such a reader, and by default do not enrol if that fails.
func (c *Client) SampleRecordsInProcess(ctx context.Context, spec *wire.ChallengeSpec) (*records.Set, error) {
	_, panel, err := c.Challenge(ctx, spec.Name)
	if err != nil {
		return nil, err
	}
	if len(panel.Seats) < int(spec.MinHospitals) {
		return nil, wire.Refuse(wire.Reason_REASON_NOT_OPEN, "%s is not open yet, since too few hospitals have enrolled", spec.Name)
	}
	return c.sampleRecords(ctx, spec, true)
}

func (c *Client) sampleRecords(ctx context.Context, spec *wire.ChallengeSpec, inProcess bool) (*records.Set, error) {
	cache, err := os.UserCacheDir()
	folder := filepath.Join(cache, "tallyboard")
	if err != nil || os.MkdirAll(folder, 0o700) != nil {
		folder, err = os.MkdirTemp("", "tallyboard")
		if err != nil {
			return nil, err
		}
		defer os.RemoveAll(folder)
	}
	path := filepath.Join(folder, hex.EncodeToString(spec.Sample.GetHash())+filepath.Ext(spec.Sample.GetName()))
	if file, err := os.ReadFile(path); err != nil || !bytes.Equal(wire.Hash(file), spec.Sample.GetHash()) {
		file, err = c.Sample(ctx, spec)
		if err != nil {
			return nil, err
		}
		if err := durable.WriteFile(path, file, 0o600); err != nil {
			return nil, err
		}
	}
	return challenge.LoadPublicSample(ctx, path, spec, inProcess)
}

func aboutSamplePart(challenge string, index uint32) *wire.Query {
	return &wire.Query{About: &wire.Query_SamplePart{SamplePart: &wire.SamplePart{Challenge: challenge, Index: index}}}
}
