package chain

// Protocol versions. The epoch of a height names the version whose rules apply to that height.
const (
	// ProtocolV1 is the protocol of release 0.1.0.
	ProtocolV1 = 1
	// ProtocolV2 is the protocol of release 0.2.0.
	ProtocolV2 = 2
	// ProtocolV3 changes only rules of the ledger.
	ProtocolV3 = 3
	// ProtocolV4 is the protocol of release 0.3.0.
	ProtocolV4 = 4
	// ProtocolV5 is the protocol of release 0.4.0.
	ProtocolV5 = 5
	// ProtocolV6 changes only rules of the ledger. New chains start on it.
	ProtocolV6 = 6
	// LatestProtocolVersion is the highest version that this release implements.
	LatestProtocolVersion = ProtocolV6
)

// Protocol is the rules in which the versions differ. Code asks for a rule, never for a version number.
type Protocol struct {
	Version uint32
	// IsUpgradeOnly holds for protocols 1 to 4. A validator replays them and votes under them, but pools and proposes only
	// governance and answers to holds. It changes no block's validity.
	IsUpgradeOnly bool

	// The rules of consensus from protocol 2 on.

	// HasRankedProposers gives each round a fixed list of candidates, whom a quorum can skip, in place of a schedule
	// that follows the absences in headers.
	HasRankedProposers bool
	// AuthorizesProposals has a proposal sign its compact block, and prove its proposer's turn and the block's origin.
	AuthorizesProposals bool
	// ChainsPrecommits allows a precommit before the parent is decided, and keeps the locked header in the signing log.
	ChainsPrecommits bool
	// HasEarlyRound lets a height above an undecided one fail round 0 and enter round 1.
	HasEarlyRound bool
	// HasRoundFence lets a restored validator rejoin by the rounds that its peers have passed, and abstain below them.
	HasRoundFence bool
	// HasFaultMessages lets validators exchange their tips, fork evidence and suspicions.
	HasFaultMessages bool

	// The ledger's rules from protocol 2 on.

	// HasPaymentOperations allows holds, returns, groups, approvals and encrypted details.
	HasPaymentOperations bool
	// HasStateProofs puts the trees of names and records, the further ID logs and the quotas into the state hash.
	HasStateProofs bool
	// HasQuotas bounds what one member adds to the chain.
	HasQuotas bool
	// RenewsIDs keeps a cancelled ID forever, and any other while an operation that it answered can execute.
	RenewsIDs bool
	// HasMemberSettings adds key roles, encryption keys, observers and protocol declarations to governance.
	HasMemberSettings bool
	// HasStrictValidation checks a genesis and a peer's port fully, and only the counted signatures of a change.
	HasStrictValidation bool

	// The ledger's rules from protocol 3 on.

	// HasPaymentRecords lists open holds, limits them per payee, and records their ends and the returned amounts.
	HasPaymentRecords bool
	// FreezesHolds rejects the accept of a hold whose payer is no longer a member.
	FreezesHolds bool
	// HasFinalGroups lets a party withdraw from a group, and makes a rejection final for the submitter's legs.
	HasFinalGroups bool
	// HasKeyControls allows daily limits and screening-only keys.
	HasKeyControls bool
	// HasQuotaRelief admits the cancels of a member that is at its quota, and leaves no debt when a limit is lowered.
	HasQuotaRelief bool
	// HasPreconditions allows an operation to carry a Precondition.
	HasPreconditions bool

	// HasPaddedDetails makes clients pad the details that they encrypt. Validators check neither form.
	HasPaddedDetails bool

	// The rules from protocol 4 on.

	// ChecksKeyPerOperation checks a batch's key and its role again after each change in the batch.
	ChecksKeyPerOperation bool
	// SeparatesGroupIDs keeps a group's ID out of the scopes of its other parties, whose cancels name it by its time.
	SeparatesGroupIDs bool
	// BoundsPreconditions refuses a precondition whose height is below a forgotten ID, and checks both aliases.
	BoundsPreconditions bool
	// ReservesOwnChanges keeps a payment key from spending or blocking what its member needs to revoke it.
	ReservesOwnChanges bool
	// RecordsRejectedChanges makes the rejection of a change with all its signatures final.
	RecordsRejectedChanges bool
	// RejectsLateSchedules rejects a vote that names the active version when no activation is pending.
	RejectsLateSchedules bool
	// MigratesCancels makes the cancels of protocol 1 permanent that the ledger remembers at the activation.
	MigratesCancels bool
	// SharesVolumeRate bounds the sum of the default volume refills of all members.
	SharesVolumeRate bool
	// DelaysShortenedRetention keeps IDs by the earlier retention while an operation from before its vote can execute.
	DelaysShortenedRetention bool

	// The rules from protocol 5 on.

	// HasPaymentIdentity allows batch version 2, idempotency keys, checked-through times and generated IDs.
	HasPaymentIdentity bool
	// CapsOnlyEpochChanges lets a member change its payment keys and roles without a cap, and makes every rejection of a
	// fully signed change final.
	CapsOnlyEpochChanges bool
	// NamesRepeatedChanges gives a change that has applied, or may have, another reason than an invalid one.
	NamesRepeatedChanges bool
	// ReservesRemovedNames admits no name that has accounts, and lets a vote appoint an administrator for them.
	ReservesRemovedNames bool
	// HasDiskBudget allows quotas in the genesis file and a bound on their sum, and charges a repeat by its lookups.
	HasDiskBudget bool
	// HasSchemeControls allows participants, and the records under SchemeRecordPrefix.
	HasSchemeControls bool
	// HasMountainRange keeps the MountainRange of the earlier blocks' hashes as a record.
	HasMountainRange bool
	// HasSlowValidators lets a validator declare itself slow. All must know that rule, or they would choose other relays.
	HasSlowValidators bool
	// ChainsIDSegments makes the digest of the sealed ID segments a hash chain, in place of a hash of their list.
	ChainsIDSegments bool

	// The rules from protocol 6 on.

	// RefusesUnprotectedIDs refuses a new payment with a chosen ID in a batch of version 1.
	RefusesUnprotectedIDs bool
	// FoldsIDs gives a payment or a cancel its FoldedID as a further identifier, and refuses an import's payment whose ID
	// is another spelling of a paid one. It also enables the keys of FormatSharedKey.
	FoldsIDs bool
	// RefusesLinkedIdentifiers lets only a linking cancel repeat the outcome of one.
	RefusesLinkedIdentifiers bool
	// CountsMemberOperations keeps the OperationCount of each member as a record.
	CountsMemberOperations bool
	// RecordsFormerBlindingKeys keeps each member's list of FormerBlindingKey as a record.
	RecordsFormerBlindingKeys bool

	// HasOneWithdrawResult denies a withdraw the second result that it may have under protocol 5.
	HasOneWithdrawResult bool
	// RepeatsOldWithdraws repeats the result of a withdraw whose group is older than the ID retention.
	RepeatsOldWithdraws bool
	// FreesExpiredHolds lets a payment spend what expired holds reserve, before a block has released them.
	FreesExpiredHolds bool
	// BindsOpenHolds lets no suspension by the payer itself stop an accept.
	BindsOpenHolds bool
	// SettlesEstateHolds lets a payee accept an administrator's hold, and the administrator release the earlier ones.
	SettlesEstateHolds bool
	// BoundsPayerHolds bounds the open holds of a payer for any number of payees.
	BoundsPayerHolds bool
	// ChargesStoredBytes makes changes cost volume, and admits a cancel or withdraw without volume by its bytes.
	ChargesStoredBytes bool
	// BoundsBlockChanges bounds the changes of a block by the size of the governance state.
	BoundsBlockChanges bool
	// BoundsKeyLimits bounds the limits in all key roles, and keeps each in one record.
	BoundsKeyLimits bool
	// SkipsPreconditionLookups reads no record for a precondition, whose operation is refused in any case.
	SkipsPreconditionLookups bool
	// GuardsMemberIDs requires a vote for an agent code whose member ID another member has, with or without a system.
	GuardsMemberIDs bool
	// KeepsReadmittedSettings keeps the suspensions and settings of a member that one change removes and admits again.
	KeepsReadmittedSettings bool
}

