package ledger

import "github.com/wickerline/wickerline/internal/ledger/quota"

// Limits on all accounts, closed ones included. The slots above SharedAccountLimit are reserved for the
// members in equal shares, so that even many owners at their quotas cannot lock another out.
const (
	SharedAccountLimit = 16_000_000
	maxAccounts        = slotMask - 1
)

func (r *blockRun) isAtAccountLimit(owner string) bool {
	count, ownerCount := r.state.accountCount, r.accounts.countFirmAccounts(owner)
	reservedCount := reservedAccountsV1
	if r.protocol.HasQuotas {
		if int64(ownerCount) >= r.rules.GetQuotas(owner)[quota.Accounts] {
			return true
		}
		reservedCount = (maxAccounts - SharedAccountLimit) / r.rules.CountMembers()
	}
	return count >= maxAccounts || count >= r.ledger.options.SharedAccountLimit && ownerCount >= reservedCount
}
