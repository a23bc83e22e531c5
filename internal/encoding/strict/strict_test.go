package strict

import (
	"errors"
	"log/slog"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
)

type sampleMember struct {
	Stake   uint8    `json:"stake"`
	Balance int64    `json:"balance,string"`
	Note    string   `json:"note,omitempty"`
	Keys    []string `json:"keys"`
}

type sampleFile struct {
	Name    string         `json:"name"    toml:"name"`
	Members []sampleMember `json:"members"`
	API     struct {
		RequireTLS bool              `toml:"require_tls"`
		Limit      int               `toml:"limit,omitempty"`
		Level      slog.Level        `toml:"level"`
		Addresses  map[string]string `toml:"addresses,omitempty"`
	} `json:"-" toml:"api"`
}

const sampleJSON = `{
  "name": "a",
  "members": [
    {"stake": 1, "balance": "5", "keys": null},
    {"stake": 2,
     "balance": "6"}
  ]
}
`

const sampleTOML = `name = "a"

[api]
require_tls = true
limit = 5
addresses = { Acme = "x:1" }
`

func listSavedForms(t *testing.T, text string) []string {
	utf16Text, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
	require.NoError(t, err)
	return []string{text, "\ufeff" + text, strings.ReplaceAll(text, "\n", "\r\n"), utf16Text}
}

func TestFilesDecodeAsEditorsSaveThem(t *testing.T) {
	for _, text := range listSavedForms(t, sampleJSON) {
		var file sampleFile
		require.NoError(t, DecodeJSON([]byte(text), &file))
		require.Equal(t, []sampleMember{{Stake: 1, Balance: 5}, {Stake: 2, Balance: 6}}, file.Members)
	}
	for _, text := range listSavedForms(t, sampleTOML) {
		var file sampleFile
		require.NoError(t, DecodeTOML([]byte(text), &file))
		require.True(t, file.API.RequireTLS)
		require.Equal(t, map[string]string{"Acme": "x:1"}, file.API.Addresses)
	}
}

func TestJSONErrorsNameTheirLine(t *testing.T) {
	for _, row := range [][3]string{
		{`"stake": 2,`, `"stake": 2, "STAKE": 3,`, `line 5: unknown key "STAKE"; expected one of: stake, balance`},
		{`"6"`, `"6", "stake": 2`, `line 6: key "stake" is repeated`},
		{`"stake": 2,`, ``, `line 5: key "stake" is missing in members`},
		{`"stake": 2`, `"stake": null`, `line 5: stake has the value null; expected an integer from 0 to 255`},
		{`"stake": 2`, `"stake": 256`, `line 5: stake has the value 256`},
		{`"stake": 2`, `"stake": 2.5`, `line 5: stake has the value 2.5`},
		{`"stake": 2`, `"stake": 02`, `line 5: invalid JSON`},
		{`"6"`, `6`, `line 6: balance has the value 6; expected a 64-bit integer in a string`},
		{`"6"`, `"06"`, `line 6: balance has the value "06"`},
		{`null`, `[null]`, `line 4: keys has the value null; expected a string`},
		{`"6"}`, `"6"},`, `invalid JSON`},
		{`"a"`, "\"\xff\"", `line 2: invalid JSON`},
		{"]\n}", "]\n}\n}", `line 9: data follows`},
		{"]\n}\n", "]", `line 7: the file ends`},
		{sampleJSON, "", `line 1: the file ends`},
		{sampleJSON, "[]", `line 1: the file has the value []; expected an object`},
	} {
		require.ErrorContains(
			t,
			DecodeJSON([]byte(strings.Replace(sampleJSON, row[0], row[1], 1)), new(sampleFile)),
			row[2],
		)
	}
}

func TestTOMLErrorsNameTheirLine(t *testing.T) {
	for _, row := range [][3]string{
		{`limit = 5`, `REQUIRE_TLS = false`, `line 5: unknown key "api.REQUIRE_TLS"`},
		{`limit = 5`, `require_tls = false`, `line 5: `},
		{`limit = 5`, "[API]\nrequire_tls = false", `line 5: unknown key "API"`},
		{"\n[api]\nrequire_tls = true", "\napi = { Require_TLS = false }", `line 3: unknown key "api.Require_TLS"`},
		{`limit = 5`, `limit = 010`, `line 5: `},
		{`limit = 5`, `limit = "5"`, `line 5: `},
		{`limit = 5`, `limit = 0`, `line 5: api.limit must not be zero`},
		{`limit = 5`, `level = "loud"`, `line 5: `},
		{`limit = 5`, `limit.value = 5`, `line 5: api.limit takes a value, not a table`},
		{`[api]`, `[[api]]`, `line 3: `},
	} {
		err := DecodeTOML([]byte(strings.Replace(sampleTOML, row[0], row[1], 1)), new(sampleFile))
		require.ErrorContains(t, err, row[2], row[1])
	}
}

func TestValidationErrorsGetTheLineOfTheirPath(t *testing.T) {
	invalid := errors.New("invalid")
	err := AddJSONLines(
		[]byte(sampleJSON),
		WithPath(errors.Join(WithPath(invalid, "balance"), WithPath(invalid, "note")), "members", 1),
	)
	require.EqualError(t, err, "line 6: invalid\nline 5: invalid")
	require.ErrorIs(t, err, invalid)
	require.EqualError(t, AddTOMLLines([]byte(sampleTOML), WithPath(invalid, "api", "limit")), "line 5: invalid")
	require.EqualError(t, AddTOMLLines([]byte(sampleTOML), WithPath(invalid, "absent")), "invalid")
}

func TestValidatePort(t *testing.T) {
	for _, address := range []string{":1", "[::1]:65535", "https://host:443"} {
		require.NoError(t, ValidatePort("address", address))
	}
	for _, address := range []string{
		"", "7400", "host:", "host:0", "host:79030", "host:0740", "host:+1", "host:https",
	} {
		require.Error(t, ValidatePort("address", address), address)
	}
}

func FuzzDecode(f *testing.F) {
	f.Add([]byte(sampleJSON))
	f.Add([]byte(sampleTOML))
	f.Fuzz(func(t *testing.T, data []byte) {
		if err := DecodeJSON(data, new(sampleFile)); err != nil {
			require.ErrorContains(t, err, "line ")
		}
		if err := DecodeTOML(data, new(sampleFile)); err != nil {
			require.ErrorContains(t, err, "line ")
		}
	})
}
