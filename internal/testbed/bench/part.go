package bench

import (
	"bufio"
	"compress/gzip"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/testbed/audit"
	"github.com/wickerline/wickerline/internal/testbed/wan"
)

const (
	partExtension = ".part"
	partMagic     = "wickerline bench part 1\n"
	// maxPartBytes bounds a decompressed part.
	maxPartBytes = 8 << 30
	// tick is the resolution of receipt times.
	tick       = 100 * time.Microsecond
	ticksPerMs = int64(time.Millisecond / tick)
)

// part is everything that one load generator measured. A run on one machine has one part.
// Offsets count from StartUnixMs.
type part struct {
	Plan        Plan
	Settings    map[string]string
	Sites       []string // The site of each firm.
	ChainID     chain.Hash
	StartUnixMs int64
	RowsByFirm  map[string]rowResults
	Balances    []audit.Balance
	Claims      map[uint64]audit.Claim
	Commits     []commitSample
	Validators  map[string]*validatorMeasurement
	Generator   GeneratorReport
	Gateways    []GatewayReport
	Links       []wan.LinkCounters
	Flows       []MessageFlow
	Emulator    *wan.Accuracy
	Violations  []audit.Violation
	Warnings    []string

	// FirstUnreadHeight is that of audit.History, for the rows of this part.
	FirstUnreadHeight uint64
}

// rowResult is the result of one row of transfers.csv.
type rowResult struct {
	audit.Record
	// ReceiptTick is the offset at which the client held the receipt, or 0 if the row ended pending.
	// A pending row still has a Record if it was later found on the chain.
	ReceiptTick uint32
}

// rowResults holds the results of one firm's rows, in row order.
type rowResults []rowResult

// commitSample describes one committed height.
type commitSample struct {
	Height         uint64
	OffsetMs       int64 // When the load generator received the commit.
	Round          int32
	OperationCount int
}

// statusSample is one answer to a status request.
type statusSample struct {
	OffsetMs int64
	Height   uint64
	IsReady  bool
}

// validatorMeasurement holds what was observed of one validator.
type validatorMeasurement struct {
	Samples []statusSample
	// Counters holds the increase of each counter in CounterSpanMs of the load, across restarts.
	Counters         map[string]uint64
	CounterSpanMs    int64
	PeakMempoolBytes uint64

	// The remaining fields are set only by the load generator that ran the process.
	IsLocal      bool
	CPUCores     float64
	PeakRSSBytes uint64
	Schedulings  []Scheduling
	VoteCount    int
	// FirstVoteDelaysMs maps the offset of each start action to the time until the next vote.
	FirstVoteDelaysMs map[int64]int64
}

const rowResultFieldCount = 5

// GobEncode stores each field as a column of differences. Neighbouring rows mostly share a block and
// a receipt time, so the columns compress to about a byte per row.
func (rows rowResults) GobEncode() ([]byte, error) {
	columns := make([]codec.Writer, rowResultFieldCount)
	var previous rowResult
	for _, row := range rows {
		columns[0].PutUint32(row.Height - previous.Height)
		columns[1].PutUint32(row.Index - previous.Index)
		columns[2].PutUint32(row.ReceiptTick - previous.ReceiptTick)
		columns[3].PutUint8(uint8(row.Outcome))
		columns[4].PutUint8(uint8(row.Reason))
		previous = row
	}
	var w codec.Writer
	w.PutUint32(uint32(len(rows)))
	for _, column := range columns {
		w.PutFixed(column.Buffer)
	}
	return w.Buffer, nil
}

// GobDecode reads the form that GobEncode writes.
func (rows *rowResults) GobDecode(data []byte) error {
	const rowBytes = 14
	r := codec.NewReader(data)
	count := r.ReadCount(rowBytes)
	columns := make([]*codec.Reader, rowResultFieldCount)
	for index, width := range []int{4, 4, 4, 1, 1} {
		columns[index] = codec.NewReader(r.ReadFixed(count * width))
	}
	*rows = make(rowResults, count)
	var row rowResult
	for index := range *rows {
		row.Height += columns[0].ReadUint32()
		row.Index += columns[1].ReadUint32()
		row.ReceiptTick += columns[2].ReadUint32()
		row.Outcome, row.Reason = chain.Outcome(columns[3].ReadUint8()), chain.Reason(columns[4].ReadUint8())
		(*rows)[index] = row
	}
	return r.Finish()
}

func (p *part) writeFile(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	_, err = file.WriteString(partMagic)
	compressor := gzip.NewWriter(file)
	return errors.Join(err, gob.NewEncoder(compressor).Encode(p), compressor.Close(), file.Close())
}

func readPart(path string) (*part, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	reader := bufio.NewReader(file)
	if magic, _ := reader.ReadSlice('\n'); string(magic) != partMagic {
		return nil, fmt.Errorf("%s does not start with %q", path, partMagic)
	}
	p := new(part)
	decompressor, err := gzip.NewReader(reader)
	if err == nil {
		err = gob.NewDecoder(io.LimitReader(decompressor, maxPartBytes)).Decode(p)
	}
	if err == nil {
		_, err = io.Copy(io.Discard, decompressor) // Verifies the checksum.
	}
	if err == nil && (len(p.Sites) == 0 || len(p.Sites) != p.Plan.ValidatorCount) {
		err = fmt.Errorf("it has %d firms in its plan and %d in its site list", p.Plan.ValidatorCount, len(p.Sites))
	}
	if err != nil {
		return nil, fmt.Errorf("%s is damaged: %w", path, err)
	}
	return p, nil
}
