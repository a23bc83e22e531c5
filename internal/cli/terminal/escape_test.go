package terminal

import (
	"bytes"
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestEscapeTextReplacesControlCharacters(t *testing.T) {
	require.Equal(t, `Müller 請求 \u001b[2J\u0000\u000d\n\t\u007f\u009b\u202e\udb40\udc41`+"\ufffd",
		EscapeText("Müller 請求 \x1b[2J\x00\r\n\t\x7f\u009b\u202e\U000e0041\xff"))
}

func TestWriterKeepsTheValueOfJSONInWritesOfAnySize(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		expected := []string{rapid.String().Draw(t, "text") + "\u202e"}
		document, err := json.MarshalIndent(expected, "", "\t")
		require.NoError(t, err)
		var output bytes.Buffer
		writer := NewWriter(&output)
		for len(document) > 0 {
			size, err := writer.Write(document[:rapid.IntRange(1, len(document)).Draw(t, "size")])
			require.NoError(t, err)
			document = document[size:]
		}
		require.NotContains(t, output.String(), "\u202e")
		var decoded []string
		require.NoError(t, json.Unmarshal(output.Bytes(), &decoded))
		require.Equal(t, expected, decoded)
	})
}
