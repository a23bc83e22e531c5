package audit

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
	"github.com/wickerline/wickerline/internal/testbed/testtier"
	"github.com/wickerline/wickerline/internal/testbed/wan"
)

var (
	validatorCount = flag.Int("validators", 4, "number of validators, at least 4")
	topologyName   = flag.String("topology", "none",
		"none, reference or a file; a topology needs root and enables link faults")
	rate       = flag.Float64("rate", 200, "scenarios per second; a scenario makes 1 to 6 submissions")
	plainRate  = flag.Float64("plain-rate", 0, "additional small transfers per second, without a memo")
	duration   = flag.Duration("duration", 20*time.Second, "time during which episodes of faults begin")
	seed       = flag.Uint64("seed", 1, "seed of the faults and the workload; timing still varies between runs")
	faultNames = flag.String("faults", "all",
		"comma-separated names from allFaults and optionalFaults; all selects allFaults")
	script = flag.String("script", "",
		"comma-separated episodes, each FAULT+FAULT..., that replace the random episodes and -duration")
	stallDuration = flag.Duration("stall-duration", 45*time.Second,
		"length of long-stall and long-partition; the batch lifetime is 30 s")
	sdkTimeout = flag.Duration("sdk-timeout", 5*time.Second,
		"the SDK's Timeout; the default is short, so that outages produce unknown outcomes")
	faultDuration = flag.Duration("fault-duration", time.Second, "scale of the length of a fault")
	overlap       = flag.Int("overlap", 1, "maximum number of concurrent faults")
	stakes        = flag.String("stakes", "1",
		"comma-separated stakes, repeated over the validators; each below a third of the total")
	pipelineDepth    = flag.Int("pipeline-depth", 0, "heights in flight; 0 selects the product's default")
	minBlockInterval = flag.Duration("min-block-interval", 0, "genesis parameter min_block_interval")
	idRetention      = flag.Duration("id-retention", 168*time.Hour,
		"genesis parameter id_retention; a short one causes pruning")
	settings           = flag.String("set", "", "semicolon-separated TOML lines for every config.toml")
	binaryPath         = flag.String("binary", "", "wickerline program to audit; by default it is built")
	previousBinaryPath = flag.String("previous-binary", "",
		"program that starts the chain with protocol 5, and that -script must upgrade")
	hasRemoteSigners    = flag.Bool("remote-signers", false, "give each validator a remote signer")
	hasMinimalQuorum    = flag.Bool("minimal-quorum", false, "run kill-minority before the random episodes")
	observersPerSite    = flag.Int("observers-per-site", 0, "number of observers in each site")
	hasGateways         = flag.Bool("gateways", false, "run two payment hubs, whose gateways fail too")
	typeScriptDirectory = flag.String("typescript", "", "the TypeScript client's dist directory; by default it is unused")
	shouldForge         = flag.Bool("forgeries", true, "test the checks on every forgery, not only on a sample")
	outputDirectory     = flag.String("directory", "",
		"new directory that keeps the validators' data and logs; by default a temporary one")
)

const (
	maxReportedViolations = 8
	// maxConcurrentChecks bounds the memory of the checks' models.
	maxConcurrentChecks = 4
	progressInterval    = 5 * time.Second
)

