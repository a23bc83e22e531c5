package idindex

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/encoding/codec"
)

func appendKey(log Log, timeMs int64, limits Limits, seed uint64) Log {
	block := NewTable(log.GetEnd(), 1)
	block.Add(&Record{Key: generateKeys(seed, 1)[0]})
	return log.Advance(timeMs, limits).Append(timeMs, block)
}

func TestDecodedLogContinuesLikeItsOriginalAcrossTheChangeOfDigest(t *testing.T) {
	var log Log
	limits := Limits{SegmentRecords: 2, SegmentSpanMs: math.MaxInt64}
	for timeMs := range int64(60) {
		decoded := ReadLog(codec.NewReader(codec.Encode(log)), limits.IsChained)
		require.Equal(t, log.ComputeHash(), decoded.ComputeHash())
		limits.IsChained = timeMs >= 15
		if limits.ExpiryTimeMs = timeMs - 10; timeMs == 40 {
			limits.ExpiryTimeMs = timeMs
		}
		log = appendKey(log, timeMs, limits, uint64(timeMs))
		require.Equal(t, log.ComputeHash(), appendKey(decoded, timeMs, limits, uint64(timeMs)).ComputeHash())
	}
}

func TestChainedDigestAuthenticatesWhichSegmentsAreLive(t *testing.T) {
	var log Log
	for timeMs := range int64(5) {
		log = appendKey(log, timeMs, Limits{SegmentRecords: 1, IsChained: true}, uint64(timeMs))
	}
	forged := log
	forged.Sealed, forged.firstLink = log.Sealed[1:], extendLink(log.firstLink, log.Sealed[:1])
	decoded := ReadLog(codec.NewReader(codec.Encode(forged)), true)
	require.Equal(t, log.lastLink, decoded.lastLink)
	require.NotEqual(t, log.ComputeHash(), decoded.ComputeHash())
}

func TestBranchesKeepTheirOwnSealedSegments(t *testing.T) {
	var parent Log
	limits := Limits{SegmentRecords: 1, IsChained: true}
	for timeMs := range int64(20) {
		extendBranch := func(seed uint64) Log {
			return appendKey(appendKey(parent, timeMs, limits, seed), timeMs, limits, seed)
		}
		first := extendBranch(1)
		expected := slices.Clone(first.Sealed)
		require.NotEqual(t, expected, extendBranch(2).Sealed)
		require.Equal(t, expected, first.Sealed)
		parent = first
	}
}
