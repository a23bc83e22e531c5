package wire

import (
	"bytes"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/sdk/proof/resultrange"
)

func buildVote(step chain.Step, round int32, blockHash chain.Hash) chain.Vote {
	return chain.Vote{
		Ballot: chain.Ballot{Step: step, Height: 7, Round: round, BlockHash: blockHash}, Validator: 9,
		Signature: chain.Signature{1, 2},
	}
}

func buildManifest() *chain.Manifest {
	evidence := chain.Evidence{
		Key: chain.PublicKey{3}, First: buildVote(chain.StepPrevote, 0, chain.Hash{1}),
		Second: buildVote(chain.StepPrevote, 0, chain.Hash{2}),
	}
	manifest := &chain.Manifest{Evidence: []chain.Evidence{evidence}, BatchIDs: []chain.Hash{{4}, {5}}}
	manifest.Header = &chain.Header{
		Height: 7, Absent: chain.Bitmap{2}, DataHash: chain.ComputeDataHash(manifest.BatchIDs, manifest.Evidence),
	}
	return manifest
}

// buildProposal returns a proposal of round 2 for a block with a prevote quorum in round 1.
func buildProposal() *Proposal {
	manifest := buildManifest()
	hash := manifest.Header.ComputeHash()
	proposal := &Proposal{
		Vote: buildVote(chain.StepPropose, 2, hash), CompactBlock: NewCompactBlock(manifest),
		Quorum: NewSingleVote(buildVote(chain.StepPrevote, 1, hash)).Certificate,
	}
	proposal.Vote.ValidRound = 1
	return proposal
}

func buildEpoch() *chain.Epoch {
	epoch, _ := ledgertest.NewGenesis(4, 4).BuildEpoch() // The encoding of nil would fail the test.
	return epoch
}

// listSampleMessages returns a message of every type.
func listSampleMessages() []Message {
	vote, data := buildVote(chain.StepPrecommit, 1, chain.Hash{1}), bytes.Repeat([]byte{6}, chain.MinBatchBytes)
	partRequest := PartRequest{Digest: chain.Hash{7}, Offset: 8, Length: 9}
	commit := chain.Commit{Header: buildManifest().Header, Certificate: NewSingleVote(vote).Certificate}
	skip := &Skip{EpochNumber: 1, Height: 7, Round: 2, Rank: 3, Signers: chain.Bitmap{5}}
	skip.Signatures = []chain.Signature{{1}, {2}}
	authorized := buildProposal()
	authorized.Authorization = &Authorization{Signature: chain.Signature{3}, Skip: skip}
	return []Message{
		&StripeRequest{1, 2, 3, 7, chain.Hash{1}, chain.Bitmap{5}}, &Stripe{1, 2, 3, data},
		skip, authorized, new(DirectRequest),
		&Inventory{[]chain.ShortID{1, 2}}, &Pull{[]chain.ShortID{3}}, &Order{buildProposal().CompactBlock},
		buildProposal(), NewSingleVote(vote), &Batches{[][]byte{data, data}}, &Voters{7, chain.Bitmap{5}},
		&Relayed{
			Hop: HopCross, Path: 1, OriginSite: 2, Route: []byte{2, 0, NoSite}, Sequence: 3,
			Content: NewSingleVote(vote),
		},
		&Evidence{buildManifest().Evidence[0]}, &Stalled{7, 2, true}, &Fetch{7, chain.Hash{1}, []uint32{0, 3}},
		&Manifest{buildManifest()},
		&Probe{
			RequestID: 1, ReplyID: 2, ClockMs: 3, BaseHeight: 4, FenceHeight: 5, IsStopping: true,
			RoundTrips: []time.Duration{0, time.Second},
		},
		&Lag{Current: 300 * time.Microsecond, Declared: MaxLag},
		&Suspicion{EpochNumber: 1, Validators: chain.Bitmap{2}, Sites: chain.Bitmap{4}},
		&BlocksRequest{7, 64}, &BlocksResponse{7, []EncodedBlock{{data, data[1:]}}}, &RejoinRequest{1},
		&RejoinAnswer{1, 7, []chain.Vote{vote}},
		&RoundAnswer{RejoinAnswer{1, 7, []chain.Vote{vote}}, []int32{2, 0}, true, false},
		&RoundAnswer{RejoinAnswer{1, 7, []chain.Vote{vote}}, []int32{2, 0}, false, true}, &Abstention{7, 2}, &LostLogAnswer{1},
		&Tip{7, chain.Hash{1}}, &ConflictingCommit{commit}, &Fork{First: commit, Second: commit},
		&Fork{commit, commit, chain.NewAncestryCertificate(3, chain.Hash{1}, &chain.AncestryProof{
			Descendant: commit, Headers: []*chain.Header{commit.Header}, StateProof: data, Path: []chain.Hash{{2}},
		})},
		&TileRequest{chain.Subtree{Level: 1, Index: 7}}, &TileResponse{chain.Subtree{Index: 7}, []chain.Hash{{1}}},
		&Resolutions{[]Resolution{{7, chain.Hash{1}, 9}}}, &StopReservation{true, 7},
		&BlockHashRequest{7}, &BlockHashResponse{7, chain.Hash{1}},
		&BarrierRequest{ScopeSite, chain.Hash{1}},
		&BarrierResponse{BarrierRequest{ScopeNetwork, chain.Hash{1}}, chain.FreshnessProof{
			{Path: []chain.Hash{{2}}, Statements: []chain.ReadStatement{{Key: chain.PublicKey{3}, Height: 4}}},
		}},
		&StopAcknowledgement{7, true, false, 2, chain.Bitmap{5}},
		&SnapshotRequest{7, 1}, &SnapshotOffer{[][]byte{data}, data[1:], data[2:]}, &partRequest,
		&PartChunk{partRequest, data}, &Forward{Batches{[][]byte{data}}},
		&Timing{1, 2, 3}, &Fragment{1, 1000, data}, new(ForwardAcknowledgement),
		&Ancestors{[]*chain.Header{commit.Header}},
		&SlowLinks{true}, &BandwidthRequest{7}, &BandwidthResponse{7},
		&ReadRequest{ReadCall{7, data}}, &ReadResponse{ReadCall{7, data}}, &EpochRequest{7},
		&EpochResponse{chain.EpochChange{Commit: commit, Epoch: buildEpoch()}},
		&CommitRequest{7}, &CommitResponse{commit},
		&ForwardResults{7, []BatchResult{{chain.Hash{1}, resultrange.Range{
			FirstIndex: 2, Results: data, FirstPath: data[1:], LastPath: data[2:],
		}}}},
	}
}

