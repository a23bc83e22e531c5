package chain_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
)

// generateVectors states each verdict by construction; it never asks the code under test for one.
func generateVectors() vectorFile {
	return vectorFile{
		Genesis:    generateGenesisVectors(),
		Batches:    []batchVector{generateBatchVector(listOperations()[:1]), generateBatchVector(listOperations())},
		Digests:    generateDigestVectors(),
		Encodings:  slices.Concat(generateValidEncodings(), generateInvalidOperations(), generateInvalidEncodings()),
		Signatures: generateSignatureVectors(),
		Receipts:   slices.Concat(generateReceiptVectors(), generateEpochVectors()),
		Histories:  generateHistoryVectors(),
	}
}

func generateGenesisVectors() []genesisVector {
	text := string(mustGet(json.Marshal(buildGenesis())))
	replace := func(oldAndNew ...string) string { return strings.NewReplacer(oldAndNew...).Replace(text) }
	key := genesisEpoch.Validators[0].ConsensusKey.String()
	return []genesisVector{
		{"compact", true, text, chainID, genesisEpoch.GetHash()},
		{
			"other layout, time zone and units", true, replace(`,"`, ",\n \"", "08:00:00.25Z", "09:00:00.250999+01:00",
				"1.5s", "1s500.9ms", "168h0m0s", "10080m", key, strings.ToUpper(key)), chainID, genesisEpoch.GetHash(),
		},
		{Name: "unknown version", Text: replace(`"version":1`, `"version":2`)},
		{Name: "unknown key", Text: replace(`"version":1`, `"version":1,"extra":1`)},
		{Name: "trailing data", Text: text + "{}"},
		{Name: "duration without unit", Text: replace("1.5s", "1500")},
		{Name: "omitted consensus key", Text: replace(`"consensus_key":"`+key+`",`, "")},
		{Name: "consensus key of small order", Text: replace(key, chain.PublicKey{1}.String())},
		{Name: "repeated consensus key", Text: replace(genesisEpoch.Validators[1].ConsensusKey.String(), key)},
	}
}

func generateBatchVector(operations []chain.Operation) batchVector {
	batch, seed := signBatch(operations...), deriveKey("FIRM-0 payment").GetSeed()
	vector := batchVector{
		ChainID: chainID, Signer: batch.Signer, Seed: seed[:], DeadlineMs: batch.DeadlineMs, Encoded: batch.Encoded,
		ID: batch.ID,
	}
	for _, o := range operations {
		vector.Operations = append(vector.Operations, operationVector{
			o.Kind.String(), o.ID, o.CreatedAtMs, o.Debit, o.Credit, o.Currency, o.Amount, o.Memo, hexBytes(o.Payload),
			o.ComputeDigest(batch.Signer),
		})
	}
	return vector
}

func generateDigestVectors() []digestVector {
	block := buildBlock(5, genesisEpoch, genesisEpoch)
	var data, leaves codec.Writer
	codec.PutList(&data, block.BatchIDs)
	codec.PutList(&data, block.Evidence)
	codec.PutList(&leaves, buildLeaves(7))
	return []digestVector{
		{"block_hash", codec.Encode(block.Header), codec.Encode(block.Header.ComputeHash())},
		{"data_hash", data.Buffer, codec.Encode(block.Header.DataHash)},
		{"epoch_hash", codec.Encode(secondEpoch), codec.Encode(secondEpoch.GetHash())},
		{"vote_message", codec.Encode(block.Certificate.Ballot), block.Certificate.BuildMessage(chainID)},
		{"merkle_root", leaves.Buffer, codec.Encode(chain.NewMerkleTree(buildLeaves(7)).GetRoot())},
		{
			"state_hash", encodeFields(firstBlockTimeMs, signBatch(listOperations()[0])),
			codec.Encode(computeSpecifiedStateHash(listOperations()[0])),
		},
		{"signed_change", encodeFields(deriveKey("FIRM-0").GetSeed()), encodeSpecifiedChange()},
	}
}

