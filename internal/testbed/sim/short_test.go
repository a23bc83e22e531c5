package sim

import (
	"flag"
	"os"
	"testing"

	"github.com/wickerline/wickerline/internal/testbed/testtier"
)

// shortTests is what the quick tier runs of this package: a sample of quick scenarios. The others take minutes together.
const shortTests = "^Test(PowerLossAtEachWriteOfACommit|EachBehaviorAlone|LockSurvivesRestart|OnePeerCausesFew)"

func TestMain(m *testing.M) {
	flag.Parse()
	if run := flag.Lookup("test.run").Value; testtier.IsQuick() && run.String() == "" {
		_ = run.Set(shortTests) // The flag accepts any string.
	}
	os.Exit(m.Run())
}