func TestEveryMessageTypeSurvivesEncodingInOneFrame(t *testing.T) {
	messages := listSampleMessages()
	var types []Type
	var encoded [][]byte
	for _, message := range messages {
		types, encoded = append(types, message.GetType()), append(encoded, EncodeMessage(message))
	}
	require.ElementsMatch(t, slices.Collect(maps.Keys(readers)), slices.Compact(types),
		"listSampleMessages needs one message of each type")
	require.Equal(t, EncodeFrame(6, messages...), JoinFrame(6, encoded...))
	frame, err := DecodeFrame(JoinFrame(6, encoded...))
	require.NoError(t, err)
	require.Equal(t, Frame{6, messages}, frame)
}

func TestEveryTruncatedMessageIsRefused(t *testing.T) {
	for _, message := range listSampleMessages() {
		data := EncodeFrame(6, message)
		for length := range data {
			_, err := DecodeFrame(data[:length])
			require.Equal(t, length == HeaderBytes, err == nil, "%T cut to %d bytes", message, length)
		}
	}
}

func TestMalformedFramesAreRefusedWithTheirCause(t *testing.T) {
	encodeChangedProposal := func(change func(*Proposal)) []byte {
		proposal := buildProposal()
		change(proposal)
		return EncodeFrame(0, proposal)
	}
	manifest := buildManifest()
	manifest.BatchIDs[0][0]++
	for expectedError, data := range map[string][]byte{
		"version":                     append([]byte{Version + 1}, JoinFrame(0)[1:]...),
		"message type 255 is unknown": JoinFrame(0, []byte{255}),
		"more than 1024 messages": EncodeFrame(0,
			slices.Repeat([]Message{&RejoinRequest{}}, MaxFrameMessages+1)...),
		"content type 4": EncodeFrame(0, &Relayed{Content: &Relayed{Content: new(Batches)}}),
		"has hop 200":    EncodeFrame(0, &Relayed{Hop: 200, Content: new(Batches)}),
		"batch has 127 bytes": EncodeFrame(0, &Batches{[][]byte{make([]byte, chain.MinBatchBytes-1)}},
			&RejoinRequest{}),
		"does not match its header": EncodeFrame(0, &Manifest{manifest}),
		"does not sign its header":  encodeChangedProposal(func(p *Proposal) { p.CompactBlock.Header.TimeMs++ }),
		"lacks the prevotes":        encodeChangedProposal(func(p *Proposal) { p.Quorum.Round = 0 }),
		"17 items of evidence": encodeChangedProposal(func(p *Proposal) {
			p.CompactBlock.Evidence = slices.Repeat(p.CompactBlock.Evidence, chain.MaxBlockEvidence+1)
		}),
	} {
		_, err := DecodeFrame(data)
		require.ErrorContains(t, err, expectedError)
	}
}

func TestProbeRoundsDelaysUpSoThatNoneBecomesUnknown(t *testing.T) {
	frame, err := DecodeFrame(EncodeFrame(0, &Probe{RoundTrips: []time.Duration{0, time.Microsecond, time.Hour}}))
	require.NoError(t, err)
	require.Equal(t, []time.Duration{0, time.Millisecond, 0xFFFF * time.Millisecond},
		frame.Messages[0].(*Probe).RoundTrips)
}

// Relays and the deferral of messages encode what they have decoded, and rely on its decoding again.
func FuzzDecodeFrame(f *testing.F) {
	for _, message := range listSampleMessages() {
		f.Add(EncodeFrame(6, message))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		frame, err := DecodeFrame(data)
		if err != nil {
			return
		}
		encoded := EncodeFrame(frame.SenderHeight, frame.Messages...)
		require.Len(t, encoded, len(data))
		decoded, err := DecodeFrame(encoded)
		require.NoError(t, err)
		require.Equal(t, frame, decoded)
		for _, message := range frame.Messages {
			switch message.(type) {
			case *Relayed, *Proposal, *Votes, *Batches, *Evidence:
				_, err := DecodeFrame(EncodeFrame(0, message))
				require.NoError(t, err, "%T in a frame of its own", message)
			}
		}
	})
}
