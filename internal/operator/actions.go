package operator

import (
	"fmt"
	"slices"
	"strings"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/strict"
	"github.com/wickerline/wickerline/internal/ledger/governance"
)

// actionSyntaxes are the command-line forms of the actions: the kind, then its arguments.
var actionSyntaxes = [][]string{
	{governance.AdmitFirm, "DESCRIPTOR_FILE"},
	{governance.RemoveFirm, "NAME"},
	{governance.SetStake, "NAME", "STAKE"},
	{governance.SetSite, "NAME", "SITE"},
	{governance.SetAddress, "NAME", "HOST:PORT"},
	{governance.SetConsensusKey, "NAME", "PUBLIC_KEY"},
	{governance.SetPaymentKeys, "NAME", "PUBLIC_KEY,..."},
	{governance.SetKeyRole, "NAME", "KEY", "ROLE"},
	{governance.SetEncryptionKey, "NAME", "KEY"},
	{governance.SetIssuer, "DESCRIPTOR_FILE"},
	{governance.RemoveIssuer, "NAME"},
	{governance.AdmitParticipant, "DESCRIPTOR_FILE"},
	{governance.RemoveParticipant, "NAME"},
	{governance.SetSponsor, "NAME", "FIRM"},
	{governance.AppointAdministrator, "NAME", "PUBLIC_KEY,..."},
	{governance.AdmitObserver, "NAME", "SITE", "KEY"},
	{governance.RemoveObserver, "NAME"},
	{governance.AddCurrency, "CODE", "DECIMALS"},
	{governance.SetParameter, "PARAMETER", "VALUE"},
	{governance.ActivateProtocol, "VERSION", "HEIGHT"},
	{governance.DeclareProtocol, "NAME", "VERSION"},
	{governance.SetKeyAccounts, "NAME", "KEY", "ACCOUNTS"},
	{governance.AppointOperator, "THRESHOLD", "PUBLIC_KEY,..."},
	{governance.RemoveOperator},
	{governance.Suspend, "NAME", "SCOPE", "REASON"},
	{governance.Resume, "NAME"},
	{governance.AssignAgent, "NAME", "AGENT"},
	{governance.SetAgentAccount, "NAME", "AGENT", "CURRENCY", "ACCOUNT"},
	{governance.RemoveAgent, "NAME", "AGENT"},
	{governance.SetQuota, "MEMBER|'*'", "QUOTA", "VALUE"},
}

// DescribeActionSyntax returns one indented line per kind of action.
func DescribeActionSyntax() (description string) {
	for _, syntax := range actionSyntaxes {
		description += "  " + strings.Join(syntax, " ") + "\n"
	}
	return description
}

// ParseActions parses consecutive actions, each a kind followed by its arguments.
func ParseActions(words []string) (actions []governance.Action, err error) {
	for len(words) > 0 {
		index := slices.IndexFunc(actionSyntaxes, func(syntax []string) bool { return syntax[0] == words[0] })
		if index < 0 {
			return nil, fmt.Errorf("action %q is unknown; expected one of:\n%s", words[0], DescribeActionSyntax())
		}
		syntax, action := actionSyntaxes[index], governance.Action{Kind: words[0]}
		if len(words) < len(syntax) {
			return nil, fmt.Errorf("action %s lacks an argument; expected: %s", action.Kind, strings.Join(syntax, " "))
		}
		parsed := []governance.Action{action}
		for position := 1; position < len(syntax); position++ {
			if syntax[position] == "DESCRIPTOR_FILE" {
				parsed, err = readDescriptorActions(action.Kind, words[position])
			} else {
				err = parseArgument(&parsed[0], syntax[position], words[position])
			}
			if err != nil {
				return nil, fmt.Errorf("%s of action %s: %w", syntax[position], syntax[0], err)
			}
		}
		if err := validateActionValues(parsed[0]); err != nil {
			return nil, err
		}
		actions = append(actions, parsed...)
		words = words[len(syntax):]
	}
	return actions, nil
}

// readDescriptorActions returns the action of kind that adds a member, and the one for its encryption key.
func readDescriptorActions(kind, path string) ([]governance.Action, error) {
	descriptor, err := ReadDescriptor(path)
	if err != nil {
		return nil, err
	}
	actions := descriptor.ListActions()
	if actions[0].Kind != kind {
		return nil, fmt.Errorf("%s is a descriptor for the action %s", path, actions[0].Kind)
	}
	return actions, nil
}

func parseArgument(action *governance.Action, placeholder, text string) (err error) {
	switch placeholder {
	case "NAME", "CODE", "PARAMETER", "QUOTA":
		action.Name = text
	case "MEMBER|'*'":
		if text != "*" {
			action.Member = text
		}
	case "FIRM":
		action.Member = text
	case "SCOPE":
		action.Scope = text
	case "REASON":
		action.Reason = text
	case "AGENT":
		action.Code = chain.NormalizeAgentCode(text)
		err = chain.ValidateAgentCode(action.Code)
	case "CURRENCY":
		action.Currencies = []string{text}
	case "ACCOUNT", "ACCOUNTS":
		if text != "*" {
			action.Accounts = strings.Split(text, ",")
		}
	case "SITE":
		action.Site = text
	case "HOST:PORT":
		action.PeerAddress = text
	case "STAKE":
		action.Stake, err = strict.ParseUnsigned(text)
	case "HEIGHT":
		action.Height, err = strict.ParseUnsigned(text)
	case "DECIMALS", "VALUE", "VERSION", "THRESHOLD":
		action.Value, err = strict.ParseUnsigned(text)
	case "KEY":
		err = action.Key.UnmarshalText([]byte(text))
	case "ROLE":
		action.Role, err = parseKeyRole(text)
	case "PUBLIC_KEY":
		err = action.ConsensusKey.UnmarshalText([]byte(text))
	case "PUBLIC_KEY,...":
		for keyText := range strings.SplitSeq(text, ",") {
			var key chain.PublicKey
			if err := key.UnmarshalText([]byte(keyText)); err != nil {
				return err
			}
			action.PaymentKeys = append(action.PaymentKeys, key)
		}
	}
	return err
}
