package remotesigner

import (
	"errors"
	"fmt"
	iofs "io/fs"
	"path"
	"slices"
	"sync"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/storage/signinglog"
)

const (
	blocksDirectory = "blocks"
	// blockNameFormat has the height, the charged size and the hash.
	blockNameFormat = "%020d-%d-%s"
	// The files together are charged at most maxStoredBlockBytes, and each at least minChargedBlockBytes.
	maxStoredBlockBytes  = 128 << 20
	minChargedBlockBytes = 1 << 20
)

// blockRequest is the body of kindStoreBlock, and without encoded that of kindLoadBlock.
type blockRequest struct {
	height  uint64
	hash    chain.Hash
	encoded []byte
}

func (b blockRequest) EncodeTo(w *codec.Writer) {
	w.PutUint64(b.height)
	b.hash.EncodeTo(w)
	w.PutBytes32(b.encoded)
}

func readBlockRequest(r *codec.Reader) blockRequest {
	return blockRequest{r.ReadUint64(), chain.ReadHash(r), r.ReadBytes32()}
}

// blockStore keeps undecided blocks for which the keys have voted, so that a lock does not outlast the last copy of
// its block. It does not decode them: the validator checks what it loads against the hash.
type blockStore struct {
	mutex sync.Mutex
	fs    disk.FS
	log   *signinglog.Signer
}

type blockFile struct {
	path, hash        string
	height, byteCount uint64
}

// listFiles also removes the files at heights whose votes the log has dropped, and any other file.
func (s *blockStore) listFiles() (files []blockFile, err error) {
	names, err := s.fs.ListDirectory(blocksDirectory)
	if errors.Is(err, iofs.ErrNotExist) {
		return nil, nil
	}
	for _, name := range names {
		file := blockFile{path: path.Join(blocksDirectory, name)}
		_, scanErr := fmt.Sscanf(name, blockNameFormat, &file.height, &file.byteCount, &file.hash)
		if scanErr != nil || path.Ext(name) != "" || file.height <= s.log.GetFloor() {
			err = errors.Join(err, s.fs.Remove(file.path))
		} else {
			files = append(files, file)
		}
	}
	return files, err
}

// storeBlock ignores a block without a vote, and one that exceeds maxStoredBlockBytes.
func (s *blockStore) storeBlock(request blockRequest) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	files, err := s.listFiles()
	byteCount := uint64(max(len(request.encoded), minChargedBlockBytes))
	name := path.Join(blocksDirectory, fmt.Sprintf(blockNameFormat, request.height, byteCount, request.hash))
	for _, file := range files {
		if file.path != name {
			byteCount += file.byteCount
		}
	}
	isVoted := func(vote chain.Vote) bool { return vote.BlockHash == request.hash }
	if err != nil || byteCount > maxStoredBlockBytes || !slices.ContainsFunc(s.log.ListVotes(request.height), isVoted) {
		return err
	}
	if err := s.fs.MakeDirectory(blocksDirectory); err != nil {
		return err
	}
	return disk.ReplaceFile(s.fs, name, request.encoded)
}

// loadBlock returns nil if the block is not stored.
func (s *blockStore) loadBlock(request blockRequest) ([]byte, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	files, err := s.listFiles()
	for _, file := range files {
		if file.height == request.height && file.hash == request.hash.String() {
			return disk.ReadFile(s.fs, file.path)
		}
	}
	return nil, err
}
