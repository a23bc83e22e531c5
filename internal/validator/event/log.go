package event

import (
	"log/slog"

	"github.com/wickerline/wickerline/chain"
)

// Log writes the line that describes reported to logger, if that kind of event has one.
func Log(logger *slog.Logger, reported Event) {
	switch e := reported.(type) {
	case MessageRejected:
		if !e.IsThrottled {
			logger.Warn("peer message rejected", "peer", e.Peer, "error", e.Err)
		}
	case PeerFaulty:
		logger.Warn("faulty peer: it vouched for an invalid signature, and is rate-limited", "peer", e.Peer)
	case BranchDisputed:
		logger.Warn("peers follow a fork's resolution that this validator cannot confirm, so it answers no client; if " +
			"that outlasts its catch-up, copy resolved_forks from another firm, and rename the data directory")
	case ForkDetected:
		logger.Error("the chain has forked; this validator signs and answers nothing; "+
			"keep its data and follow the runbook for forks",
			"height", e.Height, "first_block", e.BlockHashes[0], "second_block", e.BlockHashes[1])
	case PeerSuspected:
		logger.Info("peer does not answer", "peer", e.Peer)
	case LinkChanged:
		logger.Info("link changed", "site", e.Site, "is_slow", e.IsSlow)
	case SlowLinksDeclared:
		logger.Info("declaration of slow links changed", "is_declared", e.IsDeclared)
	case SiteStateChanged:
		logger.Info("state of a site changed", "site", e.Site, "state", e.State)
	case ForwardingChanged:
		logger.Info("forwarding of submissions to other sites changed", "is_active", e.IsActive)
	case EpochScheduled:
		logger.Info("epoch scheduled", "epoch", e.Number, "start_height", e.StartHeight, "validators", len(e.Validators))

	case SigningLogLost:
		logger.Warn("signing log is lost; this validator signs only above its fences",
			"reason", e.Reason)
	case SigningLogOutdated:
		logger.Warn("signing log is older than this key's votes", "reason", e.Reason, "signs_above_height", e.Fence)
	case SigningLogClean:
		logger.Info("the chain passed the fence; the signing log is clean again", "fence", e.Fence)
	case DuplicateInstance:
		logger.Error("duplicate instance: another process signs with this consensus key; this one has stopped signing",
			"reason", e.Reason)
	case Rejoined:
		logger.Info("rejoined", "height", e.Height, "signs_above_height", e.Fence)
	case RoundFenceSet:
		logger.Debug("round fence set", "height", e.Height, "first_round", e.FirstRound)
	case AbstentionSent:
		logger.Debug("abstention sent", "height", e.Height, "round", e.Round)
	case Resumed:
		logger.Info("resumed from the signing log, since the chain needs this validator", "height", e.Height)
	case ReadsServedInStall:
		logger.Info("serving reads in a stall, although too few peers have intact signing logs for a rejoin",
			"height", e.Height)
	case SignerSessionOpened, SignerSessionEnded:
		logRemoteSigner(logger, reported)
	case SignerRefused:
		logger.Error("signer refused", append(listBallotAttributes(e.Ballot), "error", e.Err)...)
	case VoteSent:
		logger.Info("vote sent", append(listBallotAttributes(e.Ballot), "block", e.BlockHash)...)

	case HeightDecided:
		logger.Debug("height decided", "height", e.Height, "time_ms", e.TimeMs, "proposer", e.Proposer,
			"batch_bytes", e.BatchBytes, "arrived", toMicros(e.Arrived), "assembled", toMicros(e.Assembled),
			"execution_started", toMicros(e.ExecutionStarted), "executed", toMicros(e.Executed),
			"precommitted", toMicros(e.Precommitted), "decided", toMicros(e.Decided))
		if e.Round > 0 {
			logger.Info("height needed several rounds", "height", e.Height, "round", e.Round,
				"first_proposer", e.FirstProposer)
		}
	case BlockApplied:
		logger.Debug("block applied", "height", e.Header.Height)
	case ProposerSkipped:
		logger.Debug("proposer skipped", "height", e.Height, "round", e.Round, "proposer", e.Name)
	case SlownessDeclared:
		message := "this validator no longer lags its site"
		if e.IsSlow {
			message = "this validator lags its site, and gives up proposing and relaying: check its CPU and disk"
		}
		logger.Info(message, "lag", e.Lag, "site_lag", e.SiteLag)
	case ProposerPenalized:
		logger.Info("proposer was late or failed, and is skipped", "proposer", e.Name, "duration", e.Duration)
	case BlockInvalid:
		logger.Warn("invalid block", "height", e.Height, "block", e.Hash, "error", e.Err)
	case Equivocation:
		logger.Error("equivocation", append(listBallotAttributes(e.First.Ballot), "key", e.Key)...)
	case DirectExchangeStarted:
		logger.Warn("relays are losing votes; exchanging them directly", "height", e.Height)

	case BlocksRequested:
		logger.Debug("blocks requested", "peer", e.Peer, "height", e.Height, "count", e.Count, "tip", e.Tip,
			"network_height", e.NetworkHeight)
	case BlocksReceived:
		logger.Debug("blocks received", "peer", e.Peer, "height", e.Height, "count", e.Count)
	case DownloadRejected:
		logger.Warn("downloaded block rejected", "peer", e.Peer, "height", e.Height, "error", e.Err)
	case BlockNotServed:
		logger.Debug("block not served", "peer", e.Peer, "height", e.Height, "error", e.Err)
	case LedgerMissing:
		logger.Warn("ledger is behind a pruned or skipped block; a snapshot is needed", "height", e.Height,
			"base_height", e.BaseHeight)
	case InstallationResumed:
		logger.Info("interrupted snapshot installation completed", "height", e.Height)
	case SnapshotNeeded:
		logger.Info("snapshot needed", "height", e.Height, "detail", e.Detail)
	case SnapshotInstalling:
		logger.Info("snapshot installation started", "height", e.Height)
	case SnapshotInstalled:
		logger.Info("snapshot installed", "height", e.Height)
	}
}

func listBallotAttributes(ballot chain.Ballot) []any {
	return []any{"height", ballot.Height, "round", ballot.Round, "step", ballot.Step.String()}
}
