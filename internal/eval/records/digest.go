package records

import "crypto/sha256"

// Digest returns a hash that only someone with the records can know: that of every label, and of the features of up to 4,096 records
// from all through the set. It must stay as secret as they are. Sets with the same [Set.Commitment] have the same digest.
func (s *Set) Digest() [32]byte {
	const mostRecords = 4096
	hash, buf := sha256.New(), appendString(nil, "tallyboard/records/digest")
	hash.Write(buf)
	for _, label := range s.Labels {
		hash.Write(appendCount(buf[:0], label))
	}
	for i := 0; i < s.Len(); i += s.Len()/mostRecords + 1 {
		buf = s.appendValues(buf[:0], i)
		hash.Write(buf)
	}
	return [32]byte(hash.Sum(nil))
}
