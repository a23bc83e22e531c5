package submission

// HoldOutcomes says whether a client reads the state of a hold before it returns the hold's receipt. Other modules can
// only use the zero value, with which it does.
type HoldOutcomes struct{ isRecorded bool }

// SelectRecordedOutcomes returns the value for a program that reads each hold's state itself, or has it in its index.
func SelectRecordedOutcomes() HoldOutcomes { return HoldOutcomes{isRecorded: true} }

// IsRecorded reports whether a receipt keeps the outcome that its block records.
func (o HoldOutcomes) IsRecorded() bool { return o.isRecorded }
