package audit

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/big"
	"net/http"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/client"
)

const (
	httpTimeout = 6 * time.Second
	// httpIdleTimeout bounds the open files. Each signer would otherwise keep connections to every validator.
	httpIdleTimeout = 20 * time.Second
)

// httpClient is one signer's client of the HTTP/JSON API, as docs/reference/api.md describes it. It verifies and
// records every answer.
type httpClient struct {
	*audit
	key       ed25519.PrivateKey
	transport *http.Client
}

type request map[string]any

type statusError struct {
	Code int
	Body string
}

func (e *statusError) Error() string { return fmt.Sprintf("HTTP %d: %s", e.Code, e.Body) }

type tip struct {
	Height uint64 `json:",string"`
	Commit []byte
}

type nodeStatus struct {
	Ready, Signing bool
	SigningDetail  string `json:"signing_detail"`
	Height         uint64 `json:",string"`
	BaseHeight     uint64 `json:"base_height,string"`
	BlockHash      string `json:"block_hash"`
}

func newHTTPClient(a *audit, config client.Config) *httpClient {
	seed := config.Key.GetSeed()
	key := ed25519.NewKeyFromSeed(seed[:])
	template := &x509.Certificate{SerialNumber: big.NewInt(1), Subject: pkix.Name{CommonName: config.Signer},
		NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(24 * time.Hour)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	require.NoError(a.t, err)
	transport := &http.Transport{DialContext: config.DialContext, MaxIdleConnsPerHost: 8, TLSClientConfig: &tls.Config{
		Certificates:       []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: key}},
		InsecureSkipVerify: true, // There is no authority; VerifyConnection pins the consensus keys.
		VerifyConnection: func(state tls.ConnectionState) error {
			for _, key := range a.listServerKeys() {
				if key.Equal(state.PeerCertificates[0].PublicKey) {
					return nil
				}
			}
			return errors.New("server certificate holds no consensus key")
		},
	}}
	transport.IdleConnTimeout = httpIdleTimeout
	a.t.Cleanup(transport.CloseIdleConnections)
	return &httpClient{a, key, &http.Client{Transport: transport, Timeout: httpTimeout}}
}

func (c *httpClient) callMethod(ctx context.Context, validator int, method string, body request, answer any) error {
	encoded, err := json.Marshal(body)
	if err != nil {
		return err
	}
	scheme := "http"
	if c.network.IsEmulated {
		scheme = "https"
	}
	url := fmt.Sprintf("%s://%s/wickerline.v1.SettlementService/%s",
		scheme, c.getNode(validator).APIAddress, method)
	httpRequest, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(encoded))
	if err != nil {
		return err
	}
	httpRequest.Header.Set("Content-Type", "application/json")
	response, err := c.transport.Do(httpRequest)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if encoded, err = io.ReadAll(response.Body); err != nil {
		return err
	}
	if response.StatusCode != http.StatusOK {
		return &statusError{response.StatusCode, string(encoded)}
	}
	return c.recordInvalid(validator, json.Unmarshal(encoded, answer))
}

func describeRoute(validator int) string { return fmt.Sprintf("HTTP to validator %d", validator) }

// recordInvalid records err, if it is not nil, as an invalid answer, and returns it.
func (c *httpClient) recordInvalid(validator int, err error) error {
	if err != nil {
		addEntry(&c.recorder, &c.record.InvalidProofs, fmt.Sprintf("%s: %v", describeRoute(validator), err))
	}
	return err
}

func (c *httpClient) verifyCommit(validator int, encoded []byte, expectedHeight uint64) (header, error) {
	h, err := c.verifier.verifyCommit(encoded)
	if err == nil && h.Height != expectedHeight {
		err = fmt.Errorf("commit has height %d, expected %d", h.Height, expectedHeight)
	}
	if err == nil {
		c.addSighting(describeRoute(validator), h.Height, h.Hash)
	}
	return h, c.recordInvalid(validator, err)
}

// submitBatch signs operations with key, which may differ from the client's TLS credential.
func (c *httpClient) submitBatch(ctx context.Context, validator int, key ed25519.PrivateKey, operations ...operation) {
	if selectBatchVersion(operations) == 1 && !c.submitInVersion(ctx, validator, key, 1, operations) {
		return
	}
	var completed []operation
	for _, o := range operations {
		completed = append(completed, addCheckedThrough(o))
	}
	c.submitInVersion(ctx, validator, key, 2, completed)
}

// submitInVersion reports whether the validator or the ledger has refused a chosen ID for the batch's version.
func (c *httpClient) submitInVersion(
	ctx context.Context, validator int, key ed25519.PrivateKey, version uint8, operations []operation,
) (isObsolete bool) {
	var answer struct {
		State   string
		Commits [][]byte
		Result  struct{ Ranges []resultRange }
	}
	knownHeight := c.getKnownHeight()
	batch := signBatch(version, c.record.ChainID, key, time.Now().Add(30*time.Second).UnixMilli(), operations)
	body := request{"batch": batch, "wait_ms": 3000}
	if !key.Equal(c.key) || version == 2 {
		// A validator that does not yet know the key or the protocol must refuse it as BEHIND, and not permanently.
		body["min_height"] = max(c.clerkKeysHeight.Load(), c.dailyLimitsHeight.Load(), c.schemeHeight.Load())
	}
	err := c.callMethod(ctx, validator, "Submit", body, &answer)
	var receipts []receipt
	if err == nil && answer.State == "STATE_COMMITTED" {
		receipts, err = c.verifier.verifyRanges(operations, answer.Commits, answer.Result.Ranges)
		err = c.recordInvalid(validator, err)
	}
	for index, o := range operations {
		s := submission{Via: describeRoute(validator), Operation: o, KnownHeight: knownHeight}
		if receipts != nil {
			s.Receipt = &receipts[index]
			isObsolete = isObsolete || s.Receipt.Result.Reason == reasonObsoleteForm
		}
		if refusal, ok := errors.AsType[*statusError](err); ok && refusal.Code < http.StatusTooManyRequests {
			s.Failure = refusal.Error()
			// Under protocol 5 a validator refuses what the ledger refuses later.
			if version == 1 && *previousBinaryPath != "" && strings.Contains(s.Failure, "in a batch of version 1") {
				s.Failure, isObsolete = "", true
			}
		}
		c.addSubmission(s)
	}
	return isObsolete
}