// audit is one run.
type audit struct {
	recorder
	schemeKeys
	t       *testing.T
	network *devnet.Network
	// members and validators are those of the genesis file. The network has one candidate more.
	members    []*devnet.Member
	validators []*devnet.Validator
	verifier   *proofVerifier
	clients    map[string]signerClients
	random     *rand.Rand // Used only to derive other sources.

	typeScript     *typeScriptProcess // Nil without -typescript.
	censorPath     string             // Empty unless a fault is censor.
	submitters     callGroup
	httpSlots      chan struct{}
	idCounts       map[string]int
	idCountMutex   sync.Mutex
	probeCount     int
	upgradeCount   int         // Upgrades that every validator has completed.
	upgradeCounts  map[int]int // The same for each validator index.
	isDamaged      map[int]bool
	mayRestart     map[int]bool        // One restart per injected duplicate, so that a false detection fails the run.
	downValidators []*devnet.Validator // Killed by kill-minority or swap-minority; no recovery starts them.
	savedReceipts  []*client.Receipt   // A sample, for a new verifier at the end.

	attackCount         atomic.Int64
	backlogCount        atomic.Int64 // SDK submissions without a result.
	typeScriptCallCount atomic.Int64
	schemeHeight        atomic.Uint64 // The height from which the operator is appointed, or 0 before it.
	clerkKeysHeight     atomic.Uint64 // The height from which every clerk key is registered.
	dailyLimitsHeight   atomic.Uint64 // The height from which daily limits apply.
	cipherKeys          sync.Map      // The keys of each pair of members.
	observerMutex       sync.Mutex    // Serializes the faults of observers.
	changeMutex         sync.Mutex    // Serializes governance changes, and guards the fields below.
	changeCount         int
	rotatedKeyPaths     map[int]string
}

func TestPromisesHoldUnderFaults(t *testing.T) { runAudit(t) }

func TestGatewaysAndTypeScriptKeepThePromises(t *testing.T) {
	enableAllClients(t)
	runAudit(t)
}

// enableAllClients adds the gateways and, if its packages are installed, the TypeScript client to the run.
func enableAllClients(t *testing.T) {
	testtier.SkipIfQuick(t, "the test runs real processes")
	setFlag(t, "gateways", "true")
	setFlag(t, "typescript", devnettest.BuildTypeScriptClient(t))
}

func runAudit(t *testing.T) {
	a := newAudit(t)
	a.recordRun()
	t.Logf("observations: %v", countObservations(&a.record))
	t.Logf("longest time between blocks, up to the last epoch change: %v", findLongestBlockGap(&a.record))
	var checks errgroup.Group
	checks.SetLimit(maxConcurrentChecks)
	for _, check := range slices.Sorted(maps.Keys(allChecks)) {
		checks.Go(func() error {
			if violations := listViolations(&a.record, check); len(violations) > 0 {
				t.Errorf("VIOLATION of %q, %d times:\n%s", check, len(violations),
					strings.Join(violations[:min(len(violations), maxReportedViolations)], "\n"))
			}
			return nil
		})
	}
	require.NoError(t, checks.Wait())
	if !t.Failed() {
		requireForgeriesDetected(t, a.record)
		requireChangedReceiptsRefused(t, a.verifier, a.record.SampleReceipt)
		requireChangedReceiptsRefused(t, a.verifier, a.record.MountainRangeReceipt)
	}
}

func buildNetworkOptions(t *testing.T) devnet.Options {
	require.GreaterOrEqual(t, *validatorCount, 4, "-validators")
	require.Positive(t, *overlap, "-overlap")
	topology, err := wan.LoadTopology(*topologyName)
	require.NoError(t, err)
	options := devnet.Options{ValidatorCount: *validatorCount, CandidateCount: 1, Topology: topology,
		PipelineDepth: *pipelineDepth, HasRemoteSigners: *hasRemoteSigners, ObserversPerSite: *observersPerSite,
		Parameters:      chain.GetDefaultParameters(),
		ConfigOverrides: append(strings.Split(*settings, ";"), "log.votes = true")}
	options.Parameters.MinBlockIntervalMs, options.Parameters.IDRetentionMs = minBlockInterval.Milliseconds(),
		idRetention.Milliseconds()
	if *previousBinaryPath != "" {
		options.Parameters.ProtocolVersion = 5
	}
	options.ParticipantCount = 2 // The first takes part in the workload, and the second pays by gateway.
	for text := range strings.SplitSeq(*stakes, ",") {
		stake, err := strconv.ParseUint(text, 10, 64)
		require.NoError(t, err, "-stakes")
		options.Stakes = append(options.Stakes, stake)
	}
	addAccount := func(name, currency string, balance int64) {
		options.Accounts = append(options.Accounts, chain.GenesisAccount{Account: name, Currency: currency, Balance: balance})
	}
	for _, currency := range currencies {
		for index := range *validatorCount {
			addAccount(devnet.GetFirmName(index)+"/"+currency, currency, openingBalance)
		}
		addAccount(devnet.GetFirmName(*validatorCount+1)+"/"+currency, currency, openingBalance)
	}
	if *hasGateways {
		addAccount(getGatewayDebitAccount(), gatewayCurrency, gatewayOpeningBalance)
		addAccount(gatewayCreditAccount, gatewayCurrency, gatewayOpeningBalance/2)
	}
	return options
}

