package wire

import (
	"bytes"
	"slices"
	"testing"
)

func attachedReport(inferenceBytes int) (blob, without []byte) {
	attachment := Encode(&Attachment{CoinProof: []byte("shares"), Inference: bytes.Repeat([]byte{7}, inferenceBytes)})
	payload := Encode(&Report{Tally: 1, Proved: []byte("rows"), Coin: &Coin{Sharing: 1}, Attachment: Hash(attachment)})
	blob = JoinReport(attachment, &Signed{Author: []byte("h0"), Payload: payload, Signature: []byte("signed")})
	start, from := WithoutInference(blob)
	return blob, append(start, blob[from:]...)
}

func TestAReportKeepsItsHashWithoutItsProofOfInference(t *testing.T) {
	for size := 100; size < 300; size++ {
		blob, without := attachedReport(size)
		if !bytes.Equal(HashOfReport(without), Hash(blob)) || !bytes.Equal(HashOfReport(blob), Hash(blob)) || !LacksInference(without) || LacksInference(blob) {
			t.Fatalf("with a proof of %d bytes, it has another hash", size)
		}
		if _, report, err := OpenReport(blob); err != nil || len(report.Inference) != size || string(report.Coin.Proof) != "shares" {
			t.Fatalf("with a proof of %d bytes, it opens as %v: %v", size, report, err)
		}
		if _, report, err := OpenReportInReceipt(without); err != nil || string(report.Proved) != "rows" {
			t.Fatalf("without its proof of %d bytes, it opens as %v: %v", size, report, err)
		}
	}
}

func TestNoByteOfAReportWithoutInferenceCanChange(t *testing.T) {
	blob, without := attachedReport(150)
	for bit := range 8 * len(without) {
		changed := slices.Clone(without)
		changed[bit/8] ^= 1 << (bit % 8)
		if bytes.Equal(HashOfReport(changed), Hash(blob)) {
			t.Fatalf("bit %d can change", bit)
		}
	}
}

// Reports are public. Nobody else may make a false one of a hospital's good one, or a second with another hash.
func TestAReportIsTakenOnlyWithTheAttachmentThatItNames(t *testing.T) {
	blob, without := attachedReport(100)
	attachment, signed := splitReport(AttachmentField, blob)
	s, _ := Decode[Signed](signed)
	plain := &Signed{Payload: Encode(&Report{Tally: 1})}
	for flaw, other := range map[string][]byte{
		"none":                   signed,
		"left out":               without,
		"another":                JoinReport(Encode(&Attachment{Inference: []byte{1}}), s),
		"one that is not named":  JoinReport(attachment, plain),
		"a longer length":        slices.Concat([]byte{blob[0], blob[1] | 0x80, 0}, blob[2:]),
		"no length at the end":   blob[:len(blob)-5],
		"a wrong length":         append(slices.Clone(blob[:len(blob)-1]), 1),
		"bytes after the length": append(slices.Clone(blob), 0),
	} {
		if _, _, err := OpenReport(other); ReasonOf(err) != Reason_REASON_MALFORMED {
			t.Errorf("%s: %v", flaw, err)
		}
	}
}

func FuzzOpenReport(f *testing.F) {
	blob, without := attachedReport(100)
	f.Add(blob)
	f.Add(without)
	f.Fuzz(func(t *testing.T, blob []byte) {
		HashOfReport(blob)
		if _, _, err := OpenReport(blob); err != nil {
			return
		}
		start, from := WithoutInference(blob)
		held := append(start, blob[from:]...)
		if _, _, err := OpenReportInReceipt(held); err != nil || !bytes.Equal(HashOfReport(held), Hash(blob)) {
			t.Errorf("it does not pass without its proof of inference: %v", err)
		}
	})
}