// lookUpOperation returns the height of the answer, which is 0 for "pruned".
func (c *httpClient) lookUpOperation(
	ctx context.Context, validator int, o operation, minHeight uint64,
) (uint64, error) {
	var answer struct {
		State   string
		Receipt []byte
		Tip     tip
	}
	body := request{"signer": o.Signer, "id": o.ID, "created_at_ms": o.CreatedAtMs, "min_height": minHeight}
	if err := c.callMethod(ctx, validator, "GetOperationStatus", body, &answer); err != nil ||
		answer.State == "STATE_PRUNED" {
		return 0, err
	}
	l := lookup{Via: describeRoute(validator), Key: o.getKey(), TipHeight: answer.Tip.Height}
	if answer.State == "STATE_COMMITTED" {
		verified, err := c.verifier.verifyReceipt(answer.Receipt)
		if err != nil {
			return 0, c.recordInvalid(validator, err)
		}
		l.Receipt = &verified
		c.update(func(r *record) { r.SampleReceipt = answer.Receipt })
	}
	addEntry(&c.recorder, &c.record.Lookups, l)
	return l.TipHeight, nil
}

func (c *httpClient) readBalances(ctx context.Context, validator int, minHeight uint64) (uint64, error) {
	var answer struct {
		Accounts []struct {
			Name          string
			Balance, Held int64 `json:",string"`
			RequiresHolds bool  `json:"requires_holds"`
		}
		Tip tip
	}
	if err := c.callMethod(ctx, validator, "ListAccounts", request{"limit": maxAccountPage, "min_height": minHeight},
		&answer); err != nil {
		return 0, err
	}
	if answer.Tip.Height > minHeight {
		if _, err := c.verifyCommit(validator, answer.Tip.Commit, answer.Tip.Height); err != nil {
			return 0, err
		}
	}
	read := balanceRead{Via: describeRoute(validator), Height: answer.Tip.Height, Accounts: map[string]account{}}
	for _, listed := range answer.Accounts {
		read.Accounts[listed.Name] = account{listed.Balance, listed.Held, listed.RequiresHolds}
	}
	addEntry(&c.recorder, &c.record.BalanceReads, read)
	return read.Height, nil
}

// readStateRoots verifies the roots that begin a state proof against the certified header, and returns its height.
func (c *httpClient) readStateRoots(ctx context.Context, validator int, minHeight uint64) (uint64, error) {
	var answer struct {
		Tip   tip
		Proof []byte
	}
	body := request{"name": "firm-000/EUR", "min_height": minHeight, "with_proof": true}
	if err := c.callMethod(ctx, validator, "GetAccount", body, &answer); err != nil || len(answer.Proof) == 0 {
		return answer.Tip.Height, err
	}
	h, err := c.verifyCommit(validator, answer.Tip.Commit, answer.Tip.Height)
	if err != nil {
		return 0, err
	}
	d := decoder{data: answer.Proof}
	roots := d.readBytes(4 * sha256.Size)
	d.require(sha256.Sum256(encodeTagV2("state").addBytes(roots)) == h.StateHash, "wrong roots at height %d", h.Height)
	addEntry(&c.recorder, &c.record.StateReads, stateRead{
		describeRoute(validator), h.Height, hash(roots[sha256.Size:]),
	})
	return h.Height, c.recordInvalid(validator, d.err)
}

func (c *httpClient) fetchBlock(ctx context.Context, validator int, height uint64) (block, error) {
	var answer struct {
		Block struct{ Commit, Block, Results []byte }
	}
	if err := c.callMethod(ctx, validator, "GetBlock", request{"height": height}, &answer); err != nil {
		return block{}, err
	}
	certified, err := c.verifyCommit(validator, answer.Block.Commit, height)
	if err != nil {
		return block{}, err
	}
	b, err := decodeBlock(certified, answer.Block.Block, answer.Block.Results)
	return b, c.recordInvalid(validator, err)
}

func (c *httpClient) getNodeStatus(ctx context.Context, validator int) (status nodeStatus, err error) {
	if err = c.callMethod(ctx, validator, "GetNodeStatus", request{}, &status); err != nil || status.Height == 0 {
		return status, err
	}
	var blockHash hash
	decoded, err := hex.DecodeString(status.BlockHash)
	copy(blockHash[:], decoded)
	c.addSighting(fmt.Sprintf("status of validator %d", validator), status.Height, blockHash)
	return status, c.recordInvalid(validator, err)
}

func (c *httpClient) readEvidence(ctx context.Context, validator int, minHeight uint64) error {
	var answer struct{ Records []struct{ Firm string } }
	err := c.callMethod(ctx, validator, "ListEvidence", request{"min_height": minHeight}, &answer)
	for _, evidence := range answer.Records {
		addEntry(&c.recorder, &c.record.EvidenceFirms, evidence.Firm)
	}
	return err
}