func generateValidEncodings() (vectors []encodingVector) {
	samples := listSamples()
	for _, format := range slices.Sorted(maps.Keys(samples)) {
		for index, sample := range samples[format] {
			vectors = append(vectors, encodingVector{fmt.Sprint("sample ", index), format, true, codec.Encode(sample)})
		}
	}
	return vectors
}

func generateInvalidOperations() (vectors []encodingVector) {
	add := func(name string, modify func(*chain.Operation)) {
		operation := listOperations()[0]
		modify(&operation)
		vectors = append(vectors, encodingVector{name, "operation", false, codec.Encode(&operation)})
	}
	add("unknown kind", func(o *chain.Operation) { o.Kind = 63 })
	add("empty id", func(o *chain.Operation) { o.ID = "" })
	add("id of 37 bytes", func(o *chain.Operation) { o.ID = strings.Repeat("x", 37) })
	add("id ends with a line feed", func(o *chain.Operation) { o.ID += "\n" })
	add("creation time 0", func(o *chain.Operation) { o.CreatedAtMs = 0 })
	add("debit account without firm", func(o *chain.Operation) { o.Debit = "main" })
	add("credit account with two separators", func(o *chain.Operation) { o.Credit += "/x" })
	add("lower-case currency", func(o *chain.Operation) { o.Currency = "eur" })
	add("amount 0", func(o *chain.Operation) { o.Amount = 0 })
	add("negative amount", func(o *chain.Operation) { o.Amount = -1 })
	add("memo of 501 bytes", func(o *chain.Operation) { o.Memo = strings.Repeat("€", 167) })
	add("memo with a surrogate", func(o *chain.Operation) { o.Memo = "\xed\xa0\x80" })
	return vectors
}

func generateInvalidEncodings() (vectors []encodingVector) {
	add := func(format, name string, encoded []byte) {
		vectors = append(vectors, encodingVector{name, format, false, encoded})
	}
	block := buildBlock(5, genesisEpoch, genesisEpoch)
	receipt := codec.Encode(block.BuildReceipt(0))
	add("receipt", "unknown version", slices.Concat([]byte{2}, receipt[1:]))
	add("receipt", "truncated", receipt[:len(receipt)-1])
	add("receipt", "trailing byte", slices.Concat(receipt, []byte{0}))
	add("bitmap", "last byte is zero", []byte{2, 1, 0})
	add("result", "outcome 0", []byte{0, 0, 0})
	add("result", "outcome 6", []byte{6, 0, 0})
	add("result", "boolean 2", []byte{1, 0, 2})
	add("result", "original height 0", append([]byte{1, 0, 1}, make([]byte, 12)...))
	add("ballot", "unknown step", codec.Encode(chain.Ballot{Step: 4, Height: 1}))
	add("ballot", "height 0", codec.Encode(chain.Ballot{Step: chain.StepPrevote}))
	add("ballot", "negative round", codec.Encode(chain.Ballot{Step: chain.StepPrevote, Height: 1, Round: -1}))
	add("ballot", "round above the limit",
		codec.Encode(chain.Ballot{Step: chain.StepPrevote, Height: 1, Round: chain.MaxRound + 1}))
	proposal := chain.Ballot{Step: chain.StepPropose, Height: 1, ValidRound: chain.NoRound}
	add("ballot", "nil proposal", codec.Encode(proposal))
	proposal.BlockHash = chain.Hash{1}
	add("certificate", "propose step", codec.Encode(signCertificate(genesisEpoch, proposal, 0)))
	proposal.ValidRound = 0
	add("ballot", "valid round equals round", codec.Encode(proposal))
	header := *block.Header
	header.Round = -1
	add("header", "negative round", codec.Encode(&header))
	add("manifest", "data differs from header",
		codec.Encode(&chain.Manifest{Header: block.Header, BatchIDs: block.BatchIDs}))
	evidence := slices.Repeat(block.Evidence, chain.MaxBlockEvidence+1)
	header.Round, header.DataHash = 0, chain.ComputeDataHash(nil, evidence)
	add("manifest", "17 items of evidence", codec.Encode(&chain.Manifest{Header: &header, Evidence: evidence}))
	epoch := *firstEpoch
	epoch.Sites = []string{"london"}
	add("epoch", "site is missing", codec.Encode(&epoch))
	epoch.Sites = []string{"london", "tokyo", "london"}
	add("epoch", "site is repeated", codec.Encode(&epoch))
	epoch.Sites, epoch.Validators = firstEpoch.Sites, slices.Repeat(firstEpoch.Validators, 2)
	add("epoch", "validator is repeated", codec.Encode(&epoch))
	epoch.Validators = buildValidators(0, 1, 0)
	add("epoch", "stake 0", codec.Encode(&epoch))
	epoch.Validators, epoch.Currencies = firstEpoch.Validators, slices.Repeat(firstEpoch.Currencies, 2)
	add("epoch", "currency is repeated", codec.Encode(&epoch))
	epoch.Currencies = []chain.Currency{{Code: "EUR", Decimals: 19}}
	add("epoch", "currency has 19 decimals", codec.Encode(&epoch))
	epoch.Currencies = []chain.Currency{{Code: "eur"}}
	add("epoch", "currency is in lower case", codec.Encode(&epoch))
	return vectors
}

