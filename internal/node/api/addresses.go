package api

import (
	"context"
	"slices"
	"time"

	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/sdk/apiaddress"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

// unknownRoundTrip sorts a site without a measurement last.
const unknownRoundTrip = time.Second

// ListApiAddresses implements the RPC. It answers while the validator is not ready too, when clients need it most.
func (s *Server) ListApiAddresses(
	_ context.Context, request *apiv1.ListApiAddressesRequest,
) (*apiv1.ListApiAddressesResponse, error) {
	response, status := new(apiv1.ListApiAddressesResponse), s.backend.GetStatus()
	epoch := status.Epoch
	if epoch == nil || s.backend.ListAPIAddresses == nil {
		return response, nil
	}
	origin := slices.Index(epoch.Sites, request.GetSite())
	if self, isMember := epoch.FindValidator(status.Name); origin < 0 && isMember {
		origin = epoch.GetSiteIndex(self)
	}
	for index, validator := range epoch.Validators {
		for _, record := range s.backend.ListAPIAddresses(validator.Name) {
			if url := apiaddress.ResolveURL(record, epoch); url != "" && record.Firm == validator.Name {
				roundTrip := findRoundTrip(status.SiteRoundTrips, origin, epoch.GetSiteIndex(index))
				response.Addresses = append(response.Addresses, &apiv1.ApiAddress{
					Record: codec.Encode(
						record,
					), Firm: record.Firm, Url: url, RoundTripUs: uint32(roundTrip.Microseconds()),
				})
				break
			}
		}
	}
	return response, nil
}

func findRoundTrip(roundTrips [][]time.Duration, origin, destination int) time.Duration {
	switch {
	case origin == destination:
		return 0
	case origin < 0 || origin >= len(roundTrips) || destination >= len(roundTrips[origin]):
		return unknownRoundTrip
	case roundTrips[origin][destination] == 0:
		return unknownRoundTrip
	}
	return min(roundTrips[origin][destination], unknownRoundTrip)
}