var protocols = func() (table [LatestProtocolVersion + 1]Protocol) {
	for version := range uint32(len(table)) {
		isV2 := version >= ProtocolV2
		isV3 := version >= ProtocolV3
		isV4 := version >= ProtocolV4
		isV5 := version >= ProtocolV5
		isV6 := version >= ProtocolV6
		table[version] = Protocol{
			Version: version, IsUpgradeOnly: !isV5,

			HasRankedProposers: isV2, AuthorizesProposals: isV2, ChainsPrecommits: isV2, HasRoundFence: isV2,
			HasEarlyRound: isV2, HasFaultMessages: isV2,

			HasPaymentOperations: isV2, HasStateProofs: isV2, HasQuotas: isV2, RenewsIDs: isV2,
			HasMemberSettings: isV2, HasStrictValidation: isV2,

			HasPaymentRecords: isV3, FreezesHolds: isV3, HasFinalGroups: isV3, HasKeyControls: isV3,
			HasQuotaRelief: isV3, HasPreconditions: isV3, HasPaddedDetails: isV3,

			ChecksKeyPerOperation:  isV4,
			SeparatesGroupIDs:      isV4,
			BoundsPreconditions:    isV4,
			ReservesOwnChanges:     isV4,
			RecordsRejectedChanges: isV4,
			RejectsLateSchedules:   isV4,
			MigratesCancels:        isV4,
			SharesVolumeRate:       isV4,

			DelaysShortenedRetention: isV4,

			CapsOnlyEpochChanges: isV5, NamesRepeatedChanges: isV5, ReservesRemovedNames: isV5,

			HasPaymentIdentity: isV5,
			HasDiskBudget:      isV5,
			HasSchemeControls:  isV5,
			ChainsIDSegments:   isV5,
			HasMountainRange:   isV5,
			HasSlowValidators:  isV5,

			RefusesUnprotectedIDs:    isV6,
			FoldsIDs:                 isV6,
			RefusesLinkedIdentifiers: isV6,

			CountsMemberOperations:    isV6,
			RecordsFormerBlindingKeys: isV6,
			RepeatsOldWithdraws:       isV6,

			HasOneWithdrawResult: isV6, FreesExpiredHolds: isV6, BindsOpenHolds: isV6, SettlesEstateHolds: isV6,
			BoundsPayerHolds: isV6, ChargesStoredBytes: isV6, BoundsBlockChanges: isV6, BoundsKeyLimits: isV6,
			SkipsPreconditionLookups: isV6, GuardsMemberIDs: isV6, KeepsReadmittedSettings: isV6,
		}
	}
	return table
}()

// GetProtocol returns the rules of version. For a version that this release does not implement, it returns the latest.
func GetProtocol(version uint32) Protocol { return protocols[min(version, LatestProtocolVersion)] }

// GetProtocol returns the rules that apply under p.
func (p Parameters) GetProtocol() Protocol { return GetProtocol(p.ProtocolVersion) }