func newAudit(t *testing.T) *audit {
	if *binaryPath == "" {
		setFlag(t, "binary", devnettest.BuildBinary(t))
	}
	directory := *outputDirectory
	if directory == "" {
		directory = filepath.Join(t.TempDir(), "network")
	}
	network, err := devnet.Create(directory, *binaryPath, buildNetworkOptions(t))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, network.Close()) })
	genesis, err := readGenesis(network.GetGenesisPath())
	require.NoError(t, err)

	a := &audit{t: t, network: network, clients: map[string]signerClients{}, random: rand.New(rand.NewPCG(*seed, 0)),
		httpSlots: make(chan struct{}, maxHTTPSubmissions), idCounts: map[string]int{}, isDamaged: map[int]bool{},
		mayRestart: map[int]bool{}, rotatedKeyPaths: map[int]string{}, upgradeCounts: map[int]int{}}
	a.record = record{Genesis: genesis, ChainID: network.ChainID, Streams: map[string][]uint64{},
		Duplicated: map[int]bool{}, Feeds: map[string]feed{}, WindowGaps: map[int]uint64{},
		SkippedHeights: map[int]uint64{},
		Plaintexts:     map[string]string{}, PaymentKeys: map[hash]paymentKey{}}
	if strings.Contains(*script+*faultNames, "censor") {
		a.censorPath = buildCensor(t)
	}
	a.members, a.validators = network.Members[:*validatorCount], network.Validators[:*validatorCount]
	for _, v := range a.validators {
		v.SetBinary(getBinary(0))
	}
	a.verifier = &proofVerifier{genesis: genesis, chainID: network.ChainID, onPrecommit: func(v vote) {
		addEntry(&a.recorder, &a.record.Votes, v)
	}}
	a.verifier.fetchEpochChanges = a.fetchEpochChanges
	for index := range a.members {
		a.addClients(network.GetClientConfig(index))
	}
	for _, participant := range network.Participants {
		a.addClients(network.GetClientConfig(participant.Index))
	}
	issuerConfig := network.GetClientConfig(0)
	issuerConfig.Signer, issuerConfig.Key = devnet.IssuerName, network.IssuerKey
	a.addClients(issuerConfig)
	return a
}

func (a *audit) newSDK(config client.Config) *client.Client {
	config.Timeout = *sdkTimeout
	sdk, err := client.New(config)
	require.NoError(a.t, err)
	a.t.Cleanup(sdk.Close)
	return sdk
}

func (a *audit) addClients(config client.Config) {
	clerkKey, dailyKey := generateKey(), generateKey()
	clients := signerClients{sdk: a.newSDK(config), http: newHTTPClient(a, config), clerkKey: clerkKey, dailyKey: dailyKey}
	a.clients[config.Signer] = clients
	a.record.PaymentKeys[getPublicKey(clients.http.key)] = paymentKey{Member: config.Signer}
	a.record.PaymentKeys[getPublicKey(clerkKey)] = paymentKey{Member: config.Signer, IsClerk: true}
	a.record.PaymentKeys[getPublicKey(dailyKey)] = paymentKey{Member: config.Signer, HasDailyLimit: true}
}

func deriveRandom(parent *rand.Rand) *rand.Rand {
	return rand.New(rand.NewPCG(parent.Uint64(), parent.Uint64()))
}

func (a *audit) newRandom() *rand.Rand { return deriveRandom(a.random) }

