package monitor

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/node/transport"
	"github.com/wickerline/wickerline/internal/validator/replica"
)

const metricPrefix = "wickerline_"

type blockHistograms struct {
	latency, interval, operations prometheus.Histogram
}

func newBlockHistograms() blockHistograms {
	newHistogram := func(name, help string, buckets ...float64) prometheus.Histogram {
		return prometheus.NewHistogram(prometheus.HistogramOpts{
			Name: metricPrefix + name, Help: help, Buckets: buckets,
		})
	}
	seconds := []float64{0.05, 0.1, 0.2, 0.3, 0.4, 0.5, 0.75, 1, 1.5, 2.5, 5, 10}
	return blockHistograms{
		latency: newHistogram("commit_latency_seconds", "Time from a block's proposal to its local commit.",
			seconds...),
		interval: newHistogram("commit_interval_seconds", "Time between consecutive local commits.", seconds...),
		operations: newHistogram("block_operations", "Operations per committed block.", 0, 10, 100, 300, 1000, 3000,
			10000, 30000),
	}
}

func (m *Monitor) newRegistry() *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(
		collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		m.histograms.latency, m.histograms.interval, m.histograms.operations, statusCollector{m},
	)
	return registry
}

// statusCollector derives its metrics from one status snapshot per scrape, so that the validator does
// no work for them between scrapes.
type statusCollector struct{ monitor *Monitor }

// Describe sends nothing, since the label sets follow the validator set.
func (statusCollector) Describe(chan<- *prometheus.Desc) {}

func (c statusCollector) Collect(metrics chan<- prometheus.Metric) {
	status, sink := c.monitor.sources.GetStatus(), metricSink(metrics)
	report := c.monitor.buildReport(status)
	sink.addState(report)
	sink.addRoles(report)
	if !report.IsObserver {
		sink.addNetwork(report)
		sink.addEstimates(status.Estimates)
	}
	sink.addResources(report)
	sink.addVersions(report)
	sink.addQuotas(report)
	sink.addReplicaCounters(status.Counters)
	sink.addTraffic(status)
	sink.addTransportCounters(c.monitor.sources.GetTransportCounters())
}

type metricSink chan<- prometheus.Metric

func describeMetric(name, help string, labelNames ...string) *prometheus.Desc {
	return prometheus.NewDesc(metricPrefix+name, help, labelNames, nil)
}

func (s metricSink) addGauge(name string, value float64, help string) {
	s <- prometheus.MustNewConstMetric(describeMetric(name, help), prometheus.GaugeValue, value)
}

func (s metricSink) addCounter(name string, value uint64, help string) {
	s <- prometheus.MustNewConstMetric(describeMetric(name+"_total", help), prometheus.CounterValue, float64(value))
}

func convertBool(value bool) float64 {
	if value {
		return 1
	}
	return 0
}

func (s metricSink) addState(r *Report) {
	s.addGauge("ready", convertBool(r.Ready), "1 if the validator is level with its peers and serves clients.")
	s.addGauge("fork_detected", convertBool(r.Fork != nil), "1 if two conflicting blocks are certified.")
	s.addGauge("duplicate_found", convertBool(r.HasFoundDuplicate),
		"1 if a vote of another process with this validator's key has stopped it from signing.")
	s.addGauge("height", float64(r.Height), "Last committed height.")
	s.addGauge("network_height", float64(r.NetworkHeight), "Highest height that more than one third of stake reports.")
	s.addGauge("round", float64(r.Round), "Round of the lowest undecided height.")
	s.addGauge("commit_age_seconds", float64(r.CommitAgeMs)/1000, "Time since the last local commit.")
	s.addGauge("epoch", float64(r.Epoch), "Number of the current validator set.")
	s.addGauge("protocol_version", float64(r.ProtocolVersion), "Active protocol version.")
	s.addGauge("supported_protocol_version", chain.LatestProtocolVersion,
		"Highest protocol version that this binary implements.")
	s.addGauge("pending_protocol_version", float64(r.PendingProtocol.Version), "Scheduled protocol version, or 0.")
	s.addGauge("stake", float64(r.Quorum.TotalStake), "Stake of all validators.")
	s.addGauge("clock_offset_seconds", float64(-r.getMedianClockOffsetMs())/1000,
		"Local clock minus the median clock of the validators.")
	s.addGauge("mempool_bytes", float64(r.MempoolBytes), "Size of the batches that wait for a block.")
}

