package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

// changeStatus is one server's answer to GetChangeStatus. It has serverKey over TLS, and serverName in plaintext.
type changeStatus struct {
	isApplied  bool
	serverKey  *PublicKey
	serverName string
}

// IsChangeApplied reports whether a validator's ledger, at or above the verified height, has the record of an applied
// governance change with digest. The record lasts at least until the change expires. No answer has a proof: true is one
// server's claim, and false that of validators with over a third of stake. Fewer denials give an error.
func IsChangeApplied(ctx context.Context, c *Client, digest Hash) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, c.config.Timeout)
	defer cancel()
	if err := c.confirmHeight(ctx); err != nil {
		return false, err
	}
	fetchStatus := func(ctx context.Context, e *endpoint) (changeStatus, error) {
		for attemptCount := 1; ; attemptCount++ {
			status, err := fetchChangeStatus(ctx, e, digest, c.GetVerifiedHeight())
			if !isRetryable(err) || !waitForDelay(ctx, computeRetryDelay(attemptCount)) {
				return status, err
			}
		}
	}
	answers := make(chan readAnswer[changeStatus])
	isQueried := map[string]bool{}
	var denials []changeStatus
	var failures []error
	for {
		epoch := c.config.Verifier.GetLatestEpoch()
		denyingStake := sumDenyingStake(epoch, denials)
		if epoch.ExceedsOneThird(denyingStake) {
			return false, nil
		}
		directoryChange := c.directory.getChangeSignal()
		for _, e := range c.submitter.listReadEndpoints() {
			if !isQueried[e.url] {
				isQueried[e.url] = true
				go sendAnswer(ctx, answers, e, fetchStatus)
			}
		}
		if ctx.Err() != nil || directoryChange == nil && len(denials)+len(failures) == len(isQueried) {
			err := fmt.Errorf("stake %d of %d denies that the change has applied; more than a third is required",
				denyingStake, epoch.GetTotalStake())
			return false, errors.Join(err, ctx.Err(), joinFailures(failures))
		}
		select {
		case answer := <-answers:
			switch {
			case answer.err != nil:
				failures = append(failures, answer.err)
			case answer.value.isApplied:
				return true, nil
			default:
				denials = append(denials, answer.value)
			}
		case <-directoryChange:
		case <-ctx.Done():
		}
	}
}

func fetchChangeStatus(ctx context.Context, e *endpoint, digest Hash, minHeight uint64) (changeStatus, error) {
	request := &apiv1.GetChangeStatusRequest{Digest: digest[:], MinHeight: minHeight}
	response, err := e.getService().GetChangeStatus(ctx, request)
	if err != nil {
		return changeStatus{}, convertError(e.url, err)
	}
	status := changeStatus{isApplied: response.GetApplied(), serverKey: e.serverKey.Load()}
	if status.serverKey == nil {
		nodeStatus, err := e.getService().GetNodeStatus(ctx, &apiv1.GetNodeStatusRequest{})
		if err != nil {
			return changeStatus{}, convertError(e.url, err)
		}
		status.serverName = nodeStatus.GetName()
	}
	return status, nil
}

// sumDenyingStake counts each validator of epoch once, however many of its addresses are among denials.
func sumDenyingStake(epoch *Epoch, denials []changeStatus) (stake uint64) {
	for _, validator := range epoch.Validators {
		if slices.ContainsFunc(denials, func(denial changeStatus) bool {
			return denial.serverName == validator.Name || denial.serverKey != nil && *denial.serverKey == validator.ConsensusKey
		}) {
			stake += validator.Stake
		}
	}
	return stake
}
