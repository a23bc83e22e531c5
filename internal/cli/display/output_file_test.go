package display

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOutputReplacesOnlyAnEarlierOutput(t *testing.T) {
	for content, isReplaceable := range map[string]bool{
		"":                                     true,
		"line,id,outcome,reason\n":             true,
		"\ufeff\"line\";\"id\";outcome;reason": true,
		"sep=;\r\nline;id;outcome;reason\r\n":  true,
		"\xff\xfea\x00\t\x00b\x00\t\x00c\x00\t\x00d\x00": true,
		"<?xml version=\"1.0\"?>\n<Document/>":           true,
		"{\n  \"operation\": {}}":                        true,
		"123456\n":                                       false,
		"<7,{x\n":                                        false,
		"correct horse, battery staple\n":                false,
		"read,pay token\n":                               false,
		"signer = \"firm-000\"\n":                        false,
		"-----BEGIN PRIVATE KEY-----\n":                  false,
		"\x00\x01":                                       false,
	} {
		path := filepath.Join(t.TempDir(), "file")
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		require.Equal(t, isReplaceable, checkReplaceable(path) == nil, "%q", content)
	}
}
