package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

// IsChangeApplied reports whether a validator's ledger, at or above the verified height, has the record of an applied
// governance change with digest. The record lasts at least until the change expires. No answer has a proof: true is one
// server's claim, and false that of validators with over a third of stake. Fewer denials give an error.
func IsChangeApplied(ctx context.Context, c *Client, digest Hash) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, c.config.Timeout)
	defer cancel()
	if err := c.confirmHeight(ctx); err != nil {
		return false, err
	}
	fetchStatus := func(ctx context.Context, e *endpoint) (bool, error) {
		for attemptCount := 1; ; attemptCount++ {
			isApplied, err := fetchChangeStatus(ctx, e, digest, c.GetVerifiedHeight())
			if !isRetryable(err) || !waitForDelay(ctx, computeRetryDelay(attemptCount)) {
				return isApplied, err
			}
		}
	}
	responses := make(chan readResponse[bool])
	sendResponse := func(e *endpoint) {
		select {
		case responses <- runIdentifiedAttempt(ctx, e, fetchStatus, func(isApplied bool) bool { return isApplied }):
		case <-ctx.Done():
		}
	}
	isQueried := map[string]bool{}
	var deniers []string
	var failures []error
	for {
		epoch := c.config.Verifier.GetLatestEpoch()
		denyingStake := sumDenyingStake(epoch, deniers)
		if epoch.ExceedsOneThird(denyingStake) {
			return false, nil
		}
		directoryChange := c.directory.getChangeSignal()
		for _, e := range c.submitter.listReadEndpoints() {
			if !isQueried[e.url] {
				isQueried[e.url] = true
				go sendResponse(e)
			}
		}
		if ctx.Err() != nil || directoryChange == nil && len(deniers)+len(failures) == len(isQueried) {
			err := fmt.Errorf("stake %d of %d denies that the change has applied; more than a third is required",
				denyingStake, epoch.GetTotalStake())
			return false, errors.Join(err, ctx.Err(), joinFailures(failures))
		}
		select {
		case response := <-responses:
			switch {
			case response.err != nil:
				failures = append(failures, response.err)
			case response.value:
				return true, nil
			default:
				deniers = append(deniers, response.validatorName)
			}
		case <-directoryChange:
		case <-ctx.Done():
		}
	}
}

func fetchChangeStatus(ctx context.Context, e *endpoint, digest Hash, minHeight uint64) (isApplied bool, err error) {
	request := &apiv1.GetChangeStatusRequest{Digest: digest[:], MinHeight: minHeight}
	response, err := e.getService().GetChangeStatus(ctx, request)
	if err != nil {
		return false, convertError(e.url, err)
	}
	return response.GetApplied(), nil
}

// sumDenyingStake counts each validator of epoch once, however often deniers has its name.
func sumDenyingStake(epoch *Epoch, deniers []string) (stake uint64) {
	for _, validator := range epoch.Validators {
		if slices.Contains(deniers, validator.Name) {
			stake += validator.Stake
		}
	}
	return stake
}
