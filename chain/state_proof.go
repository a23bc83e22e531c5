package chain

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/wickerline/wickerline/internal/encoding/codec"
)

// The shape of the balance tree. Each node hashes up to BalanceNodeBytes: 16 balances, or 4 children.
const (
	BalanceNodeBytes = 4 * sha256.Size
	BalanceTreeDepth = 12
	// ClosedBalance is stored for a closed account.
	ClosedBalance = -1
)

const tagStateV2 = "wickerline/2/state\x00"

// ErrInvalidProof is wrapped by every error of a state proof.
var ErrInvalidProof = errors.New("invalid state proof")

// StateRoots is the preimage of Header.StateHash under protocol 2.
type StateRoots struct {
	Names, Balances, Records Hash
	// Remainder covers the state that has no proofs.
	Remainder Hash
}

// ComputeHash returns the state hash.
func (s StateRoots) ComputeHash() Hash {
	return ComputeHash(tagStateV2, s.Names[:], s.Balances[:], s.Records[:], s.Remainder[:])
}

// EncodeTo appends the roots, with which every state proof starts.
func (s StateRoots) EncodeTo(w *codec.Writer) {
	for _, root := range []Hash{s.Names, s.Balances, s.Records, s.Remainder} {
		root.EncodeTo(w)
	}
}

// stateProofReader checks each part of a proof as it reads it. Reader.GetError has the first failure.
type stateProofReader struct {
	*codec.Reader
	roots StateRoots
}

func newStateProofReader(header *Header, proof []byte) *stateProofReader {
	r := codec.NewReader(proof)
	roots := StateRoots{ReadHash(r), ReadHash(r), ReadHash(r), ReadHash(r)}
	if roots.ComputeHash() != header.StateHash {
		r.Fail("its roots do not match the state hash")
	}
	return &stateProofReader{r, roots}
}

func (r *stateProofReader) finishProof(header *Header) error {
	if err := r.Finish(); err != nil {
		return fmt.Errorf("%w for height %d: %w", ErrInvalidProof, header.Height, err)
	}
	return nil
}

func (r *stateProofReader) readRange(root Hash) *rangeProof {
	proof := readRangeProof(r.Reader)
	if proof.root != root {
		r.Fail("its entries do not lead to root %s", root)
	}
	return proof
}

func (r *stateProofReader) readRecords(start, end string) []StateEntry {
	records, err := r.readRange(r.roots.Records).listAll(start, end)
	if err != nil {
		r.Fail("%v", err)
	}
	return records
}

// readRecord returns the value of the record with key.
func (r *stateProofReader) readRecord(key string) (value string, found bool) {
	if records := r.readRecords(key, GetNextKey(key)); len(records) > 0 {
		return records[0].Value, true
	}
	return "", false
}

// readPage reads a count and a range, and returns that many entries from start. isLast means that the tree with root
// has no further entry below end; otherwise entries is not empty.
func (r *stateProofReader) readPage(root Hash, start, end string) (entries []StateEntry, isLast bool) {
	count := uint64(r.ReadUint32())
	entries, isComplete, err := r.readRange(root).listFrom(start, end)
	isLast = isComplete && count == uint64(len(entries))
	switch {
	case err != nil:
		r.Fail("%v", err)
	case count > uint64(len(entries)), count == 0 && !isLast:
		r.Fail("it claims %d entries and shows %d", count, len(entries))
	}
	if r.GetError() != nil {
		return nil, true
	}
	return entries[:count], isLast
}

