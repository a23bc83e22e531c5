package report

import "github.com/wickerline/wickerline/client"

// Suspension is a client.Suspension in a feed. The gateway's openapi.yaml describes its fields.
type Suspension struct {
	Member    string `json:"member"`
	Scope     string `json:"scope"`
	Authority string `json:"authority"`
	Reason    string `json:"reason"`
	StartedAt string `json:"started_at"`
	LapsesAt  string `json:"lapses_at,omitempty"`
}

// FormatSuspensions returns nil only for nil.
func FormatSuspensions(suspensions []client.Suspension) []Suspension {
	if suspensions == nil {
		return nil
	}
	views := make([]Suspension, len(suspensions))
	for index, s := range suspensions {
		views[index] = Suspension{
			Member: s.Member, Scope: s.Scope, Authority: s.Authority, Reason: s.Reason, StartedAt: FormatTime(s.StartMs),
		}
		if s.LapsesAtMs != 0 {
			views[index].LapsesAt = FormatTime(s.LapsesAtMs)
		}
	}
	return views
}

// WriteSuspensions writes a Suspension element for each of suspensions.
func (w EventWriter) WriteSuspensions(suspensions []Suspension) error {
	for _, s := range suspensions {
		w.writeMarkup("<Suspension")
		w.writeAttributes([][2]string{
			{"member", s.Member}, {"scope", s.Scope}, {"authority", s.Authority}, {"reason", s.Reason},
			{"started_at", s.StartedAt}, {"lapses_at", s.LapsesAt},
		})
		w.writeMarkup("/>\n")
	}
	return w.Flush()
}
