package history

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/encoding/codec"
)

// In format version 1, each value is body | number u64 | CRC-32C u32 of the key and the preceding bytes. The number
// of an entry is its position among its account's entries, from 1, and that of an account is their count.
const numberBytesV1, checksumBytesV1, cursorBytesV1 = 8, 4, 8 + 4 + 1

var checksumTableV1 = crc32.MakeTable(crc32.Castagnoli)

// migration copies the records of format version 1, and fails if one is altered, repeated or missing.
type migration struct {
	*changes
	source  *boltFile
	buckets map[string][]byte
	// entryCounts holds the count of each account that has entries, until they are copied.
	entryCounts map[string]uint64
	// copiedCount counts the copied entries of the current account.
	copiedCount uint64
	// run holds consecutive entries of one account and block.
	run []Entry
}

// readVersion1 returns x.file, which release 0.1.0 has written.
func (x *Index) readVersion1() (*oldIndex, error) {
	m := &migration{
		source: openBoltFile(x.file), buckets: make(map[string][]byte), entryCounts: make(map[string]uint64),
	}
	old := &oldIndex{file: x.file, state: x.state, copyRecords: m.copyRecords}
	err := m.source.visitBucket(m.source.rootBucket, func(name, bucket []byte) error {
		m.buckets[string(name)] = bucket
		return nil
	})
	// Release 0.1.0 created the buckets with its first update, which was bbolt's transaction 2.
	if err != nil || len(m.buckets) == 0 && m.source.lastTransaction < 2 {
		return old, err
	}
	err = m.visitRecords("state", func(_, body []byte, _ uint64) (err error) {
		old.state, err = x.decodeState(body, 1)
		return err
	})
	if err == nil && !old.state.HasBalances {
		err = newDamageError("its state is missing")
	}
	old.state.MigratedHeight = old.state.Height
	old.state.MayLackIssues = true
	return old, err
}

func (m *migration) copyRecords(pending *changes) error {
	m.changes = pending
	expectedAccountCount := m.state.AccountCount
	m.state.AccountCount = 0
	if err := m.visitRecords("accounts", m.copyAccount); err != nil {
		return err
	}
	if err := m.visitRecords("entries", m.copyEntry); err != nil {
		return err
	}
	if m.state.AccountCount != expectedAccountCount || len(m.entryCounts)+len(m.run) > 0 {
		return newDamageError("an account or an entry is missing")
	}
	return nil
}

func (m *migration) visitRecords(bucket string, visit func(key, body []byte, number uint64) error) error {
	var previousKey []byte
	return m.source.visitBucket(m.buckets[bucket], func(key, value []byte) error {
		end := len(value) - checksumBytesV1
		checksum := crc32.Update(crc32.Checksum(key, checksumTableV1), checksumTableV1, value[:max(end, 0)])
		if end < numberBytesV1 || bytes.Compare(previousKey, key) >= 0 ||
			checksum != binary.BigEndian.Uint32(value[end:]) {
			return newDamageError("the record with key %.128q is out of order or fails its checksum", key)
		}
		previousKey = key
		err := visit(key, value[:end-numberBytesV1], binary.BigEndian.Uint64(value[end-numberBytesV1:]))
		if err == nil && m.changes != nil {
			err = m.commitIfFull()
		}
		return err
	})
}

func (m *migration) copyAccount(name, body []byte, entryCount uint64) error {
	if m.addAccount(decodeAccount(string(name), body)); entryCount > 0 {
		m.entryCounts[string(name)] = entryCount
	}
	return nil
}

func (m *migration) copyEntry(key, body []byte, number uint64) error {
	name, suffix, _ := bytes.Cut(key, []byte{0})
	if len(suffix) != cursorBytesV1 {
		return newDamageError("key %.128q is not that of an entry", key)
	}
	cursor := client.Cursor{
		Height: binary.BigEndian.Uint64(suffix), Index: int(binary.BigEndian.Uint32(suffix[8:])),
		Side: client.Side(suffix[12]),
	}
	account := string(name)
	entry, err := codec.Decode(body, func(r *codec.Reader) *Entry { return readEntryFields(r, account, cursor) })
	if m.copiedCount++; err != nil || number != m.copiedCount || len(m.run) > 0 && m.run[0].Account != account {
		return newDamageError("the entry before %s of %s is missing", cursor, account)
	}
	if len(m.run) > 0 && m.run[0].Cursor.Height != cursor.Height {
		err = m.copyRun()
	}
	if m.run = append(m.run, *entry); err == nil && number == m.entryCounts[account] {
		m.copiedCount, err = 0, m.copyRun()
		delete(m.entryCounts, account)
	}
	return err
}

func (m *migration) copyRun() error {
	run := m.run
	m.run = run[:0]
	for index := range run {
		if err := m.addLookupsOfOldEntry(&run[index].Entry, true); err != nil {
			return err
		}
	}
	return m.addEntries(run)
}