// readBalance returns the balance of slot. It reads the nodes on the slot's path, from the root, except
// those in nodes, which is indexed by level and index.
func (r *stateProofReader) readBalance(slot uint32, nodes map[[2]uint32][]byte) int64 {
	const leafBits, balanceBytes = 4, 8
	child := r.roots.Balances[:]
	for level := uint32(BalanceTreeDepth); level > 0; level-- {
		shift := leafBits + 2*(level-1)
		node, isKnown := nodes[[2]uint32{level, slot >> shift}]
		if !isKnown {
			if node = r.ReadBytes8(); sha256.Sum256(node) != Hash(child) {
				r.Fail("a node above slot %d does not match its parent", slot)
			}
			nodes[[2]uint32{level, slot >> shift}] = node
		}
		childIndex, childBytes := int(slot>>(shift-2)%4), sha256.Size
		if level == 1 {
			childIndex, childBytes = int(slot%(1<<leafBits)), balanceBytes
		}
		if (childIndex+1)*childBytes > len(node) {
			r.Fail("slot %d is outside the balance tree", slot)
			return 0
		}
		child = node[childIndex*childBytes:][:childBytes]
	}
	return int64(binary.BigEndian.Uint64(child))
}

// AccountState is an account as a proof shows it.
type AccountState struct {
	Name     string
	Currency string
	Balance  int64 // Minor units; 0 if IsClosed.
	IsClosed bool
	// Attributes is the value of the record GetAccountRecordKey(Name), or empty if there is none.
	Attributes string
}

// AccountPage is the first accounts of a range, in byte order of their names, with none left out.
type AccountPage struct {
	Accounts []AccountState // Closed ones included.
	// IsLast means that the range has no further account. Otherwise Accounts is not empty.
	IsLast bool
}

// GetAccountRecordKey returns the key of the record that is proven together with an account.
func GetAccountRecordKey(account string) string { return "account/" + account }

// GetNextKey returns the first key after key.
func GetNextKey(key string) string { return key + "\x00" }

// GetNameRange returns the bounds of the account names that start with prefix and follow after. The
// range includes start and excludes end.
func GetNameRange(prefix, after string) (start, end string) {
	end = prefix + "\xff"
	return min(max(prefix, GetNextKey(after)), end), end
}

// VerifyAccount returns what proof shows of the account with name, in the state after header's block.
// An account that was never opened is not found. The caller verifies that header is certified and recent.
func VerifyAccount(header *Header, name string, proof []byte) (account AccountState, found bool, err error) {
	page, err := verifyAccountRange(header, name, GetNextKey(name), proof)
	if len(page.Accounts) == 0 {
		return AccountState{}, false, err
	}
	return page.Accounts[0], true, nil
}

// VerifyAccountPage returns the first accounts whose names start with prefix and follow after, in the
// state after header's block. The caller verifies that header is certified and recent.
func VerifyAccountPage(header *Header, prefix, after string, proof []byte) (AccountPage, error) {
	start, end := GetNameRange(prefix, after)
	return verifyAccountRange(header, start, end, proof)
}

func verifyAccountRange(header *Header, start, end string, proof []byte) (AccountPage, error) {
	r := newStateProofReader(header, proof)
	entries, isLast := r.readPage(r.roots.Names, start, end)
	page := AccountPage{IsLast: isLast}
	if !isLast {
		end = GetNextKey(entries[len(entries)-1].Key)
	}
	attributes := map[string]string{}
	for _, record := range r.readRecords(GetAccountRecordKey(start), GetAccountRecordKey(end)) {
		attributes[record.Key] = record.Value
	}
	balanceNodes := map[[2]uint32][]byte{}
	for _, entry := range entries {
		const currencyBytes = 3
		value := codec.NewReader([]byte(entry.Value))
		currency, balance := string(value.ReadFixed(currencyBytes)), r.readBalance(value.ReadUint32(), balanceNodes)
		page.Accounts = append(page.Accounts, AccountState{
			Name: entry.Key, Currency: currency, Balance: max(balance, 0), IsClosed: balance == ClosedBalance,
			Attributes: attributes[GetAccountRecordKey(entry.Key)],
		})
	}
	if err := r.finishProof(header); err != nil {
		return AccountPage{}, err
	}
	return page, nil
}

// VerifyRecord returns the value of the ledger's record with key, in the state after header's block.
// The caller verifies that header is certified and recent.
func VerifyRecord(header *Header, key string, proof []byte) (value string, found bool, err error) {
	r := newStateProofReader(header, proof)
	value, found = r.readRecord(key)
	if err := r.finishProof(header); err != nil {
		return "", false, err
	}
	return value, found, nil
}