func generateSignatureVectors() (vectors []signatureVector) {
	add := func(name string, valid bool, check chain.SignatureCheck) {
		vectors = append(vectors, signatureVector{name, valid, check.Key, check.Message, check.Signature})
	}
	ordinary := signMessage("ordinary")
	add("ordinary", true, ordinary)
	add("scalar is not reduced", false, addGroupOrder(ordinary))
	ordinary.Message = []byte("other")
	add("other message", false, ordinary)
	add("key is not a point", false, signWithZeroScalar(chain.PublicKey{2}, chain.PublicKey{1}))
	add("R is not a point", false, signWithZeroScalar(chain.PublicKey{1}, chain.PublicKey{2}))
	for index := range byte(4) {
		add(fmt.Sprint("mixed order ", index), true, signWithTorsion([]byte{index}))
	}
	smallOrder := slices.DeleteFunc(listEdgeEncodings(), func(key chain.PublicKey) bool { return !hasSmallOrder(key) })
	for index, key := range smallOrder {
		add(fmt.Sprint("small order ", index), true, signWithZeroScalar(key, smallOrder[len(smallOrder)-1-index]))
		add(fmt.Sprint("small-order R under an ordinary key ", index), true, signWithNoncePoint(key))
	}
	return vectors
}

func newReceiptVector(name string, valid bool, receipt *chain.Receipt, changes ...chain.EpochChange) receiptVector {
	vector := receiptVector{Name: name, Valid: valid, Receipt: codec.Encode(receipt)}
	for _, change := range changes {
		vector.EpochChanges = append(vector.EpochChanges, codec.Encode(change))
	}
	if valid {
		vector.Outcome, vector.Reason = receipt.Result.Outcome.String(), receipt.Result.Reason.String()
	}
	return vector
}

