package bench

import (
	"context"
	"time"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/testbed/audit"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
)

// checkObserverNodes requires of each observer of the network a verified block at finalHeight, which is the
// validators' block.
func (s *session) checkObserverNodes(ctx context.Context, finalHeight uint64) {
	for _, node := range s.network.Observers {
		if err := s.checkObserverNode(ctx, node, finalHeight); err != nil {
			s.findings.Add(audit.KindIncomplete, "%s does not serve block %d: %v", node.Name, finalHeight, err)
		}
	}
}

func (s *session) checkObserverNode(ctx context.Context, node *devnet.Member, height uint64) error {
	config, err := s.network.GetObserverClientConfig(node)
	if err != nil {
		return err
	}
	config.Timeout = drainTimeoutMs * time.Millisecond
	reader, err := client.New(config)
	if err != nil {
		return err
	}
	defer reader.Close()
	block, err := reader.GetBlock(ctx, height)
	if err == nil {
		s.chain.AddHeader(node.Name, block.Header)
	}
	return err
}
