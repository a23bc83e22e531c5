package codec_test

import (
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wickerline/wickerline/internal/encoding/codec"
)

// record has one field of every primitive type.
type record struct {
	Uint8    uint8
	Uint16   uint16
	Uint32   uint32
	Uint64   uint64
	Int32    int32
	Int64    int64
	Flag     bool
	Fixed    [3]byte
	String8  string
	String16 string
	Bytes32  string
	List     []element
}

type element uint16

func (e element) EncodeTo(w *codec.Writer) { w.PutUint16(uint16(e)) }

func readElement(r *codec.Reader) element { return element(r.ReadUint16()) }

func (v record) EncodeTo(w *codec.Writer) {
	w.PutUint8(v.Uint8)
	w.PutUint16(v.Uint16)
	w.PutUint32(v.Uint32)
	w.PutUint64(v.Uint64)
	w.PutInt32(v.Int32)
	w.PutInt64(v.Int64)
	w.PutBool(v.Flag)
	w.PutFixed(v.Fixed[:])
	w.PutString8(v.String8)
	w.PutString16(v.String16)
	w.PutBytes32([]byte(v.Bytes32))
	codec.PutList(w, v.List)
}

func readRecord(r *codec.Reader) record {
	v := record{
		Uint8: r.ReadUint8(), Uint16: r.ReadUint16(), Uint32: r.ReadUint32(), Uint64: r.ReadUint64(),
		Int32: r.ReadInt32(), Int64: r.ReadInt64(), Flag: r.ReadBool(),
	}
	r.ReadInto(v.Fixed[:])
	v.String8, v.String16, v.Bytes32 = r.ReadString8(), r.ReadString16(), string(r.ReadBytes32())
	v.List = codec.ReadList(r, 2, readElement)
	return v
}

var sampleRecord = record{1, 2, 3, 4, -5, -6, true, [3]byte{7, 8, 9}, "a", "bc", "def", []element{10, 11}}

func TestEncodingIsBigEndianWithLengthPrefixes(t *testing.T) {
	expected := "01" + "0002" + "00000003" + "0000000000000004" + "fffffffb" + "fffffffffffffffa" + "01" + "070809" +
		"0161" + "00026263" + "00000003646566" + "00000002000a000b"
	require.Equal(t, expected, hex.EncodeToString(codec.Encode(sampleRecord)))
}

func TestDecodeInvertsEncode(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		original := rapid.Make[record]().Draw(t, "record")
		original.String8 = original.String8[:min(len(original.String8), 255)]
		if len(original.List) == 0 {
			original.List = nil
		}
		decoded, err := codec.Decode(codec.Encode(original), readRecord)
		require.NoError(t, err)
		require.Equal(t, original, decoded)
	})
}

func TestDecodeRefusesTruncatedAndTrailingBytes(t *testing.T) {
	encoded := codec.Encode(sampleRecord)
	for length := range encoded {
		decoded, err := codec.Decode(encoded[:length], readRecord)
		require.ErrorIs(t, err, codec.ErrMalformed, "length %d", length)
		require.Zero(t, decoded)
	}
	_, err := codec.Decode(append(encoded, 0), readRecord)
	require.ErrorContains(t, err, "1 trailing bytes")
}

func TestReaderKeepsFirstErrorAndReturnsZeroValues(t *testing.T) {
	reader := codec.NewReader([]byte{2, 1, 1, 1, 1})
	require.False(t, reader.ReadBool())
	require.Zero(t, reader.ReadUint32())
	require.Nil(t, reader.ReadFixed(1))
	reader.Fail("second error")
	require.EqualError(t, reader.Finish(), "malformed encoding at byte 1: boolean has value 2")
}

func TestReadVersionNamesBothVersions(t *testing.T) {
	reader := codec.NewReader([]byte{2})
	reader.ReadVersion("batch", 1)
	require.ErrorContains(t, reader.GetError(), "batch format version is 2; this release supports 1")
}

func TestReadListRefusesCountBeyondInput(t *testing.T) {
	for _, input := range [][]byte{{0xff, 0xff, 0xff, 0xff, 0, 0}, {0, 0, 0, 2, 0, 0, 0}} {
		reader := codec.NewReader(input)
		require.Nil(t, codec.ReadList(reader, 2, readElement))
		require.ErrorContains(t, reader.GetError(), "exceeds the remaining")
	}
}

func TestAppendToFieldDoesNotOverwriteBuffer(t *testing.T) {
	buffer := []byte{1, 2, 3}
	field := append(codec.NewReader(buffer).ReadFixed(1), 9)
	require.Equal(t, []byte{1, 9}, field)
	require.Equal(t, []byte{1, 2, 3}, buffer)
}

func FuzzAcceptedEncodingIsCanonical(f *testing.F) {
	f.Add(codec.Encode(sampleRecord))
	f.Fuzz(func(t *testing.T, data []byte) {
		if decoded, err := codec.Decode(data, readRecord); err != nil {
			require.ErrorIs(t, err, codec.ErrMalformed)
		} else {
			require.Equal(t, data, codec.Encode(decoded))
		}
	})
}
