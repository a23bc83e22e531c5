package devnet

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

const (
	// DefaultFirstGatewayPort is the port on which `wickerline gateway` listens by default.
	DefaultFirstGatewayPort = 7380
	agentsFileName          = "agents.csv"
)

// Gateway controls one `wickerline gateway` of a firm. AdminAddress is the address of its whole interface.
type Gateway struct {
	*Validator
	// Token has the rights to read and to pay. All instances of a firm share it.
	Token string
}

// GetURL returns the root of the gateway's interface.
func (g *Gateway) GetURL() string { return "http://" + g.AdminAddress }

// GetFirmBIC returns the BIC of the firm with the given index in the agent file of every Gateway.
func GetFirmBIC(index int) string { return fmt.Sprintf("WICKDEFF%03d", index) }

// GetTokensPath returns the token file of the firm's gateways.
func (m *Member) GetTokensPath() string { return filepath.Join(m.Directory, m.Name+".tokens") }

// AddGateway returns the control of a further, stopped gateway of the firm or participant with index. It listens on the
// first free port from firstPort, or on a random one for 0. Call it before any concurrent use of n.
func (n *Network) AddGateway(index, firstPort int, flags ...string) (*Gateway, error) {
	firm, sponsor := n.GetMember(index), n.FindSponsor(index)
	name := firm.Name + "-gateway"
	for number := 2; n.findGateway(name) != nil; number++ {
		name = fmt.Sprintf("%s-gateway-%d", firm.Name, number)
	}
	ports, err := n.reservation.reserveFreePorts(firstPort, 1)
	if err != nil {
		return nil, err
	}
	member := &Member{
		Name: name, Site: firm.Site, AdminAddress: joinAddress(loopbackHost, ports[0]),
		Directory: filepath.Join(n.Directory, name),
	}
	token, err := loadToken(firm.GetTokensPath())
	if err = errors.Join(err, os.MkdirAll(member.Directory, 0o700), n.writeAgents()); err != nil {
		return nil, err
	}
	if n.IsEmulated {
		if err := n.startForwarder(member, member.AdminAddress); err != nil {
			return nil, err
		}
	}
	arguments := slices.Concat([]string{
		"gateway", "--profile", firm.GetProfilePath(), "--endpoint", strings.Join(n.ListEndpoints(sponsor), ","),
		"--listen", member.AdminAddress, "--index", filepath.Join(member.Directory, firm.Name+".index"),
		"--agents", filepath.Join(n.Directory, agentsFileName),
	}, flags)
	gateway := &Gateway{Token: token, Validator: &Validator{
		Member: member, network: n, binaryPath: n.Validators[sponsor].binaryPath, arguments: arguments, isGateway: true,
	}}
	n.gateways = append(n.gateways, gateway.Validator)
	return gateway, nil
}

func (n *Network) findGateway(name string) *Validator {
	if index := slices.IndexFunc(n.gateways, func(v *Validator) bool { return v.Name == name }); index >= 0 {
		return n.gateways[index]
	}
	return nil
}

// StartGateways adds and starts one gateway for each of firmIndexes, and waits until they are ready.
func (n *Network) StartGateways(ctx context.Context, firmIndexes []int, firstPort int) (gateways []*Gateway, err error) {
	var processes []*Validator
	for _, index := range firmIndexes {
		gateway, err := n.AddGateway(index, firstPort)
		if err == nil {
			err = gateway.Start()
		}
		if err != nil {
			return nil, err
		}
		gateways = append(gateways, gateway)
		processes = append(processes, gateway.Validator)
	}
	return gateways, n.WaitUntilReady(ctx, processes...)
}

// loadToken returns the last token of the file at path, which it creates if necessary.
func loadToken(path string) (string, error) {
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		text = fmt.Appendf(nil, "read,pay %s\n", rand.Text())
		err = os.WriteFile(path, text, 0o600)
	}
	trimmed := strings.TrimSpace(string(text))
	return trimmed[strings.LastIndex(trimmed, " ")+1:], err
}

// writeAgents maps the BIC of each firm to its first account in each currency.
func (n *Network) writeAgents() error {
	path := filepath.Join(n.Directory, agentsFileName)
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	text := []byte("agent,currency,account\n")
	isListed := make(map[[2]string]bool)
	for _, account := range n.Genesis.Accounts {
		firm, _, _ := strings.Cut(account.Account, "/")
		if key := [2]string{firm, account.Currency}; !isListed[key] {
			isListed[key] = true
			if index, err := n.FindMember(firm); err == nil {
				text = fmt.Appendf(text, "%s,%s,%s\n", GetFirmBIC(index), account.Currency, account.Account)
			}
		}
	}
	return os.WriteFile(path, text, 0o644)
}
