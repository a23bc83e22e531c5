// Package iso20022test builds ISO 20022 samples, and checks documents against the published schemas.
package iso20022test

import (
	"bytes"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/backoffice/iso20022"
)

// sampleTexts has a value of every type of text.
var sampleTexts = strings.Fields(`Müller&Co TEXT 1.5 1 2020-01-06 2020-01-06T09:30:00Z 09:30:00Z DE EUR
	ACMEDEFF ADDR DOCT +49-30 LETT
	529900T8BM49AURSDO55 DE89370400440532013000 DUPL CLRG HIGH RTGS DEBT CHQB PHOA MM01 FAXI MSIN RADM CRDT
	0b9f2d4e-1c3a-4e5f-8a7b-6c5d4e3f2a1b`)

// BuildSample returns an element with all that its type allows. variant selects the field of each choice.
func BuildSample(name string, elementType *iso20022.Type, variant int) chain.Element {
	element := chain.Element{Name: name}
	for index, field := range elementType.Fields {
		if !field.IsOfOtherVersion && (!elementType.IsChoice || index == variant%len(elementType.Fields)) {
			element.Children = append(element.Children, BuildSample(field.Name, field.Type, variant))
		}
	}
	for _, text := range sampleTexts {
		if element.Text = text; elementType.IsValid(&element) || elementType.IsAny() {
			return element
		}
	}
	element.Text = ""
	return element
}

// FormatXML returns element as XML on one line.
func FormatXML(element chain.Element) string {
	var attributes, content string
	for _, child := range element.Children {
		if name, isAttribute := strings.CutPrefix(child.Name, "@"); isAttribute {
			attributes += " " + name + `="` + child.Text + `"`
		} else {
			content += FormatXML(child)
		}
	}
	return "<" + element.Name + attributes + ">" + strings.ReplaceAll(element.Text, "&", "&amp;") + content + "</" +
		element.Name + ">"
}

// optionalSchemas names the messages whose schema may be missing from $WICKERLINE_ISO20022_DIRECTORY, since CI has none.
var optionalSchemas = []string{"camt.053.001.02", "camt.054.001.08", "pacs.004.001.09"}

// locateSchema returns an error if $WICKERLINE_ISO20022_DIRECTORY is not set or lacks an optional schema. If it lacks
// another one, the test fails.
func locateSchema(t *testing.T, messageName string) (path string, err error) {
	t.Helper()
	directory := os.Getenv("WICKERLINE_ISO20022_DIRECTORY")
	if directory == "" {
		return "", errors.New("WICKERLINE_ISO20022_DIRECTORY is not set")
	}
	path = filepath.Join(directory, "xsd", messageName+".xsd")
	if _, err = os.Stat(path); !slices.Contains(optionalSchemas, messageName) {
		require.NoError(t, err, "WICKERLINE_ISO20022_DIRECTORY lacks the schema of %s", messageName)
	}
	return path, err
}

// FindSchema returns the path of the schema of messageName, or skips the test. The schemas are not redistributed.
func FindSchema(t *testing.T, messageName string) string {
	t.Helper()
	path, err := locateSchema(t, messageName)
	if err != nil {
		t.Skip(err)
	}
	return path
}

// CheckSchema validates document with xmllint. If locateSchema returns an error, it logs that and the test continues.
func CheckSchema(t *testing.T, messageName string, document []byte) {
	t.Helper()
	path, err := locateSchema(t, messageName)
	if err != nil {
		t.Logf("skipping the schema check of %s: %v", messageName, err)
		return
	}
	command := exec.Command("xmllint", "--noout", "--nonet", "--schema", path, "-")
	command.Stdin = bytes.NewReader(document)
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s: %s", messageName, output)
}
