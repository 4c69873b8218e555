package workerwire

import (
	"bytes"
	"errors"
	"testing"
)

type buffer struct{ bytes.Buffer }

func (*buffer) Close() error { return nil }

func FuzzReceive(f *testing.F) {
	for _, m := range []*Message{Done(), Failed(errors.New("\xff")), {Is: &Message_Task{&Task{Form: new(Form)}}}} {
		sent := new(buffer)
		if err := NewConn(sent).Send(m, []byte{1}, []byte{2, 3}); err != nil {
			f.Fatal(err)
		}
		f.Add(sent.Bytes())
	}
	f.Fuzz(func(t *testing.T, stream []byte) {
		const most = 64
		m, follows, err := NewConn(&buffer{*bytes.NewBuffer(stream)}).Receive(most)
		if err != nil {
			return
		}
		if len(follows) > most {
			t.Errorf("%x follows", follows)
		}
		if err := m.Err(); err != nil && len(err.Error()) > maxReasonBytes {
			t.Error("a reason has no bound")
		}
		if form, err := m.GetTask().GetForm().Parse(); err == nil && form.Key == nil {
			t.Error("a form has no key")
		}
	})
}
