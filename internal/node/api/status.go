package api

import (
	"context"
	"reflect"
	"regexp"
	"strings"

	"github.com/wickerline/wickerline/internal/validator/replica"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

// GetNodeStatus implements the RPC.
func (s *Server) GetNodeStatus(context.Context, *apiv1.GetNodeStatusRequest) (*apiv1.GetNodeStatusResponse, error) {
	status := s.backend.GetStatus()
	baseHeight, _ := s.backend.Store.GetRange()
	response := &apiv1.GetNodeStatusResponse{
		Name: status.Name, ChainId: s.backend.ChainID.String(), Ready: status.Ready,
		Signing: status.Signing, SigningDetail: status.SigningDetail,
		Height: status.Height, BlockHash: status.BlockHash.String(), BlockTimeMs: status.BlockTimeMs,
		NetworkHeight: status.NetworkHeight, BaseHeight: baseHeight,
		Round: status.Round, Step: status.Step.String(), HasProposal: status.HasProposal,
		MempoolBatches: uint64(
			status.MempoolBatches,
		), MempoolBytes: uint64(status.MempoolBytes), Counters: map[string]uint64{},
	}
	addCounters(response.Counters, "", status.Counters)
	if s.backend.GetTransportCounters != nil {
		addCounters(response.Counters, "transport_", s.backend.GetTransportCounters())
	}
	if status.Epoch != nil {
		addMembers(response, &status)
	}
	return response, nil
}

func addMembers(response *apiv1.GetNodeStatusResponse, status *replica.Status) {
	response.Epoch = status.Epoch.Number
	for index, validator := range status.Epoch.Validators {
		peer := &apiv1.PeerStatus{
			Name: validator.Name, Site: validator.Site,
			Absent: status.Absent.Has(
				index,
			), Prevoted: status.Prevoters.Has(index), Precommitted: status.Precommitters.Has(index),
		}
		if index < len(status.Peers) {
			known := status.Peers[index]
			peer.Connected, peer.Height = known.Connected, known.Height
			peer.ClockOffsetUs = known.ClockOffset.Microseconds()
		}
		if index == status.Proposer {
			response.Proposer = validator.Name
		}
		response.Peers = append(response.Peers, peer)
	}
	for index, name := range status.Epoch.Sites {
		site := &apiv1.SiteStatus{Name: name}
		if index < len(status.SiteRoundTrips) {
			for _, roundTrip := range status.SiteRoundTrips[index] {
				site.RoundTripsUs = append(site.RoundTripsUs, roundTrip.Microseconds())
			}
		}
		response.Sites = append(response.Sites, site)
	}
}

var wordBoundary = regexp.MustCompile(`([a-z0-9])([A-Z])`)

// addCounters copies the uint64 fields of a struct under their names in snake case.
func addCounters(destination map[string]uint64, prefix string, counters any) {
	for field, value := range reflect.ValueOf(counters).Fields() {
		if value.Kind() == reflect.Uint64 {
			destination[prefix+strings.ToLower(wordBoundary.ReplaceAllString(field.Name, "${1}_${2}"))] = value.Uint()
		}
	}
}
