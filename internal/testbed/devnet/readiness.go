package devnet

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"
)

const (
	readinessInterval = 20 * time.Millisecond
	readinessTimeout  = 2 * time.Second
)

// CheckReady returns nil if the validator's readiness endpoint says that it is ready.
func (v *Validator) CheckReady(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, readinessTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+v.AdminAddress+"/readyz", nil)
	if err != nil {
		return err
	}
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		detail, _ := io.ReadAll(io.LimitReader(response.Body, 500))
		return fmt.Errorf("%s: %s", response.Status, strings.TrimSpace(string(detail)))
	}
	return nil
}

// WaitUntilReady returns once each of validators has reported that it is ready; with no arguments,
// each that is running and not paused. It fails as soon as one of them has no process.
func (n *Network) WaitUntilReady(ctx context.Context, validators ...*Validator) error {
	if len(validators) == 0 {
		for _, validator := range n.Validators {
			if validator.GetPID() != 0 && !validator.IsPaused() {
				validators = append(validators, validator)
			}
		}
	}
	var lastCause error
	for len(validators) > 0 {
		err := validators[0].CheckReady(ctx)
		if err == nil {
			validators, lastCause = validators[1:], nil
			continue
		}
		if ctx.Err() == nil || lastCause == nil {
			lastCause = err
		}
		for _, validator := range validators {
			if validator.GetPID() == 0 {
				return fmt.Errorf("%s is not running; %s ends with:\n%s",
					validator.Name, validator.GetLogPath(), validator.ReadLogTail())
			}
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%s is not ready (%w): %w; its log ends with:\n%s",
				validators[0].Name, lastCause, ctx.Err(), validators[0].ReadLogTail())
		case <-time.After(readinessInterval):
		}
	}
	return nil
}
