package client

import (
	"context"
	"fmt"
	"strings"

	"github.com/wickerline/wickerline/chain"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

// SchemeReader reads the scheme's controls, proven against a current commit. Before protocol 5 its methods return
// ErrProtocolTooOld.
type SchemeReader struct{ Client *Client }

// fetchRecords returns the values of the records of kind whose names start with namePrefix, by name.
func (r SchemeReader) fetchRecords(ctx context.Context, kind, namePrefix string) (map[string]string, error) {
	c := r.Client
	if err := requireProtocol(ctx, c, func(protocol chain.Protocol) bool { return protocol.HasSchemeControls }); err != nil {
		return nil, fmt.Errorf("read the records %s%s: %w", chain.SchemeRecordPrefix, kind, err)
	}
	return readCurrent(ctx, c, func(ctx context.Context, e *endpoint) (map[string]string, error) {
		request := &apiv1.ListSchemeRecordsRequest{Prefix: kind + namePrefix, MinHeight: c.GetVerifiedHeight()}
		response, err := e.getService().ListSchemeRecords(ctx, request)
		if err != nil {
			return nil, err
		}
		header, err := c.answers.acceptCertifiedTip(ctx, e, response.GetTip(), request.MinHeight)
		if err != nil {
			return nil, err
		}
		records, err := chain.VerifySchemeRecords(header, request.Prefix, response.GetProof())
		values := make(map[string]string, len(records))
		for _, record := range records {
			values[strings.TrimPrefix(record.Key, kind)] = record.Value
		}
		return values, err
	})
}

// ListSponsors returns the sponsor of every participant, by the participant's name.
func (r SchemeReader) ListSponsors(ctx context.Context) (map[string]string, error) {
	return r.fetchRecords(ctx, chain.SponsorRecords, "")
}

// GetSponsor returns the firm whose validator keeps the history of member, or "" if member is no participant.
func (r SchemeReader) GetSponsor(ctx context.Context, member string) (string, error) {
	values, err := r.fetchRecords(ctx, chain.SponsorRecords, member)
	return values[member], err
}

// GetAdmissionHeight returns the height before which member has no history, or 0 if that is not recorded.
func (r SchemeReader) GetAdmissionHeight(ctx context.Context, member string) (uint64, error) {
	values, err := r.fetchRecords(ctx, chain.AdmissionRecords, member)
	return uint64(chain.DecodeRecordInteger(values[member])), err
}
