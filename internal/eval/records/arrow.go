package records

import (
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"strings"

	"github.com/parquet-go/parquet-go"
)

// durations returns the names of the columns that hold spans of time, or pandas' periods. Parquet has no such types, so Arrow, which pandas,
// Polars and R write through, stores each as a plain count of ticks, and says what it is only in a schema of its own.
// That is a FlatBuffer. A damaged one panics, as the library does on a damaged file.
func durations(table *parquet.File) (names []string) {
	const (
		messageHeader, schemaFields, fieldName, fieldType = 2, 1, 0, 2 // places in Arrow's Message.fbs and Schema.fbs
		fieldMetadata, pairValue                          = 6, 1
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
		kind := b.member(field, fieldType)
		isTime := kind != field && b[kind] == durationType
		if pairs := b.member(field, fieldMetadata); pairs != field {
			pairs = b.follow(pairs)
			for j := range b.number(pairs) {
				isTime = isTime || string(b.text(b.follow(pairs+4+4*j), pairValue)) == "pandas.period"
			}
		}
		if isTime {
			names = append(names, string(b.text(field, fieldName)))
		}
	}
	return names
}

// sparkIntervals returns the names of the columns that hold Spark's spans of time. It stores those as plain counts of microseconds or months,
// and says what they are only in a schema of its own, as JSON.
func sparkIntervals(table *parquet.File) (names []string) {
	var schema struct {
		Fields []struct {
			Name string `json:"name"`
			Type any    `json:"type"` // a nested type is an object
		} `json:"fields"`
	}
	text, _ := table.Lookup("org.apache.spark.sql.parquet.row.metadata")
	if err := json.Unmarshal([]byte(text), &schema); err != nil {
		return nil
	}
	for _, field := range schema.Fields {
		if kind, _ := field.Type.(string); strings.HasPrefix(kind, "interval") {
			names = append(names, field.Name)
		}
	}
	return names
}

type flatBuffer []byte

func (b flatBuffer) number(at int) int { return int(int32(binary.LittleEndian.Uint32(b[at:]))) }

// follow returns the place that the offset at this one points to.
func (b flatBuffer) follow(at int) int { return at + b.number(at) }

// text returns a table's i-th member, which is a string, or nil if it has none.
func (b flatBuffer) text(table, i int) []byte {
	at := b.member(table, i)
	if at == table {
		return nil
	}
	at = b.follow(at)
	return b[at+4:][:b.number(at)]
}

// member returns the place of a table's i-th member, or that of the table itself if it has none.
func (b flatBuffer) member(table, i int) int {
	offsets := b[table-b.number(table):]
	if 4+2*i >= int(binary.LittleEndian.Uint16(offsets)) {
		return table
	}
	return table + int(binary.LittleEndian.Uint16(offsets[4+2*i:]))
}
