package gateway

import (
	"context"
	"errors"
	"net/http"
	"reflect"
	"regexp"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/backoffice/history"
	"github.com/wickerline/wickerline/internal/backoffice/importer"
	"github.com/wickerline/wickerline/internal/backoffice/paymentfile"
)

// maxReasonLength is that of AddtlInf.
const maxReasonLength = 105

var reasonCodePattern = regexp.MustCompile(`^[A-Z0-9]{0,4}$`)

func (g *Gateway) acceptHold(c *call) error {
	if err := g.decodeOptionalBody(c, new(struct{})); err != nil {
		return err
	}
	return g.answerHold(c, chain.Operation{Kind: chain.KindAccept})
}

func (g *Gateway) rejectHold(c *call) error {
	var input struct {
		Code string `json:"reason_code,omitempty"`
		Text string `json:"reason_text,omitempty"`
	}
	if err := g.decodeOptionalBody(c, &input); err != nil {
		return err
	}
	if !reasonCodePattern.MatchString(input.Code) {
		return newFieldError("reason_code", "must be an ISO 20022 code, such as AC04")
	}
	if utf8.RuneCountInString(input.Text) > maxReasonLength {
		return newFieldError("reason_text", "has more than %d characters", maxReasonLength)
	}
	reject := chain.Operation{Kind: chain.KindReject, Memo: input.Text}
	if input.Code != "" {
		reject.Details = importer.BuildRejectionDetails(input.Code)
	}
	return g.answerHold(c, reject)
}

// answerHold imports what a pacs.002 with the path's reference as its OrgnlInstrId would be read as.
func (g *Gateway) answerHold(c *call, answer chain.Operation) error {
	reference := c.request.PathValue("reference")
	text, hasPrefix := strings.CutPrefix(reference, history.HoldReferencePrefix)
	if position, mayBeOrphaned := history.ParsePosition(text, g.getIncarnation()); !hasPrefix || position == "" {
		return newFieldError("reference", "must be the hold_reference of an event, such as hold-120-5")
	} else if mayBeOrphaned {
		return newError(http.StatusConflict, "%.64s may name a hold on another branch of a fork; screen the holds "+
			"that the feed has now, and answer them by their references", reference)
	}
	s, err := g.startSettlement(c)
	if err != nil {
		return err
	}
	payment := paymentfile.Payment{
		Line: 1, Operation: answer, Original: &paymentfile.Original{InstructionID: reference},
		WrittenAtMs: time.Now().UnixMilli(),
	}
	err = g.settleList(c, s, []paymentfile.Payment{payment}, func(int, string) string { return "reference" })
	if err == nil {
		g.writeResults(c, s, false)
	}
	return err
}

// After a block has recorded a failed release, the delay of the next attempt doubles between these bounds.
const (
	minReleaseDelay = 5 * time.Second
	maxReleaseDelay = time.Hour
)

// releaseHolds releases the firm's holds to suspended payees, and then waits for a change of the suspensions or of the
// key's role. The ledger opens no such hold meanwhile.
func (g *Gateway) releaseHolds(ctx context.Context) error {
	var delay time.Duration
	for g.settings.Load() != nil && ctx.Err() == nil {
		role := g.settings.Load().options.KeyRole
		suspensions, changeSignal := g.suspensions.WatchSuspensions()
		outcomeCounts, err := g.importer.ReleaseHolds(ctx, suspensions, role)
		if len(outcomeCounts) > 0 {
			g.config.Logger.Warn("sent rejects for the holds to suspended payees", "outcomes", outcomeCounts)
		}
		var retrySignal <-chan time.Time
		switch {
		case errors.Is(err, importer.ErrReleaseFailed):
			delay = min(max(2*delay, minReleaseDelay), maxReleaseDelay)
			retrySignal = time.After(delay)
			g.config.Logger.Warn("a release failed, and is retried", "delay", delay, "error", err)
		case err != nil:
			return err
		default:
			delay = 0
		}
		for isDue := false; !isDue; {
			isDue = true
			select {
			case <-g.settings.Load().replaced:
				isDue = !reflect.DeepEqual(g.settings.Load().options.KeyRole, role)
			case <-changeSignal:
			case <-retrySignal:
			case <-ctx.Done():
			}
		}
	}
	return nil
}
