package statetree

import (
	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
)

// Record is an entry that holds its own key and value.
type Record = chain.StateEntry

// Records is the schema of a tree of Record values.
var Records = &Schema[Record]{
	LeafEntries: 8,
	GetKey:      func(record Record) string { return record.Key },
	PutValue:    func(w *codec.Writer, record Record) { w.PutString16(record.Value) },
}

// FindRecord returns the value of key in tree.
func FindRecord(tree *Node[Record], key string) (value string, found bool) {
	record, found := Records.Find(tree, key)
	return record.Value, found
}

// DecodeRecords returns the tree whose entries Records.EncodeEntries wrote to data.
func DecodeRecords(data []byte) (*Node[Record], error) {
	records, err := chain.AppendStateEntries(nil, data)
	if err != nil {
		return nil, err
	}
	return Records.Build(records), nil
}