var (
	connectedMetric = describeMetric("validator_connected", "1 if the validator has a session with this one.", "firm",
		"site")
	votingMetric = describeMetric("validator_voting", "1 if the validator signs and its recent votes have arrived.",
		"firm", "site")
	roundTripMetric = describeMetric("site_round_trip_seconds", "Measured round trip between two sites.", "source",
		"destination")
)

func (s metricSink) addNetwork(r *Report) {
	for _, v := range r.Validators {
		s <- prometheus.MustNewConstMetric(connectedMetric, prometheus.GaugeValue, convertBool(v.Connected), v.Name,
			v.Site)
		s <- prometheus.MustNewConstMetric(votingMetric, prometheus.GaugeValue, convertBool(v.Voting), v.Name, v.Site)
	}
	for source, row := range r.RoundTripsMs {
		for destination, roundTripMs := range row {
			if roundTripMs > 0 {
				s <- prometheus.MustNewConstMetric(roundTripMetric, prometheus.GaugeValue, roundTripMs/1000,
					r.Sites[source], r.Sites[destination])
			}
		}
	}
}

func (s metricSink) addReplicaCounters(c replica.Counters) {
	s.addCounter("heights_decided", c.HeightsDecided, "Heights decided by consensus.")
	s.addCounter("rounds_decided", c.RoundsDecided, "Rounds that the decided heights took.")
	s.addCounter("split_rounds", c.SplitRounds, "Rounds with prevotes for both a block and nil.")
	s.addCounter("nil_prevotes", c.NilPrevotes, "Own prevotes for nil.")
	s.addCounter("votes_signed", c.VotesSigned, "Own votes and proposals.")
	s.addCounter("operations_applied", c.OperationsApplied, "Operations in committed blocks.")
	s.addCounter("blocks_synced", c.BlocksSynced, "Blocks obtained by catch-up.")
	s.addCounter("batches_fetched", c.BatchesFetched,
		"Batches requested because they had not arrived before their proposal.")
	s.addCounter("batches_pulled", c.BatchesPulled, "Batches requested because a peer had reported them.")
	s.addCounter("batches_taken_over", c.BatchesTakenOver, "Batches carried because their carrier was overdue.")
	s.addCounter("direct_exchanges", c.DirectExchanges, "Times that lost votes made this validator bypass the relays.")
	s.addCounter("retransmissions", c.Retransmissions, "Retransmissions of consensus messages.")
	s.addCounter("rejected_frames", c.RejectedFrames, "Malformed or invalid frames from peers.")
	s.addCounter("cross_site_batch_bytes", c.CrossSiteBatchBytes, "Batch data sent to other sites.")
}

var trafficMetric = describeMetric("peer_message_bytes_total",
	"Size of the messages exchanged with the peers of a site. A relayed message counts as its content.",
	"direction", "kind", "site")

func (s metricSink) addTraffic(status replica.Status) {
	if status.Traffic == nil {
		return
	}
	for key, byteCount := range status.Traffic.SumBySite(status.Epoch) {
		direction := "received"
		if key.IsSent {
			direction = "sent"
		}
		s <- prometheus.MustNewConstMetric(trafficMetric, prometheus.CounterValue, float64(byteCount), direction, key.Kind,
			key.Site)
	}
}

func (s metricSink) addTransportCounters(c transport.Counters) {
	s.addCounter("peer_sent_frames", c.FramesSent, "Frames sent to peers.")
	s.addCounter("peer_sent_bytes", c.BytesSent, "Size of the frames sent to peers.")
	s.addCounter("peer_received_frames", c.FramesReceived, "Frames received from peers.")
	s.addCounter("peer_received_bytes", c.BytesReceived, "Size of the frames received from peers.")
	s.addCounter("peer_dropped_frames", c.FramesDropped,
		"Frames dropped for lack of a session or at a send queue's limit.")
	s.addCounter("peer_sessions", c.SessionsOpened, "Sessions opened with peers.")
	s.addCounter("peer_reset_sessions", c.SessionsReset, "Sessions replaced because their data was not acknowledged.")
	s.addCounter("peer_evicted_handshakes", c.HandshakesEvicted, "Unauthenticated connections closed to admit others.")
	s.addCounter("peer_failed_handshakes", c.HandshakesFailed, "Inbound connections that did not authenticate.")
	s.addCounter("peer_duplicate_instances", c.DuplicateInstances,
		"Connections refused because a peer runs as two processes.")
	s.addCounter("refused_as_duplicate", c.RefusedAsDuplicate,
		"Refusals by peers that are connected to another process with this key.")
}
