package client

import "github.com/tallyboard/tallyboard/internal/protocol/wire"

// HoldModel lets the client check the proofs of inference in a model's receipts, which takes its weights.
// [Client.Submit] does this for each model that is proved. The file is never sent anywhere for this.
func (c *Client) HoldModel(file []byte) { c.models.Store(string(wire.Hash(file)), file) }

// HeldModel returns the file with this hash, or nil if the client does not hold it.
func (c *Client) HeldModel(hash []byte) []byte {
	held, _ := c.models.Load(string(hash))
	file, _ := held.([]byte)
	return file
}
