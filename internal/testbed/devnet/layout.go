package devnet

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/node/home"
	"github.com/wickerline/wickerline/internal/testbed/wan"
)

// Files of a network's directory, which also has genesis.json and one home per firm.
const (
	manifestFileName  = "devnet.json"
	manifestVersion   = 1
	issuerKeyFileName = "issuer.key"
	paymentKeyPath    = home.KeyDirectoryName + "/payment.key"
)

// ErrNoNetwork means that a directory holds no generated network.
var ErrNoNetwork = errors.New("directory holds no network")

// Member is one firm of a generated network.
type Member struct {
	Name        string `json:"name"`
	Site        string `json:"site"`
	PeerAddress string `json:"peer_address"`
	// Machine is the number of the emulated machine in Site. It is 0 unless the topology has a queue for each machine.
	Machine int `json:"machine,omitempty"`
	// APIAddress takes plain HTTP if it is a loopback address, and mutual TLS otherwise. With emulated
	// links, reach it through Network.GetDialer.
	APIAddress string `json:"api_address"`
	// AdminAddress is a loopback address. With emulated links, the Network forwards it into the site.
	AdminAddress string `json:"admin_address"`
	// SignerAddress is the loopback address of the firm's remote signer, if it has one.
	SignerAddress string `json:"signer_address,omitempty"`

	Index      int               `json:"-"`
	Directory  string            `json:"-"` // The validator's home.
	PaymentKey *chain.PrivateKey `json:"-"`
}

// GetPaymentKeyPath returns the file that holds PaymentKey.
func (m *Member) GetPaymentKeyPath() string { return filepath.Join(m.Directory, paymentKeyPath) }

// manifest is the content of devnet.json.
type manifest struct {
	Version     int       `json:"version"`
	IsEmulated  bool      `json:"emulated"`
	HasHosts    bool      `json:"hosts"`
	TopologyCSV string    `json:"topology,omitempty"`
	Members     []*Member `json:"members"`
	Observers   []*Member `json:"observers,omitempty"`
}

// Layout is a generated network on disk. Its directory can be copied to other machines.
type Layout struct {
	Directory string
	Genesis   *chain.Genesis
	ChainID   chain.Hash
	// Verifier is shared by the clients of Network.GetClientConfig.
	Verifier *client.Verifier
	// Topology may be nil. IsEmulated says whether the sites are namespaces on this machine.
	Topology   *wan.Topology
	IsEmulated bool
	// HasHosts says that the addresses came from Options.Hosts.
	HasHosts bool
	// Members holds the validators of the genesis file, in its order, and then the candidates.
	Members []*Member
	// Observers have no payment key.
	Observers []*Member
	// Participants have only a name, a site and a payment key. Their indexes follow those of Members.
	Participants []*Member
	IssuerKey    *chain.PrivateKey
}

// Generate writes a network into directory, which must be absent or empty, without starting it.
// Use Create for a network on this machine: it keeps the chosen ports reserved.
func Generate(directory string, options Options) (*Layout, error) {
	reservation := new(portReservation)
	defer reservation.release()
	return generateLayout(directory, options, reservation)
}

func generateLayout(directory string, options Options, reservation *portReservation) (*Layout, error) {
	options, err := options.applyDefaults()
	if err != nil {
		return nil, err
	}
	if entries, _ := os.ReadDir(directory); len(entries) > 0 {
		return nil, fmt.Errorf("directory %s must be absent or empty", directory)
	}
	var ports []int
	if len(options.Hosts) > 0 {
		ports = options.listHostPorts()
	} else if ports, err = reservation.reserveFreePorts(options.FirstPort, options.countPorts()); err != nil {
		return nil, err
	}

	// Everything is built and validated in memory first, so that bad options leave no files.
	contents := manifest{
		Version: manifestVersion, IsEmulated: options.isEmulated(), HasHosts: len(options.Hosts) > 0,
		Members: make([]*Member, options.countHomes()),
	}
	configs, consensusKeys := make([]home.Config, options.countHomes()), make([]*chain.PrivateKey, options.countHomes())
	for index := range contents.Members {
		if contents.Members[index], configs[index], err = options.buildMember(index,
			ports[index*portsPerValidator:]); err != nil {
			return nil, err
		}
		consensusKeys[index] = options.deriveKey(GetFirmName(index), "consensus")
	}
	if options.Topology != nil {
		contents.TopologyCSV = string(options.Topology.Source)
	}
	issuerKey := options.deriveKey(IssuerName, "payment")
	genesis := buildGenesis(options, contents.Members, consensusKeys, issuerKey)
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return nil, err
	}
	if err := home.WriteGenesis(filepath.Join(directory, home.GenesisFileName), genesis); err != nil {
		return nil, err
	}
	for index, member := range contents.Members {
		member.Directory = filepath.Join(directory, member.Name)
		if err := errors.Join(home.Create(member.Directory, configs[index], consensusKeys[index]),
			home.WriteKey(member.GetPaymentKeyPath(), member.PaymentKey)); err != nil {
			return nil, err
		}
		if options.HasRemoteSigners {
			if err := member.createSigner(ports[len(ports)-options.countHomes()+index]); err != nil {
				return nil, err
			}
		}
	}
	if err := options.writeParticipantKeys(directory, genesis); err != nil {
		return nil, err
	}
	observerPorts := ports[portsPerValidator*options.countHomes():]
	if contents.Observers, err = options.createObservers(directory, observerPorts); err != nil {
		return nil, err
	}
	data, err := json.MarshalIndent(contents, "", " ")
	if err = errors.Join(err, home.WriteKey(filepath.Join(directory, issuerKeyFileName), issuerKey)); err != nil {
		return nil, err
	}
	if err := os.WriteFile(filepath.Join(directory, manifestFileName), data, 0o644); err != nil {
		return nil, err
	}
	layout, err := LoadLayout(directory)
	if err != nil {
		return nil, err
	}
	return layout, layout.writeProfiles()
}