func generateReceiptVectors() (vectors []receiptVector) {
	for index, operation := range listOperations() {
		vectors = append(vectors, newReceiptVector(operation.Kind.String(), true,
			buildBlock(5, genesisEpoch, genesisEpoch).BuildReceipt(index)))
	}
	add := func(name string, valid bool, modify func(*chain.Receipt)) {
		receipt := buildBlock(5, genesisEpoch, genesisEpoch).BuildReceipt(0)
		modify(receipt)
		vectors = append(vectors, newReceiptVector(name, valid, receipt))
	}
	// addSigned modifies the header or the ballot and has signers certify the result.
	addSigned := func(
		name string, valid bool, modifyHeader func(*chain.Header), modifyBallot func(*chain.Ballot), signers ...int,
	) {
		add(name, valid, func(r *chain.Receipt) {
			modifyHeader(r.Commit.Header)
			ballot := buildPrecommit(r.Commit.Header)
			modifyBallot(&ballot)
			r.Commit.Certificate = signCertificate(genesisEpoch, ballot, signers...)
		})
	}
	keepHeader, keepBallot := func(*chain.Header) {}, func(*chain.Ballot) {}
	addSigned("two thirds of stake plus 1", true, keepHeader, keepBallot, 0, 1, 2)
	addSigned("exactly two thirds of stake", false, keepHeader, keepBallot, 1, 2, 3)
	addSigned("prevotes", false, keepHeader, func(b *chain.Ballot) { b.Step = chain.StepPrevote })
	addSigned("precommits of another height", false, keepHeader, func(b *chain.Ballot) { b.Height++ })
	addSigned("nil precommits", false, keepHeader, func(b *chain.Ballot) { b.BlockHash = chain.Hash{} })
	addSigned("header of another chain", false, func(h *chain.Header) { h.ChainID[0]++ }, keepBallot)
	addSigned("header names another epoch", false, func(h *chain.Header) { h.EpochHash[0]++ }, keepBallot)
	add("other signer", false, func(r *chain.Receipt) { r.Signer = "FIRM-1" })
	add("other amount", false, func(r *chain.Receipt) { r.Operation.Amount-- })
	add("other outcome", false, func(r *chain.Receipt) { r.Result.Outcome = chain.OutcomeRejected })
	add("other index", false, func(r *chain.Receipt) { r.Index = 1 })
	add("index beyond the operation count", false, func(r *chain.Receipt) { r.Index = 8 })
	add("short path", false, func(r *chain.Receipt) { r.Path = r.Path[:2] })
	add("long path", false, func(r *chain.Receipt) { r.Path = append(r.Path, chain.Hash{}) })
	add("other header", false, func(r *chain.Receipt) { r.Commit.Header.TimeMs++ })
	add("other round", false, func(r *chain.Receipt) { r.Commit.Certificate.Round++ })
	add("invalid signature beyond the quorum", false, func(r *chain.Receipt) {
		r.Commit.Certificate.Signatures[3][40]++
	})
	add("signer outside the epoch", false, func(r *chain.Receipt) {
		r.Commit.Certificate.Signers = chain.Bitmap{0b10111}
	})
	return vectors
}

func generateEpochVectors() []receiptVector {
	buildReceipt := func(height uint64, epoch *chain.Epoch) *chain.Receipt {
		return buildBlock(height, epoch, epoch).BuildReceipt(0)
	}
	weakChange := buildEpochChange(10, genesisEpoch, firstEpoch)
	weakChange.Commit.Certificate = signCertificate(genesisEpoch, buildPrecommit(weakChange.Commit.Header), 1, 2, 3)
	otherEpoch, earlyEpoch := buildEpoch(1, 13, secondEpoch.Validators), buildEpoch(1, 10, firstEpoch.Validators)
	return []receiptVector{
		newReceiptVector("last height of epoch 0", true, buildReceipt(12, genesisEpoch), epochChanges...),
		newReceiptVector("only height of epoch 1", true, buildReceipt(13, firstEpoch), epochChanges...),
		newReceiptVector("epoch 2 above height 2^53", true, buildReceipt(1<<53+1, secondEpoch), epochChanges...),
		newReceiptVector("epoch is unknown", false, buildReceipt(14, secondEpoch), epochChanges[0]),
		newReceiptVector("epoch has ended", false, buildReceipt(13, genesisEpoch), epochChanges[0]),
		newReceiptVector("epoch has not started", false, buildReceipt(12, firstEpoch), epochChanges[0]),
		newReceiptVector("change skips an epoch", false, buildReceipt(14, secondEpoch), epochChanges[1]),
		newReceiptVector("change lacks a quorum", false, buildReceipt(13, firstEpoch), weakChange),
		newReceiptVector("change certifies itself", false, buildReceipt(13, firstEpoch),
			buildEpochChange(10, firstEpoch, firstEpoch)),
		newReceiptVector("change names another epoch", false, buildReceipt(13, otherEpoch),
			chain.EpochChange{Commit: epochChanges[0].Commit, Epoch: otherEpoch}),
		newReceiptVector("change starts at its own height", false, buildReceipt(13, earlyEpoch),
			buildEpochChange(10, genesisEpoch, earlyEpoch)),
	}
}
