package ledger

// AccountCollector finds one firm's open accounts in the parts of a manifest, without a ledger.
type AccountCollector struct {
	Firm     string
	Accounts []Account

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
	}
	return nil
}
