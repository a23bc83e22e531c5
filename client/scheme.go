package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/big"
	"slices"
	"strings"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

// SchemeReader reads the scheme's controls, proven against a current commit. Before protocol 5 its methods return
// ErrProtocolTooOld.
type SchemeReader struct{ Client *Client }

// fetchRecords returns the values of the records of kind whose names start with namePrefix, by name.
func (r SchemeReader) fetchRecords(ctx context.Context, kind, namePrefix string) (map[string]string, error) {
	proven, err := r.fetchProvenRecords(ctx, kind, namePrefix)
	return proven.values, err
}

// provenRecords is the result of fetchRecords, and the height of the commit that proves it.
type provenRecords struct {
	values map[string]string
	height uint64
}

func (r SchemeReader) fetchProvenRecords(ctx context.Context, kind, namePrefix string) (provenRecords, error) {
	c := r.Client
	hasSchemeControls := func(protocol chain.Protocol) bool { return protocol.HasSchemeControls }
	if err := requireProtocol(ctx, c, hasSchemeControls); err != nil {
		return provenRecords{}, fmt.Errorf("read the records %s%s: %w", chain.SchemeRecordPrefix, kind, err)
	}
	return readCurrent(ctx, c, func(ctx context.Context, e *endpoint) (provenRecords, error) {
		request := &apiv1.ListSchemeRecordsRequest{Prefix: kind + namePrefix, MinHeight: c.GetVerifiedHeight()}
		response, err := e.getService().ListSchemeRecords(ctx, request)
		if err != nil {
			return provenRecords{}, err
		}
		header, err := c.responses.acceptCertifiedTip(ctx, e, response.GetTip(), request.MinHeight)
		if err != nil {
			return provenRecords{}, err
		}
		records, err := chain.VerifySchemeRecords(header, request.Prefix, response.GetProof())
		values := make(map[string]string, len(records))
		for _, record := range records {
			values[strings.TrimPrefix(record.Key, kind)] = record.Value
		}
		return provenRecords{values, header.Height}, err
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

// GetOperationCount returns the number of member's operations under protocol 6, and the height through which it counts.
func (r SchemeReader) GetOperationCount(ctx context.Context, member string) (chain.OperationCount, uint64, error) {
	proven, err := r.fetchProvenRecords(ctx, chain.OperationCountRecords, member+"/")
	return chain.DecodeOperationCount(proven.values[member+"/"]), proven.height, err
}

// ListFormerBlindingKeys returns the blinding keys of member that were replaced under protocol 6, the oldest first.
func (r SchemeReader) ListFormerBlindingKeys(ctx context.Context, member string) ([]chain.FormerBlindingKey, error) {
	values, err := r.fetchRecords(ctx, chain.FormerBlindingKeyRecords, member+"/")
	return chain.DecodeFormerBlindingKeys(values[member+"/"]), err
}

// The scheme's records.
type (
	Suspension     = chain.Suspension
	SchemeOperator = chain.SchemeOperator
	Agent          = chain.Agent
)

// listDecoded returns the values of the records of kind, in order of their names.
func listDecoded[T any](ctx context.Context, r SchemeReader, kind string, read func(*codec.Reader) T) ([]T, error) {
	values, err := r.fetchRecords(ctx, kind, "")
	decoded := make([]T, len(values))
	for index, name := range slices.Sorted(maps.Keys(values)) {
		if err == nil {
			decoded[index], err = codec.Decode([]byte(values[name]), read)
		}
	}
	return decoded, err
}

// GetOperator returns the zero SchemeOperator if none is appointed.
func (r SchemeReader) GetOperator(ctx context.Context) (SchemeOperator, error) {
	operators, err := listDecoded(ctx, r, chain.OperatorRecord, chain.ReadSchemeOperator)
	return append(operators, SchemeOperator{})[0], err
}

// ListSuspensions returns the suspensions in force, in order of member.
func (r SchemeReader) ListSuspensions(ctx context.Context) ([]Suspension, error) {
	return listDecoded(ctx, r, chain.SuspensionRecords, chain.ReadSuspension)
}

// ListAgents returns the directory of agents, in order of code.
func (r SchemeReader) ListAgents(ctx context.Context) ([]Agent, error) {
	return listDecoded(ctx, r, chain.AgentRecords, chain.ReadAgent)
}

// ListKeyAccounts returns the accounts of each payment key of member that is limited to some.
func (r SchemeReader) ListKeyAccounts(ctx context.Context, member string) (map[PublicKey][]string, error) {
	values, err := r.fetchRecords(ctx, chain.KeyAccountRecords+member+"/", "")
	accountsByKey := make(map[PublicKey][]string, len(values))
	for text, value := range values {
		var key PublicKey
		keyErr := key.UnmarshalText([]byte(text))
		accounts, listErr := codec.Decode([]byte(value), func(r *codec.Reader) []string {
			return codec.ReadList(r, 1, (*codec.Reader).ReadString8)
		})
		accountsByKey[key], err = accounts, errors.Join(err, keyErr, listErr)
	}
	return accountsByKey, err
}

// Issuance is the minor units of one currency that an issuer has issued and redeemed under protocol 5.
type Issuance struct{ Issued, Redeemed *big.Int }

// GetSupply returns the sum of all balances in currency, in minor units.
func (r SchemeReader) GetSupply(ctx context.Context, currency string) (*big.Int, error) {
	values, err := r.fetchRecords(ctx, chain.SupplyRecords, currency)
	return chain.DecodeSum(values[currency], 0), err
}

// ListIssuances returns the sums of each issuer that has issued or redeemed currency.
func (r SchemeReader) ListIssuances(ctx context.Context, currency string) (map[string]Issuance, error) {
	values, err := r.fetchRecords(ctx, chain.IssuanceRecords+currency+"/", "")
	issuances := make(map[string]Issuance, len(values))
	for issuer, value := range values {
		issuances[issuer] = Issuance{chain.DecodeSum(value, 0), chain.DecodeSum(value, 1)}
	}
	return issuances, err
}
