package chain

// IdentifierRules says which references of a firm's payments are unique. The zero value means that all are.
type IdentifierRules uint8

const (
	// TxIDIsUniquePerDate means that a TxId is unique within one settlement date.
	TxIDIsUniquePerDate IdentifierRules = 1 << iota
	// TxIDMayRepeat means that only the UETR is unique.
	TxIDMayRepeat
)
