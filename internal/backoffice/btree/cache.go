package btree

import "sync"

// A cache that is full is emptied. Branches have their own, so that random lookups, each of which reads another leaf,
// do not displace them.
const (
	maxCachedLeaves   = 2048
	maxCachedBranches = 8192
)

// nodeCache is safe for concurrent use.
type nodeCache struct {
	mutex            sync.RWMutex
	leaves, branches map[reference]node
}

func newNodeCache() *nodeCache {
	return &nodeCache{leaves: make(map[reference]node), branches: make(map[reference]node)}
}

// findNode returns nil if target is not cached.
func (c *nodeCache) findNode(target reference) node {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	if branch := c.branches[target]; branch != nil {
		return branch
	}
	return c.leaves[target]
}

func (c *nodeCache) addNode(target reference, added node) {
	if len(added) > pageBytes {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	nodes, limit := c.branches, maxCachedBranches
	if added.getLevel() == 0 {
		nodes, limit = c.leaves, maxCachedLeaves
	}
	if len(nodes) >= limit {
		clear(nodes)
	}
	nodes[target] = added
}

// removeAll follows each commit, since the next one overwrites the pages that it has released.
func (c *nodeCache) removeAll() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	clear(c.leaves)
	clear(c.branches)
}
