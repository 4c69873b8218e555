package records

import (
	"io"
	"os"

	"github.com/tallyboard/tallyboard/internal/host/durable"
)

// A storedReply is a [Stored] on its way from a child.
type storedReply struct {
	ValueBytes        int
	Digests, Enrolled []recordKey
	Figures           []string
	Summary           []float32
	FileBytes         []int64 // of the file, and of any masks
}

func (s *Stored) files() []**os.File { return []**os.File{&s.File, &s.Masks} }

// sendSet sends the last reply of a child that has read its file.
func (p *relay) sendSet(set *Set) error {
	r, contents := replyOf(set), []io.Reader(nil)
	if s := set.Stored; s != nil {
		r.Stored = &storedReply{ValueBytes: s.ValueBytes, Digests: s.digests, Enrolled: s.enrolled, Figures: s.summary.Schema.Features, Summary: s.summary.Features}
		for _, file := range s.files() {
			if *file == nil {
				break
			}
			info, err := (*file).Stat()
			if err != nil {
				return err
			}
			r.Stored.FileBytes, contents = append(r.Stored.FileBytes, info.Size()), append(contents, io.NewSectionReader(*file, 0, info.Size()))
		}
	}
	p.send(r, set.Features)
	if p.err == nil {
		_, p.err = io.Copy(p.out, io.MultiReader(contents...))
	}
	return p.err
}

// receive gives a set the files that follow the reply, unless that is nil.
func (r *storedReply) receive(from io.Reader, set *Set) error {
	if r == nil {
		return nil
	}
	set.Stored = &Stored{ValueBytes: r.ValueBytes, digests: r.Digests, enrolled: r.Enrolled, summary: &Set{Schema: Schema{Features: r.Figures}, Features: r.Summary}}
	for i, size := range r.FileBytes {
		file, err := durable.Scratch(set.Schema.Scratch)
		if err == nil {
			*set.Stored.files()[i] = file
			err = durable.CheckRoom(file, size)
		}
		if err == nil {
			_, err = io.CopyN(file, from, size)
		}
		if err != nil {
			return explainFull(err)
		}
	}
	return nil
}
