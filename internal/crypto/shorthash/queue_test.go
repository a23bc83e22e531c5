package shorthash

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func listKernelSets() []kernelSet {
	return []kernelSet{{}, {hasLanes: supportedKernels.hasLanes}, {hasPair: supportedKernels.hasPair}, supportedKernels}
}

func requireQueueEqualsSum256(t *testing.T, data []byte, lengths []int) {
	digests := make([][sha256.Size]byte, len(lengths))
	queue := AcquireQueue()
	for index, length := range lengths {
		queue.Add(digests[index][:], append(queue.GetBuffer(), data[index:][:length]...))
	}
	queue.Finish()
	for index, length := range lengths {
		require.Equal(t, sha256.Sum256(data[index:][:length]), digests[index], "input %d of the lengths %v", index, lengths)
	}
}

func TestQueueEqualsSum256ForEveryLengthAndMixture(t *testing.T) {
	data := make([]byte, 2*laneBytes)
	source := rand.NewChaCha8([32]byte{})
	_, err := source.Read(data)
	require.NoError(t, err)
	random := rand.New(source)
	defer func() { enabledKernels = supportedKernels }()
	for _, enabledKernels = range listKernelSets() {
		for maxLength := range laneBytes + sha256.BlockSize {
			equal, mixed := make([]int, laneCount), make([]int, 1+random.IntN(3*laneCount))
			for index := range equal {
				equal[index] = maxLength
			}
			for index := range mixed {
				mixed[index] = random.IntN(maxLength + 1)
			}
			requireQueueEqualsSum256(t, data, equal)
			requireQueueEqualsSum256(t, data, mixed)
		}
	}
}

func TestQueueTakesAnInputOutsideItsBufferAndAShortDestination(t *testing.T) {
	var prefixes [laneCount][20]byte
	queue := AcquireQueue()
	for index := range prefixes {
		queue.Add(prefixes[index][:], []byte{byte(index)})
	}
	queue.Finish()
	for index, prefix := range prefixes {
		expected := sha256.Sum256([]byte{byte(index)})
		require.Equal(t, expected[:len(prefix)], prefix[:])
	}
}

func BenchmarkQueue(b *testing.B) {
	defer func() { enabledKernels = supportedKernels }()
	for _, length := range []int{36, 65, 128, 282} {
		for _, enabledKernels = range listKernelSets() {
			b.Run(fmt.Sprintf("bytes=%d/%+v", length, enabledKernels), func(b *testing.B) {
				var digest [sha256.Size]byte
				input, queue := make([]byte, length), AcquireQueue()
				defer queue.Finish()
				for b.Loop() {
					queue.Add(digest[:], append(queue.GetBuffer(), input...))
				}
			})
		}
	}
}
