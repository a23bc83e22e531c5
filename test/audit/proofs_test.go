package audit

import (
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
)

type firm struct {
	Name         string
	Stake        uint64
	ConsensusKey string `json:"consensus_key"`
}

type currency struct {
	Code     string
	Decimals uint8
}

type epoch struct {
	Number, StartHeight uint64
	ProtocolVersion     int
	Hash                hash
	Firms               []firm
	Currencies          []currency
}

type genesisFile struct {
	PipelineDepth uint64 `json:"pipeline_depth"`
	Parameters    struct {
		ProtocolVersion int    `json:"protocol_version"`
		IDRetention     string `json:"id_retention"`
	}
	Firms      []firm
	Currencies []currency
	Accounts   []struct {
		Account, Currency string
		Balance           int64 `json:",string"`
	}
}

func readGenesis(path string) (genesis genesisFile, err error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return genesis, err
	}
	return genesis, json.Unmarshal(data, &genesis)
}

func sumStake(firms []firm) (total uint64) {
	for _, firm := range firms {
		total += firm.Stake
	}
	return total
}

func (g genesisFile) getTotalStake() uint64 { return sumStake(g.Firms) }

func (g genesisFile) isQuorum(stake uint64) bool { return 3*stake > 2*g.getTotalStake() }

func (f firm) getConsensusKey() ed25519.PublicKey {
	key, _ := hex.DecodeString(f.ConsensusKey) // The devnet or readEpoch has encoded it.
	return key
}

// receipt is a verified result at a position of a block.
type receipt struct {
	Operation operation
	Result    result
	Position  position
	BlockHash hash
}

// proofVerifier verifies commits against the validators of their epoch. The audit admits and removes only the
// last validator, so an index always names the same firm.
type proofVerifier struct {
	genesis genesisFile
	chainID hash
	// onPrecommit receives each distinct valid precommit of any certificate.
	onPrecommit     func(vote)
	validSignatures sync.Map
	// fetchEpochChanges returns the encoded changes after an epoch number, or none after a timeout.
	fetchEpochChanges func(afterNumber int) [][]byte

	mutex            sync.Mutex
	genesisEpochHash hash    // From the first valid commit.
	epochs           []epoch // The verified epochs after genesis.
}

func (v *proofVerifier) listEpochs() []epoch {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.epochs
}

// getEpoch returns the last known epoch that starts at or below h.Height, and whether it is the latest known one.
func (v *proofVerifier) getEpoch(h header) (e epoch, isLatest bool) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	e = epoch{Hash: cmp.Or(v.genesisEpochHash, h.EpochHash), Firms: v.genesis.Firms,
		ProtocolVersion: v.genesis.Parameters.ProtocolVersion}
	for _, later := range v.epochs {
		if later.StartHeight <= h.Height {
			e = later
		}
	}
	return e, e.Number == uint64(len(v.epochs))
}

// resolveEpoch returns the epoch that certifies h, and fetches epoch changes if h names an unknown one.
func (v *proofVerifier) resolveEpoch(h header) (epoch, error) {
	for {
		e, isLatest := v.getEpoch(h)
		if e.Hash == h.EpochHash {
			return e, nil
		}
		var changes [][]byte
		if isLatest {
			changes = v.fetchEpochChanges(int(e.Number))
		}
		if len(changes) == 0 {
			return e, fmt.Errorf("header %d has epoch_hash %x, expected %x", h.Height, h.EpochHash, e.Hash)
		}
		if err := v.addEpochChange(changes[0], e); err != nil {
			return e, err
		}
	}
}

