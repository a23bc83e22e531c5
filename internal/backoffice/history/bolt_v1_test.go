package history

import (
	"encoding/binary"
	"hash/fnv"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
)

// A payer chooses the bytes of its details, and the index stores them in pages at any offset.
func TestStoredBytesNeverSelectTheFormatOfTheFirstRelease(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t)
		f.commit(1, client.NewTransfer(otherAccount, mainAccount, 1, "EUR"))
		f.catchUp(f.openIndex())
		intact, err := os.ReadFile(f.path)
		require.NoError(t, err)
		for _, offset := range []uint32{16 << 10, 64 << 10} {
			meta := make([]byte, boltMetaBytes)
			binary.LittleEndian.PutUint32(meta, boltMagic)
			binary.LittleEndian.PutUint32(meta[8:], offset)
			checksum := fnv.New64a()
			checksum.Write(meta[:56])
			binary.LittleEndian.PutUint64(meta[56:], checksum.Sum64())

			for _, lostHeaderBytes := range []int{0, 8 << 10} {
				data := append(make([]byte, 0, 128<<10), intact...)[:128<<10]
				copy(data[offset+boltPageHeaderBytes:], meta)
				clear(data[:lostHeaderBytes])
				file, err := os.CreateTemp(t.TempDir(), "index")
				require.NoError(t, err)
				_, err = file.Write(data)
				require.NoError(t, err)
				require.False(t, isVersion1(file), "meta page at byte %d", offset)
				require.NoError(t, file.Close())
			}
		}
	})
}
