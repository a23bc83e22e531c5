package ledger

import (
	"strings"

	"github.com/wickerline/wickerline/chain"
)

// AccountCollector finds one firm's open accounts and holds in the parts of a manifest, without a ledger.
type AccountCollector struct {
	Firm     string
	Accounts []Account
	// OutgoingHolds and IncomingHolds omit the holds from before protocol 3, whose records name no payee and no ID.
	OutgoingHolds, IncomingHolds []chain.Hold
	// UnlistedExpiryMs is the latest expiry of such a hold of any payer, or 0.
	UnlistedExpiryMs int64
	OperationCount   chain.OperationCount

	// pending holds the accounts whose names have been read and whose balances have not, by slot.
	pending                 []slotAccount
	nameCount, balanceCount int
}

type slotAccount struct {
	slot    int
	account Account
}

// AddPart verifies and reads the next part in the order of Manifest.ListParts.
func (c *AccountCollector) AddPart(part Part, data []byte) error {
	if err := part.Verify(data); err != nil {
		return err
	}
	switch part.kind {
	case partNames:
		for record := range splitNameRecords(data) {
			if string(getRecordFirm(record)) == c.Firm {
				account := Account{Name: string(getRecordName(record)), Currency: string(getRecordCurrency(record))}
				c.pending = append(c.pending, slotAccount{c.nameCount, account})
			}
			c.nameCount++
		}
	case partBalances:
		firstSlot := c.balanceCount
		c.balanceCount += len(data) / balanceBytes
		for ; len(c.pending) > 0 && c.pending[0].slot < c.balanceCount; c.pending = c.pending[1:] {
			account := c.pending[0].account
			if account.Balance = decodeBalance(data[(c.pending[0].slot-firstSlot)*balanceBytes:]); account.Balance !=
				closedBalance {
				c.Accounts = append(c.Accounts, account)
			}
		}
	case partRecords:
		return c.addRecords(data)
	}
	return nil
}

func (c *AccountCollector) addRecords(data []byte) error {
	records, err := chain.AppendStateEntries(nil, data)
	outgoingPrefix := chain.HoldList{Firm: c.Firm}.GetPrefix()
	incomingPrefix := chain.HoldList{Firm: c.Firm, IsIncoming: true}.GetPrefix()
	countKey := chain.GetOperationCountKey(c.Firm)
	for _, record := range records {
		switch suffix, isOpenHold := strings.CutPrefix(record.Key, chain.OpenHoldPrefix); {
		case record.Key == countKey:
			c.OperationCount = chain.DecodeOperationCount(record.Value)
		case strings.HasPrefix(record.Key, outgoingPrefix):
			c.OutgoingHolds = append(c.OutgoingHolds, chain.DecodeHold(strings.Clone(record.Value)))
		case strings.HasPrefix(record.Key, incomingPrefix):
			c.IncomingHolds = append(c.IncomingHolds, chain.DecodeHold(strings.Clone(record.Value)))
		case isOpenHold && decodeOpenHold(record.Value).id == "":
			c.UnlistedExpiryMs = max(c.UnlistedExpiryMs, chain.DecodeRecordInteger(suffix))
		}
	}
	return err
}
