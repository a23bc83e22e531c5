package transport

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/node/rawsocket"
	"github.com/wickerline/wickerline/internal/testbed/testtier"
	"github.com/wickerline/wickerline/internal/testbed/wan"
)

// emulatedLink is two sites of meshes. Every mesh sends a timestamp to each mesh of the other site every 200 ms.
type emulatedLink struct {
	*wan.Emulator
	t     testing.TB
	nodes []*testNode

	mutex sync.Mutex
	// newestSentAt holds, by direction, the sending time of the newest frame that arrived within a second.
	newestSentAt map[[2]int]time.Time
}

func startEmulatedLink(t testing.TB, nodesPerSite, roundTripMs, frameBytes int) *emulatedLink {
	topology, err := wan.ParseTopology(fmt.Appendf(nil, "site,a,b\na,0,%d\nb,%[1]d,0\nloss_percent,0\n", roundTripMs))
	require.NoError(t, err)
	emulator, err := wan.Start(topology)
	if errors.Is(err, wan.ErrNoPrivileges) {
		t.Skip(err)
	}
	require.NoError(t, err)
	t.Cleanup(func() { _ = emulator.Close() })
	link := &emulatedLink{Emulator: emulator, t: t, newestSentAt: map[[2]int]time.Time{}}
	var validators []chain.Validator
	for index := range 2 * nodesPerSite {
		site := string(rune('a' + index%2))
		require.NoError(t, emulator.RunInSite(site, func() error {
			link.nodes = append(link.nodes, startConfiguredNode(t, Config{
				ListenAddress: wan.GetSiteAddress(index%2).
					String() +
					":0",
				ChainID: testChainID,
				Name:    fmt.Sprintf("firm-%02d", index),
				Keys:    convertKeys(chain.GeneratePrivateKey()),
				dialInNamespace: func(
					ctx context.Context, dialer *net.Dialer, address string,
				) (connection net.Conn, err error) {
					err = emulator.RunInSite(site, func() (err error) {
						connection, err = dialer.DialContext(ctx, "tcp", address)
						return err
					})
					return connection, err
				},
			}))
			return nil
		}))
		link.nodes[index].setFrameHandler(func(frame []byte) { link.recordFrame(index, frame) })
		validators = append(validators, link.nodes[index].describe())
		validators[index].Site = site
	}
	for index, node := range link.nodes {
		node.SetPeers(buildEpoch(t, validators...))
		go link.sendUntilDone(index, frameBytes)
	}
	link.waitForFreshFrames()
	return link
}

func (l *emulatedLink) sendUntilDone(index, frameBytes int) {
	for ticks := time.Tick(200 * time.Millisecond); l.t.Context().Err() == nil; <-ticks {
		frame := slices.Concat(
			binary.BigEndian.AppendUint64([]byte{byte(index)}, uint64(time.Now().UnixNano())),
			make([]byte, frameBytes),
		)
		for other := 1 - index%2; other < len(l.nodes); other += 2 {
			l.nodes[index].Send(l.nodes[other].config.Name, LaneConsensus, frame)
		}
	}
}

func (l *emulatedLink) recordFrame(receiver int, frame []byte) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if sentAt := time.Unix(0, int64(binary.BigEndian.Uint64(frame[1:]))); time.Since(sentAt) < time.Second {
		l.newestSentAt[[2]int{int(frame[0]), receiver}] = sentAt
	}
}

// waitForFreshFrames returns the time until each direction has delivered a frame that was sent after the call.
func (l *emulatedLink) waitForFreshFrames() time.Duration {
	start := time.Now()
	waitUntil(l.t, "every direction delivers a fresh frame", func() bool {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		freshCount := 0
		for _, sentAt := range l.newestSentAt {
			if sentAt.After(start) {
				freshCount++
			}
		}
		return freshCount == len(l.nodes)*len(l.nodes)/2
	})
	return time.Since(start)
}

func (l *emulatedLink) changeLink(action wan.Action, value float64) {
	require.NoError(l.t, l.ApplyChange(wan.Change{Action: action, Target: "a:b", Value: value}))
}

func (l *emulatedLink) countResets() (count uint64) {
	for _, node := range l.nodes {
		count += node.GetCounters().SessionsReset
	}
	return count
}

func TestStalledSessionsAreReplacedAfterAHealAndNotBefore(t *testing.T) {
	testtier.SkipIfQuick(t, "the test waits for TCP to back off")
	link := startEmulatedLink(t, 4, 20, 150)
	link.changeLink(wan.ActionCut, 0)
	waitUntil(t, "a connection has backed off to a timeout of seconds", func() bool {
		info := rawsocket.ReadTCPInfo(link.nodes[0].findPeer(link.nodes[1].config.Name).session.Load().consensus.socket.TCPConn)
		return info.Backoff >= 4
	})
	require.Zero(t, link.countResets())
	link.changeLink(wan.ActionHeal, 0)
	link.waitForFreshFrames()
	require.Positive(t, link.countResets())
}

// BenchmarkRecovery reports the time from a heal until every direction delivers fresh frames. Use -benchtime 1x.
func BenchmarkRecovery(b *testing.B) {
	for _, roundTripMs := range []int{80, 280} {
		for _, fault := range []string{"cut-2s", "cut-4s", "cut-9s", "cut-20s", "crawl-20s", "loss-20s"} {
			b.Run(fmt.Sprintf("%dms/%s", roundTripMs, fault), func(b *testing.B) {
				link := startEmulatedLink(b, 10, roundTripMs, 1000)
				time.Sleep(minLaggingSessionAge)
				kind, durationText, _ := strings.Cut(fault, "-")
				duration, err := time.ParseDuration(durationText)
				require.NoError(b, err)
				for b.Loop() {
					switch kind {
					case "cut":
						link.changeLink(wan.ActionCut, 0)
					case "crawl":
						link.changeLink(wan.ActionRate, 1)
						link.changeLink(wan.ActionDelay, 500)
					case "loss":
						link.changeLink(wan.ActionLoss, 1)
					}
					time.Sleep(duration)
					b.ReportMetric(float64(link.countResets()), "resets-before-heal")
					link.changeLink(wan.ActionHeal, 0)
					b.ReportMetric(link.waitForFreshFrames().Seconds(), "s-to-recover")
				}
			})
		}
	}
}
