// Package faultyvalidator is the set of faulty-validator cases that every client must pass. Each case has its own
// chain, an honest validator, and a faulty one that forwards to the honest one except for one kind of answer.
//
// A client's test first looks up SettledID, which is answered honestly and makes the client current, and then makes
// the case's call. With only the faulty endpoint, the call must fail or stay pending. With the faulty endpoint first
// and the honest one second, it must give the true answer. The program in serve/ runs the cases for other languages.
package faultyvalidator

import (
	"encoding/hex"
	"encoding/json"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/node/api"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

// SettledID is the ID of a transfer in the latest epoch of each case.
const SettledID = "settled-earlier"

// The calls, and their true answers.
const (
	// CallSubmit submits Operation, which settles.
	CallSubmit = "submit"
	// CallLookup looks up the ID of Operation, which has settled.
	CallLookup = "lookup"
	// CallAccount reads Account, which holds ExpectedBalance.
	CallAccount = "account"
	// CallCurrencies lists the currencies, among which CHF has two decimals. It was added after SettledID.
	CallCurrencies = "currencies"
)

const (
	blockInterval = 50 * time.Millisecond
	// historyAge is the age of a case's first blocks, beyond which no client may take them for current.
	historyAge = time.Minute
)

// Transfer is the JSON form of a case's operation.
type Transfer struct {
	ID          string `json:"id"`
	CreatedAtMs int64  `json:"created_at_ms"`
	Debit       string `json:"debit"`
	Credit      string `json:"credit"`
	Amount      int64  `json:"amount"`
	Currency    string `json:"currency"`
	Memo        string `json:"memo,omitempty"`
}

// Case is a running case. Both endpoints are plaintext, for HTTP/1.1 and HTTP/2.
type Case struct {
	Name            string   `json:"name"`
	Call            string   `json:"call"`
	Genesis         string   `json:"genesis"`
	Signer          string   `json:"signer"`
	KeySeed         string   `json:"key_seed"`
	FaultyEndpoint  string   `json:"faulty_endpoint"`
	HonestEndpoint  string   `json:"honest_endpoint"`
	Operation       Transfer `json:"operation"`
	Account         string   `json:"account"`
	ExpectedBalance int64    `json:"expected_balance"`

	t       apitest.TB
	network *apitest.Network
	honest  apiv1.SettlementServiceClient
	// oldBlock is the last block that the genesis epoch certifies. oldAccount was read at that height.
	oldBlock   *chain.CommittedBlock
	oldAccount *apiv1.GetAccountResponse
	// settledBlock holds SettledID. settledAccount was read at that height.
	settledBlock   *chain.CommittedBlock
	settledAccount *apiv1.GetAccountResponse
}

// ListNames returns the name of each case.
func ListNames() []string { return slices.Sorted(maps.Keys(faults)) }

// Start runs the case with name until the cleanup of t.
func Start(t apitest.TB, name string) *Case {
	network := apitest.Start(t, apitest.Options{Age: historyAge})
	signer, transfer := ledgertest.GetFirmName(0), apitest.NewTransfer(0, 7)
	genesis, err := json.Marshal(network.Genesis)
	require.NoError(t, err)
	seed := ledgertest.GetPaymentKey(signer).GetSeed()
	c := &Case{
		Name: name, Call: faults[name].call, Genesis: string(genesis),
		Signer: signer, KeySeed: hex.EncodeToString(seed[:]),
		Operation: Transfer{
			ID: transfer.ID, CreatedAtMs: transfer.CreatedAtMs,
			Debit: transfer.Debit, Credit: transfer.Credit, Amount: transfer.Amount, Currency: "EUR",
		},
		Account: transfer.Debit, ExpectedBalance: ledgertest.OpeningBalance - 1,
		HonestEndpoint: network.Validators[0].GetAddress(), t: t, network: network,
	}
	transport := &http.Transport{DialContext: apitest.DialContext}
	t.Cleanup(transport.CloseIdleConnections)
	c.honest = apiv1.NewSettlementServiceClient(&http.Client{Transport: transport}, "http://"+c.HonestEndpoint)
	c.buildHistory()
	faulty := newFaultyServer(c.honest)
	faults[name].install(c, faulty)
	network.CommitContinuously(blockInterval)

	_, handler := apiv1.NewSettlementServiceHandler(faulty, api.ListHandlerOptions()...)
	server := apitest.NewUnstartedServer(t, handler)
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetHTTP1(true)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	c.FaultyEndpoint = server.Listener.Addr().String()
	return c
}

// buildHistory ends the genesis epoch a while ago, and then settles SettledID.
func (c *Case) buildHistory() {
	c.commitChange(governance.Action{Kind: governance.SetStake, Name: ledgertest.GetFirmName(3), Stake: 1000})
	for range c.network.Genesis.PipelineDepth - 1 {
		c.oldBlock = c.network.CommitBlock()
	}
	c.oldAccount = c.fetchAccount(c.Account)
	c.network.ClockOffsetMs.Store(-historyAge.Milliseconds() / 2)
	settled := apitest.NewTransfer(0, 1)
	settled.ID, settled.CreatedAtMs = SettledID, c.oldBlock.Header.TimeMs
	c.settledBlock = c.network.CommitBlock(c.network.SignBatch(0, settled))
	c.settledAccount = c.fetchAccount(c.Account)
	c.network.ClockOffsetMs.Store(0)
	switch c.Call {
	case CallLookup:
		c.network.CommitBlock(c.network.SignBatch(0, c.GetOperation()))
	case CallCurrencies:
		c.commitChange(governance.Action{Kind: governance.AddCurrency, Name: "CHF", Value: 2})
	}
	c.network.CommitBlock()
}

func (c *Case) commitChange(action governance.Action) {
	timeMs := time.Now().UnixMilli() + c.network.ClockOffsetMs.Load()
	operation, err := ledgertest.BuildGovernance(c.network.ChainID, action.Name, timeMs, 4, nil, action)
	require.NoError(c.t, err)
	require.Equal(
		c.t,
		chain.OutcomeSettled,
		c.network.CommitBlock(c.network.SignBatch(0, operation)).Results[0].Outcome,
	)
}

// GetOperation returns Operation as the Go SDK takes it.
func (c *Case) GetOperation() chain.Operation {
	o := c.Operation
	return chain.Operation{
		Kind: chain.KindTransfer, ID: o.ID, CreatedAtMs: o.CreatedAtMs,
		Debit: o.Debit, Credit: o.Credit, Amount: o.Amount, Currency: o.Currency, Memo: o.Memo,
	}
}

// GetClientConfig returns the configuration of a Go client that knows only the genesis file and endpoints.
func (c *Case) GetClientConfig(endpoints ...string) client.Config {
	config := c.network.GetClientConfig(0)
	config.Endpoints, config.DialContext, config.MaxBlockAge = endpoints, apitest.DialContext, 0
	return config
}
