// Package wan emulates a wide-area network on one Linux machine. Each site is an anonymous network
// namespace, and every IP packet between two sites passes through a model of their link.
package wan

import (
	"bytes"
	"cmp"
	_ "embed"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"net/netip"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/strict"
)

// ErrNoPrivileges means that the process may not create network namespaces or packet sockets.
var ErrNoPrivileges = errors.New("emulating a topology needs Linux and root (CAP_SYS_ADMIN, CAP_NET_ADMIN and " +
	"CAP_NET_RAW); run as root, or use --topology none")

const (
	// MaxMachine is the highest number of a machine in a site.
	MaxMachine = 255

	machineQueueSetting    = "machine_queue_packets"
	maxMachineQueuePackets = 1000
)

//go:embed reference.csv
var referenceCSV []byte

// delimiterPattern finds the first delimiter outside a comment.
var delimiterPattern = regexp.MustCompile(`(?m)^[^#\n]*?([,;\t])`)

// settingActions maps the optional rows of a topology file to the actions with the same unit.
var settingActions = map[string]Action{
	"rate_mbit": ActionRate, "jitter_ms": ActionJitter, "loss_percent": ActionLoss, "queue_ms": ActionQueue,
}

// Topology is a set of sites and the healthy state of the links between them.
type Topology struct {
	Sites []string
	// RoundTrips[a][b] is the round trip between Sites[a] and Sites[b]. Each direction takes half.
	RoundTrips [][]time.Duration
	// Source is the CSV from which the topology was parsed.
	Source []byte
	// MachineQueuePackets is that of Conditions, for every link.
	MachineQueuePackets int

	// settings holds the rate, jitter, loss and queue of every link.
	settings map[Action]float64
}

// LoadTopology resolves a --topology flag: "reference", the path of a file, or "none", which gives nil.
func LoadTopology(name string) (*Topology, error) {
	switch name {
	case "none":
		return nil, nil
	case "reference":
		return ParseTopology(referenceCSV)
	}
	data, err := os.ReadFile(name)
	if err != nil {
		return nil, fmt.Errorf(`topology must be "reference", "none" or a file: %w`, err)
	}
	topology, err := ParseTopology(data)
	if err != nil {
		return nil, fmt.Errorf("topology file %s: %w", name, err)
	}
	return topology, nil
}

// ParseTopology parses a symmetric CSV matrix of round trips in milliseconds. Rows of the form
// rate_mbit,N or jitter_ms,N or loss_percent,N or queue_ms,N replace the defaults of 1000, 1, 0.01 and 100.
// A row machine_queue_packets,N sets MachineQueuePackets.
func ParseTopology(data []byte) (*Topology, error) {
	rows, err := readRows(data)
	if err != nil {
		return nil, err
	}
	if len(rows) == 0 || len(rows[0].cells) < 2 || len(rows[0].cells) > chain.MaxSites+1 {
		return nil, fmt.Errorf(`the first row must be "site" followed by 1 to %d site names`, chain.MaxSites)
	}
	sites := rows[0].cells[1:]
	t := &Topology{
		Sites: sites, RoundTrips: make([][]time.Duration, len(sites)), Source: data, settings: map[Action]float64{},
	}
	for _, row := range rows[1:] {
		if err := t.parseRow(row.cells[0], row.cells[1:]); err != nil {
			return nil, &strict.LineError{Line: row.line, Err: err}
		}
	}
	stated := t.settings
	t.settings = map[Action]float64{ActionRate: 1000, ActionJitter: 1, ActionLoss: 0.01}
	maps.Copy(t.settings, stated)
	return t, t.validate()
}

type csvRow struct {
	line  int
	cells []string
}

// readRows returns the rows that are not blank, without the spaces and empty last cells that spreadsheets add.
func readRows(data []byte) (rows []csvRow, err error) {
	text := strict.DecodeText(data)
	reader := csv.NewReader(bytes.NewReader(text))
	reader.FieldsPerRecord, reader.Comment = -1, '#'
	if match := delimiterPattern.FindSubmatch(text); match != nil {
		reader.Comma = rune(match[1][0])
	}
	reader.TrimLeadingSpace = reader.Comma != '\t'
	for {
		cells, err := reader.Read()
		if errors.Is(err, io.EOF) {
			return rows, nil
		} else if err != nil {
			return nil, err
		}
		usedCount := 0
		for index := range cells {
			if cells[index] = strings.TrimSpace(cells[index]); cells[index] != "" {
				usedCount = index + 1
			}
		}
		if line, _ := reader.FieldPos(0); usedCount > 0 {
			rows = append(rows, csvRow{line, cells[:usedCount]})
		}
	}
}

