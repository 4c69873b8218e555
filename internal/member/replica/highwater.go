package replica

import "encoding/binary"

// highWaterMarkKey holds a height beyond which this member has signed no checkpoint.
const highWaterMarkKey = "promise"

// promise is the one sync that a block waits for, before its checkpoint is signed or anything acts on it.
//
// A member that is catching up promises the height at which it will have all but done, and runs the
// blocks up to there with no sync. After a loss of power it claims that height until it is there again,
// so no answer goes back in time. No block is lost either: the one after it is decided,
// and each honest member that voted for that one had all before it on disk.
func (r *Replica) raiseHighWaterMark(height uint64) error {
	if height <= r.highWaterMark {
		return nil
	}
	r.highWaterMark = height + max(r.Behind(), 2) - 2 // Behind still counts from the block before
	return r.DB.Put(highWaterMarkKey, binary.AppendUvarint(nil, r.highWaterMark))
}

func (r *Replica) loadHighWaterMark() error {
	note, err := r.DB.Value(highWaterMarkKey)
	r.highWaterMark, _ = binary.Uvarint(note)
	r.floor = r.highWaterMark
	return err
}
