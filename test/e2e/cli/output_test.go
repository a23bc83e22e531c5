package cli

import (
	"path/filepath"
	"testing"

	"github.com/wickerline/wickerline/chain"
)

func TestNoOutputReplacesAnIndex(t *testing.T) {
	profile := startMemberPair(t, chain.LatestProtocolVersion, 0).Members[0].GetProfilePath()
	indexPath := filepath.Join(filepath.Dir(profile), "firm-000.index")
	backupPath := filepath.Join(t.TempDir(), "backup.index")
	requireCommandSuccess(t, profile, "index")
	requireCommandSuccess(t, profile, "index", "--backup", backupPath)
	requireCommandSuccess(t, profile, "index", "--backup", backupPath)
	requireCommandError(t, "would replace the index", profile, "index", "--backup", indexPath)
	for _, path := range []string{indexPath, backupPath} {
		requireCommandError(t, "would replace the index", profile, "holds", "--output", path)
		requireCommandError(t, "would replace the index", profile, "statement", "firm-000/EUR", "--output", path)
		requireCommandSuccess(t, profile, "index", "--verify", "--index", path)
	}
}