func (t *Topology) parseRow(name string, cells []string) (err error) {
	if action, isSetting := settingActions[name]; isSetting {
		if _, isRepeated := t.settings[action]; isRepeated || len(cells) != 1 {
			return fmt.Errorf("%s must have one row with one value", name)
		}
		t.settings[action], err = action.ParseValue(cells[0])
		return err
	}
	if name == machineQueueSetting {
		count, err := strconv.Atoi(strings.Join(cells, ","))
		if err != nil || count < 1 || count > maxMachineQueuePackets || t.MachineQueuePackets != 0 {
			return fmt.Errorf("%s must have one row with one value from 1 to %d", name, maxMachineQueuePackets)
		}
		t.MachineQueuePackets = count
		return nil
	}
	site, err := t.FindSite(name)
	if err != nil {
		return err
	}
	if t.RoundTrips[site] != nil || len(cells) != len(t.Sites) {
		return fmt.Errorf("site %s must have one row of %d round trips", name, len(t.Sites))
	}
	for _, cell := range cells {
		milliseconds, err := strconv.ParseFloat(cell, 64)
		if err != nil || !(milliseconds >= 0 && milliseconds <= maxDelayMs) {
			return fmt.Errorf("round trip %q must be from 0 to %d milliseconds", cell, maxDelayMs)
		}
		t.RoundTrips[site] = append(t.RoundTrips[site], convertMilliseconds(milliseconds))
	}
	return nil
}

func (t *Topology) validate() error {
	for site, name := range t.Sites {
		if err := chain.ValidateName("site", name); err != nil {
			return err
		}
		if t.RoundTrips[site] == nil {
			return fmt.Errorf("site %s has no row or is repeated in the first row", name)
		}
		for other := range site {
			if forward, backward := t.RoundTrips[other][site], t.RoundTrips[site][other]; forward != backward {
				return fmt.Errorf("round trip between %s and %s is both %v and %v",
					t.Sites[other], name, forward, backward)
			}
		}
	}
	return nil
}

// FindSite returns the index of the site called name.
func (t *Topology) FindSite(name string) (int, error) {
	if index := slices.Index(t.Sites, name); index >= 0 {
		return index, nil
	}
	return 0, fmt.Errorf("unknown site %q; the topology has %q", name, t.Sites)
}

// GetSiteAddress returns the IP address of the site with the given index in Topology.Sites. The
// prefix is reserved for benchmarks (RFC 2544) and exists only inside the emulator's namespaces.
func GetSiteAddress(site int) netip.Addr { return GetMachineAddress(site, 0) }

// GetMachineAddress returns the IP address of a machine of site, from 0 to MaxMachine. Machine 0 is the site's own
// namespace.
func GetMachineAddress(site, machine int) netip.Addr {
	return netip.AddrFrom4([4]byte{198, 18, byte(machine), byte(site + 1)})
}

// FindShortestTour returns the sites in the order of the shortest cycle through all of them. The
// search tries near sites first and has a step limit, within which it is exact for up to 10 sites.
func (t *Topology) FindShortestTour() []string {
	remainingSteps := 1_000_000
	var bestTour []string
	bestLength := time.Duration(math.MaxInt64)
	var extendTour func(tour []string, last int, unvisited []int, length time.Duration)
	extendTour = func(tour []string, last int, unvisited []int, length time.Duration) {
		if remainingSteps--; remainingSteps < 0 || length >= bestLength {
			return
		}
		tour = append(tour, t.Sites[last])
		if total := length + t.RoundTrips[last][0]; len(unvisited) == 0 && total < bestLength {
			bestTour, bestLength = slices.Clone(tour), total
		}
		slices.SortStableFunc(unvisited, func(a, b int) int {
			return cmp.Compare(t.RoundTrips[last][a], t.RoundTrips[last][b])
		})
		for index, next := range unvisited {
			extendTour(tour, next, slices.Concat(unvisited[:index], unvisited[index+1:]),
				length+t.RoundTrips[last][next])
		}
	}
	var unvisited []int
	for site := 1; site < len(t.Sites); site++ {
		unvisited = append(unvisited, site)
	}
	extendTour(nil, 0, unvisited, 0)
	return bestTour
}

func convertMilliseconds(milliseconds float64) time.Duration {
	return time.Duration(milliseconds * float64(time.Millisecond))
}
