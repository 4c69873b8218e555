package replica

import "encoding/binary"

// highWaterMarkKey holds a height beyond which this member has signed no checkpoint.
const highWaterMarkKey = "high-water mark"

// raiseHighWaterMark is the one sync that a block waits for, before its checkpoint is signed or anything acts on it.
//
// A member that is catching up does not sync every block. It stores one high-water mark, just short of the others'
// height, and applies blocks up to it without syncing. After a power loss it reports the mark as its height until
// it has caught up, so it never helps to confirm a stale read. The unsynced blocks are safe elsewhere: a later block
// is already decided, and every honest member that voted for it had synced all the blocks before it.
func (r *Replica) raiseHighWaterMark(height uint64) error {
	if height <= r.highWaterMark {
		return nil
	}
	r.highWaterMark = height + max(r.Behind(), 2) - 2 // Behind still counts this block, and the newest is left out
	return r.DB.Put(highWaterMarkKey, binary.AppendUvarint(nil, r.highWaterMark))
}

func (r *Replica) loadHighWaterMark() error {
	stored, err := r.DB.Value(highWaterMarkKey)
	r.highWaterMark, _ = binary.Uvarint(stored)
	r.floor, r.markAtStart = r.highWaterMark, r.highWaterMark
	return err
}

// MayHaveSigned returns a height beyond which this member has signed no checkpoint, unless its disk has gone back in time.
func (r *Replica) MayHaveSigned() uint64 { return max(r.markAtStart, r.Head().Height) }