// addEpochChange verifies the change that follows previous. Its commit must be of a known epoch.
func (v *proofVerifier) addEpochChange(encoded []byte, previous epoch) error {
	d := decoder{data: encoded}
	h := v.readCommit(&d, func(h header) (epoch, error) { e, _ := v.getEpoch(h); return e, nil })
	e := d.readEpoch()
	d.require(e.Hash == h.NextEpochHash, "epoch %d is not the next_epoch_hash of header %d", e.Number, h.Height)
	d.require(e.Number == previous.Number+1 && e.StartHeight == h.Height+v.genesis.PipelineDepth,
		"epoch %d with start_height %d does not follow epoch %d", e.Number, e.StartHeight, previous.Number)
	if err := d.finish(); err != nil {
		return err
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if uint64(len(v.epochs)) == previous.Number { // Another goroutine may have added it.
		v.epochs = append(v.epochs, e)
	}
	return nil
}

func (v *proofVerifier) readCommit(d *decoder, findEpoch func(header) (epoch, error)) header {
	h := d.readHeader()
	d.require(h.ChainID == v.chainID, "header has chain ID %x", h.ChainID)
	if d.hasAncestry() {
		v.readAncestry(d, h, findEpoch)
	} else {
		v.readPrecommits(d, h, findEpoch)
	}
	return h
}

// readPrecommits verifies the certificate of h, and returns its epoch.
func (v *proofVerifier) readPrecommits(d *decoder, h header, findEpoch func(header) (epoch, error)) (e epoch) {
	start := d.data
	step, height, round, blockHash := d.readUint8(), d.readUint64(), d.readUint32(), d.readHash()
	d.require(step == stepPrecommit && height == h.Height && blockHash == h.Hash,
		"ballot is not a precommit for the header")
	if d.err != nil {
		return e
	}
	e, d.err = findEpoch(h)
	d.require(e.Hash == h.EpochHash, "header %d is not of epoch %d", h.Height, e.Number)
	message := encodeTag("vote").addBytes(v.chainID[:]).addBytes(d.getConsumed(start))
	signers := d.readString8()
	var stake uint64
	for index := range 8 * len(signers) {
		if signers[index/8]>>(index%8)&1 == 0 {
			continue
		}
		signature := d.readBytes(ed25519.SignatureSize)
		d.require(index < len(e.Firms), "signer %d is not a validator", index)
		if d.err != nil {
			return e
		}
		cacheKey := sha256.Sum256(encoder{}.addUint32(index).addBytes(message).addBytes(signature))
		if _, isCached := v.validSignatures.Load(cacheKey); !isCached {
			d.require(ed25519.Verify(e.Firms[index].getConsensusKey(), message, signature),
				"invalid signature of validator %d", index)
			if d.err != nil {
				return e
			}
			v.validSignatures.Store(cacheKey, true)
			v.onPrecommit(vote{Validator: index, Source: sourceCertificate, Height: height, Round: round,
				Step: "precommit", Block: hex.EncodeToString(blockHash[:])})
		}
		stake += e.Firms[index].Stake
	}
	d.require(3*stake > 2*sumStake(e.Firms), "stake %d is not a quorum", stake)
	if d.err == nil && e.Number == 0 {
		v.mutex.Lock()
		defer v.mutex.Unlock()
		v.genesisEpochHash = cmp.Or(v.genesisEpochHash, h.EpochHash)
	}
	return e
}

func (v *proofVerifier) verifyCommit(encoded []byte) (header, error) {
	d := decoder{data: encoded}
	h := v.readCommit(&d, v.resolveEpoch)
	return h, d.finish()
}

// readReceiptBody reads the fields between a receipt's version and its commit.
func (d *decoder) readReceiptBody() (o operation, r result, index int, path []byte) {
	o = d.readOperation(d.readString8())
	d.require(o.Approvals == "", "the receipt of %q has approvals", o.ID)
	return o, d.readResult(), d.readUint32(), d.readBytes(d.readCount() * sha256.Size)
}

func (v *proofVerifier) verifyReceipt(encoded []byte) (receipt, error) {
	d := decoder{data: encoded}
	version := d.readUint8()
	o, r, index, path := d.readReceiptBody()
	lookahead := d
	lookahead.readHeader()
	expectedVersion := uint8(1)
	if lookahead.hasAncestry() {
		expectedVersion = ancestryReceiptVersion
	}
	d.require(version == expectedVersion, "receipt version is %d, expected %d", version, expectedVersion)
	h := v.readCommit(&d, v.resolveEpoch)
	if err := d.finish(); err != nil {
		return receipt{}, err
	}
	return receipt{o, r, position{h.Height, index}, h.Hash},
		verifyLeaves(h, index, []hash{computeLeaf(o, r)}, path, path)
}

type resultRange struct {
	CommitIndex int `json:"commit_index"`
	FirstIndex  int `json:"first_index"`
	Results     []byte
	FirstPath   []byte `json:"first_path"`
	LastPath    []byte `json:"last_path"`
}

// verifyRanges returns one receipt for each of operations, from the answer to their batch.
func (v *proofVerifier) verifyRanges(
	operations []operation, commits [][]byte, ranges []resultRange,
) (receipts []receipt, err error) {
	for _, r := range ranges {
		if r.CommitIndex >= len(commits) {
			return nil, fmt.Errorf("commit_index %d exceeds the %d commits", r.CommitIndex, len(commits))
		}
		h, err := v.verifyCommit(commits[r.CommitIndex])
		if err != nil {
			return nil, err
		}
		var leaves []hash
		d := decoder{data: r.Results}
		for len(d.data) > 0 && d.err == nil && len(receipts) < len(operations) {
			at := position{h.Height, r.FirstIndex + len(leaves)}
			next := receipt{operations[len(receipts)].getContent(), d.readResult(), at, h.Hash}
			receipts, leaves = append(receipts, next), append(leaves, computeLeaf(next.Operation, next.Result))
		}
		if len(leaves) == 1 {
			r.LastPath = r.FirstPath
		}
		if err := errors.Join(d.finish(), verifyLeaves(h, r.FirstIndex, leaves, r.FirstPath, r.LastPath)); err != nil {
			return nil, err
		}
	}
	if len(receipts) != len(operations) {
		return nil, fmt.Errorf("%d results for %d operations", len(receipts), len(operations))
	}
	return receipts, nil
}

func computeLeaf(o operation, r result) hash {
	digest := o.computeDigest()
	return sha256.Sum256(encoder{0}.addBytes(digest[:]).addResult(r))
}

// verifyLeaves checks consecutive leaves, from index first on, against h.ResultsRoot. firstPath and
// lastPath are the paths of the outer leaves; they are nil if the leaves are the complete tree.
func verifyLeaves(h header, first int, nodes []hash, firstPath, lastPath []byte) error {
	count := h.OperationCount
	if count == 0 && len(nodes) == 0 && h.ResultsRoot == (hash{}) {
		return nil
	}
	if len(nodes) == 0 || first+len(nodes) > count {
		return fmt.Errorf("%d leaves from index %d are outside a tree of %d", len(nodes), first, count)
	}
	hasPaths := firstPath != nil || len(nodes) < count
	left, right := decoder{data: firstPath}, decoder{data: lastPath}
	for ; count > 1; first, count = first/2, (count+1)/2 {
		last := first + len(nodes) - 1
		if hasPaths && first^1 < count {
			if sibling := left.readHash(); first%2 == 1 {
				nodes = append([]hash{sibling}, nodes...)
			}
		}
		if hasPaths && last^1 < count {
			if sibling := right.readHash(); last%2 == 0 {
				nodes = append(nodes, sibling)
			}
		}
		var parents []hash
		for pair := range slices.Chunk(nodes, 2) {
			if len(pair) == 1 {
				parents = append(parents, pair[0])
			} else {
				parents = append(parents, computeInterior(pair[0], pair[1]))
			}
		}
		nodes = parents
	}
	left.require(nodes[0] == h.ResultsRoot, "results do not lead to the results_root of block %d", h.Height)
	return errors.Join(left.finish(), right.finish())
}
