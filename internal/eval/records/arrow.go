package records

import (
	"encoding/base64"
	"encoding/binary"

	"github.com/parquet-go/parquet-go"
)

// durations returns the names of the columns that hold spans of time. Parquet has no such type, so Arrow, which pandas,
// Polars and R write through, stores each as a plain count of ticks, and says what it is only in a schema of its own.
// That is a FlatBuffer. A damaged one panics, as the library does on a damaged file.
func durations(table *parquet.File) (names []string) {
	const (
		messageHeader, schemaFields, fieldName, fieldType = 2, 1, 0, 2 // places in Arrow's Message.fbs and Schema.fbs
		durationType                                      = 18
	)
	text, _ := table.Lookup("ARROW:schema")
	message, err := base64.StdEncoding.DecodeString(text)
	if err != nil || len(message) < 8 {
		return nil
	}
	if flatBuffer(message).number(0) == -1 { // a marker before the length, which old writers leave out
		message = message[4:]
	}
	b := flatBuffer(message[4:])
	schema := b.follow(b.member(b.follow(0), messageHeader))
	fields := b.follow(b.member(schema, schemaFields))
	for i := range b.number(fields) {
		field := b.follow(fields + 4 + 4*i)
		if kind := b.member(field, fieldType); kind != field && b[kind] == durationType {
			name := b.follow(b.member(field, fieldName))
			names = append(names, string(b[name+4:][:b.number(name)]))
		}
	}
	return names
}

type flatBuffer []byte

func (b flatBuffer) number(at int) int { return int(int32(binary.LittleEndian.Uint32(b[at:]))) }

// follow returns the place that the offset at this one points to.
func (b flatBuffer) follow(at int) int { return at + b.number(at) }

// member returns the place of a table's i-th member, or that of the table itself if it has none.
func (b flatBuffer) member(table, i int) int {
	offsets := b[table-b.number(table):]
	if 4+2*i >= int(binary.LittleEndian.Uint16(offsets)) {
		return table
	}
	return table + int(binary.LittleEndian.Uint16(offsets[4+2*i:]))
}
