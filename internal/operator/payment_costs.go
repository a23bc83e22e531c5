package operator

// PaymentCost is what one ordinary payment of a kind takes from the quotas and the validators.
type PaymentCost struct {
	Kind string
	// BatchedVolume, Load and BlockBytes apply to a payment that shares its batch with dozens, and SingleVolume to one
	// that is signed alone.
	BatchedVolume, SingleVolume, Load, BlockBytes int64
	// LookupCount counts toward signer_block_operations, and IDCount is the number of remembered IDs.
	LookupCount, IDCount int64
}

// ListPaymentCosts returns the table of docs/operators/sizing.md. TestStatedPaymentCostsAreThoseOfThePrograms measures
// its values.
func ListPaymentCosts() []PaymentCost {
	return []PaymentCost{
		{"SDK transfer", 300, 650, 400, 140, 1, 1},
		{"CSV or JSON payment", 450, 800, 600, 170, 2, 2},
		{"pacs.008", 1150, 1450, 1400, 850, 2, 2},
		{"instant pacs.008", 1450, 1700, 1700, 1000, 3, 3},
		{"held pacs.008 with its accept", 2300, 2850, 8200, 1850, 3, 6},
		{"accept", 1150, 1400, 2600, 1000, 1, 4},
		{"return", 1650, 1900, 3000, 1250, 12, 4},
	}
}