func buildGenesis(
	options Options, members []*Member, consensusKeys []*chain.PrivateKey, issuerKey *chain.PrivateKey,
) *chain.Genesis {
	issuer := chain.Issuer{Name: IssuerName, PaymentKeys: []chain.PublicKey{issuerKey.GetPublicKey()}}
	for _, currency := range options.Currencies {
		issuer.Currencies = append(issuer.Currencies, currency.Code)
	}
	genesis := &chain.Genesis{
		Version: chain.FormatVersion, Name: "devnet", Time: options.GenesisTime.UTC(),
		PipelineDepth: options.PipelineDepth, Parameters: options.Parameters,
		Currencies: options.Currencies, Issuers: []chain.Issuer{issuer}, Accounts: options.Accounts,
		Participants: options.buildParticipants(), Quotas: options.Quotas,
	}
	for index, member := range members[:options.ValidatorCount] {
		validator := chain.Validator{
			Name: member.Name, Site: member.Site, Stake: options.Stakes[index%len(options.Stakes)],
			ConsensusKey: consensusKeys[index].GetPublicKey(), PeerAddress: member.PeerAddress,
		}
		genesis.Firms = append(genesis.Firms, chain.Firm{
			Validator: validator, PaymentKeys: []chain.PublicKey{member.PaymentKey.GetPublicKey()},
		})
		if !slices.Contains(genesis.Sites, member.Site) {
			genesis.Sites = append(genesis.Sites, member.Site)
		}
	}
	if options.Topology != nil {
		genesis.Sites = slices.DeleteFunc(options.Topology.FindShortestTour(), func(site string) bool {
			return !slices.Contains(genesis.Sites, site)
		})
	}
	return genesis
}

// LoadLayout reads the network in directory. It returns ErrNoNetwork if none was generated there.
func LoadLayout(directory string) (*Layout, error) {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	contents, err := readManifest(filepath.Join(directory, manifestFileName))
	if err != nil {
		return nil, err
	}
	layout := &Layout{
		Directory: directory, IsEmulated: contents.IsEmulated, HasHosts: contents.HasHosts, Members: contents.Members,
	}
	if contents.TopologyCSV != "" || contents.IsEmulated {
		if layout.Topology, err = wan.ParseTopology([]byte(contents.TopologyCSV)); err != nil {
			return nil, fmt.Errorf("topology in %s: %w", manifestFileName, err)
		}
	}
	if layout.Genesis, err = home.ReadGenesis(layout.GetGenesisPath()); err != nil {
		return nil, err
	}
	if layout.Verifier, err = client.NewVerifier(layout.Genesis); err != nil {
		return nil, err
	}
	layout.ChainID = layout.Verifier.GetChainID()
	for index, member := range layout.Members {
		member.Index, member.Directory = index, filepath.Join(directory, member.Name)
		if member.PaymentKey, err = home.ReadKey(member.GetPaymentKeyPath()); err != nil {
			return nil, err
		}
	}
	if err := layout.loadParticipants(); err != nil {
		return nil, err
	}
	layout.Observers = contents.Observers
	for _, observer := range layout.Observers {
		observer.Directory = filepath.Join(directory, observer.Name)
	}
	layout.IssuerKey, err = home.ReadKey(filepath.Join(directory, issuerKeyFileName))
	return layout, err
}

func readManifest(path string) (contents manifest, err error) {
	data, err := os.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) {
		return contents, fmt.Errorf("%w: %w", ErrNoNetwork, err)
	}
	if err == nil {
		err = json.Unmarshal(data, &contents)
	}
	if err == nil && (contents.Version != manifestVersion || len(contents.Members) == 0 ||
		slices.Contains(slices.Concat(contents.Members, contents.Observers), nil)) {
		err = fmt.Errorf("expected version %d and a list of members", manifestVersion)
	}
	if err != nil {
		return contents, fmt.Errorf("%s: %w", path, err)
	}
	return contents, nil
}

// GetGenesisPath returns the genesis file, which all homes share.
func (l *Layout) GetGenesisPath() string { return filepath.Join(l.Directory, home.GenesisFileName) }

// FindMember returns the index of the firm called name.
func (l *Layout) FindMember(name string) (int, error) {
	if index := slices.IndexFunc(l.Members, func(member *Member) bool { return member.Name == name }); index >= 0 {
		return index, nil
	}
	return 0, fmt.Errorf("unknown firm %q; the network has %s to %s", name, l.Members[0].Name,
		l.Members[len(l.Members)-1].Name)
}
