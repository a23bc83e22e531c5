package chain

const firstPaymentReason Reason = 32

// The reasons for which the ledger rejects a hold, return or group, or an operation outside its key's role.
const (
	ReasonHoldRequired Reason = firstPaymentReason + iota
	ReasonHoldNotOpen
	ReasonHoldLimit
	ReasonExpired
	ReasonUnknownOriginal
	ReasonReturnExceedsOriginal
	ReasonReturnLimit
	ReasonLegIDUsed
	ReasonLegTooOld
	ReasonKeyLimitExceeded
	ReasonApprovalRequired
	ReasonInvalidApproval
	// Protocol 3 adds the following.
	ReasonHoldAccepted
	ReasonHoldRejected
	ReasonWithdrawn
	// The next five come with OutcomeRefused, unlike the others, so they consume no ID.
	ReasonDailyLimitExceeded
	ReasonPreconditionFailed
	// ReasonHistoryNotChecked means that the ledger's memory starts after the operation's CheckedThroughMs.
	ReasonHistoryNotChecked
	// ReasonIDTimeMismatch means that a generated ID contains another time than its operation's CreatedAtMs.
	ReasonIDTimeMismatch
	// ReasonObsoleteForm means that protocol 5 has replaced the operation's form.
	ReasonObsoleteForm
	// ReasonChangeApplied rejects, from protocol 5 on, the repeat of a governance change that has applied.
	ReasonChangeApplied
	// ReasonStaleAlias refuses an operation or a leg whose IDAlias is blinded under another key than its payer's.
	ReasonStaleAlias
	// ReasonAliasRequired refuses a payment or a cancel without its IDAlias, once its payer has imported payments.
	ReasonAliasRequired
	// The next three are rejections. The first two name the side that a Suspension stops.
	ReasonPayerSuspended
	ReasonPayeeSuspended
	// ReasonAccountNotPermitted means that a key has signed for an account outside its KeyRole.Accounts.
	ReasonAccountNotPermitted
)

var paymentReasonNames = []string{
	"hold_required", "hold_not_open", "hold_limit", "expired", "unknown_original", "return_exceeds_original",
	"return_limit", "leg_id_used", "leg_too_old", "key_limit_exceeded", "approval_required", "invalid_approval",
	"hold_accepted", "hold_rejected", "withdrawn", "daily_limit_exceeded", "precondition_failed",
	"history_not_checked", "id_time_mismatch", "obsolete_form", "change_applied", "stale_alias", "alias_required",
	"payer_suspended", "payee_suspended", "account_not_permitted",
}