func (a *audit) logEvent(format string, arguments ...any) {
	a.t.Helper()
	a.t.Logf("%s %s", formatTime(time.Now()), fmt.Sprintf(format, arguments...))
}

// logProgress shows how a backlog drains, which the events at the end of an episode do not.
func (a *audit) logProgress(ctx context.Context) {
	for sleepFor(ctx, progressInterval) {
		a.logEvent("height %d, backlog %d", a.getKnownHeight(), a.backlogCount.Load())
	}
}

// recordRun plays the load and the faults. It ends with a crash of all validators under load, so that
// the final reads come from disk.
func (a *audit) recordRun() {
	ctx := a.t.Context()
	for _, v := range a.validators {
		require.NoError(a.t, v.Start())
	}
	require.NoError(a.t, a.network.WaitUntilReady(devnettest.NewContext(a.t), a.validators...))
	require.True(a.t, a.waitForRecovery("start"), "the network did not start")
	for _, currency := range currencies {
		a.submitBySDK(operation{Signer: devnet.IssuerName, ID: "open-" + currency, Kind: kindOpenAccount,
			CreatedAtMs: time.Now().UnixMilli(), Credit: devnet.IssuerName + "/" + currency, Currency: currency})
	}
	a.resolvePending(func(o operation) operation { return o })
	a.registerClerkKeys()
	a.setDailyLimits()
	a.admitObservers()
	a.setUpScheme()
	stopTypeScript := func() {}
	if *typeScriptDirectory != "" {
		stopTypeScript = a.startTypeScript()
	}
	defer stopTypeScript()
	for _, v := range a.validators {
		require.NoError(a.t, v.CreateBackup())
	}
	var readers, load sync.WaitGroup
	readerContext, stopReaders := context.WithCancel(ctx)
	loadContext, stopLoad := context.WithCancel(ctx)
	defer func() { stopLoad(); stopReaders(); load.Wait(); readers.Wait(); a.submitters.Wait() }()
	r := &reader{a}
	r.startReaders(readerContext, &readers)
	readers.Go(func() { a.logProgress(readerContext) })
	loadRandom, faultRandom := a.newRandom(), a.newRandom()
	load.Go(func() { a.generateLoad(loadContext, loadRandom) })
	load.Go(func() { a.runSchemeCycles(loadContext, rand.New(rand.NewPCG(*seed, 4))) })
	finishHubs := func() {}
	if *hasGateways && a.getParticipant() != "" {
		finishHubs = a.startHubs(loadContext, readerContext, &readers)
	}
	if *plainRate > 0 {
		plainRandom := a.newRandom()
		load.Go(func() { a.generatePlainLoad(loadContext, plainRandom) })
	}

	killAll, _ := getFault("kill-all")
	hasRecovered := a.runEpisodes(faultRandom) && a.runEpisode(faultRandom, killAll)
	if hasRecovered {
		a.waitForObservations()
	}
	stopLoad()
	load.Wait()
	if hasRecovered {
		a.resolvePending(func(o operation) operation { return []operation{o, buildCancel(o)}[loadRandom.IntN(2)] })
		if startMinority, _ := getFault("start-minority"); len(a.downValidators) > 0 {
			a.runEpisode(faultRandom, startMinority)
		}
		if a.typeScript != nil {
			a.finishTypeScript()
		}
		r.readFinalState(ctx)
		a.verifySavedReceipts()
	}
	finishHubs()
	a.submitters.Wait()
	stopReaders()
	readers.Wait()
	stopTypeScript()
	r.completeChain(ctx)
	if len(a.record.GatewayPayments) > 0 {
		a.decryptGatewayMemos()
	}
	a.record.Epochs = a.verifier.listEpochs()
	a.restartExited()
	require.NoError(a.t, a.network.KillAll())
	for _, v := range a.network.Validators {
		votes, err := readVotes(v.GetLogPath(), v.Index, sourceLog)
		if v.Index < len(a.validators) { // The candidate has a log only if it was admitted.
			require.NoError(a.t, err)
			a.recordSnapshots(v)
		}
		a.record.Votes = append(a.record.Votes, votes...)
	}
}
