package governance

import (
	"encoding/json"
	"slices"
)

// UsesValue reports whether Value is one of the fields of the action's kind.
func (a Action) UsesValue() bool { return slices.Contains(actionRules[a.Kind].fields, "value") }

// MarshalJSON writes a Value that the kind uses even if it is 0, so that signers see it and a reader can require it.
func (a Action) MarshalJSON() ([]byte, error) {
	type actionFields Action
	withValue := struct {
		actionFields
		Value *uint64 `json:"value,omitempty"`
	}{actionFields: actionFields(a)}
	if a.UsesValue() || a.Value != 0 {
		withValue.Value = &a.Value
	}
	return json.Marshal(withValue)
}
