package remotesigner

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/crypto/externalkey"
	"github.com/wickerline/wickerline/internal/crypto/pkcs11"
)

func TestVendorLibraryMayPrintShareALoginOrLockItsPIN(t *testing.T) {
	uri, directory := createToken(t).generateKey("payment"), t.TempDir()
	modulePath := filepath.Join(directory, "vendor.so")
	runTool(t, "cc", "-shared", "-fPIC", "-DSOFTHSM_MODULE="+strconv.Quote(softHSMModule), "-o", modulePath,
		"testdata/vendor_module.c", "-ldl")
	uri = strings.Replace(uri, softHSMModule, modulePath, 1)
	resultPath := filepath.Join(directory, "result")
	t.Setenv("LOGIN_RESULT", resultPath)
	for name, code := range map[string]string{
		"CKR_PIN_LOCKED": "a4", "CKR_PIN_EXPIRED": "a3", "CKR_PIN_LEN_RANGE": "a2", "0x80000A01": "80000a01",
	} {
		logPath := filepath.Join(directory, name)
		t.Setenv("LOGIN_LOG", logPath)
		const alreadyLoggedIn = "100"
		require.NoError(t, os.WriteFile(resultPath, []byte(alreadyLoggedIn), 0o600))
		key, err := client.OpenPKCS11Key(uri)
		require.NoError(t, err)
		_, err = externalkey.SignMessage(key, []byte("message"))
		require.NoError(t, err)

		require.NoError(t, os.WriteFile(resultPath, []byte(code), 0o600))
		for range 5 {
			_, err = externalkey.SignMessage(key, []byte("message"))
			require.ErrorIs(t, err, pkcs11.ErrPINRejected)
			require.ErrorContains(t, err, name)
		}
		require.NoError(t, key.Close())
		logins, err := os.ReadFile(logPath)
		require.NoError(t, err)
		require.Len(t, logins, 2, "one login that succeeds and one that fails")
	}
}

func TestEveryAttributeOfAURIMustMatch(t *testing.T) {
	uri := createToken(t).generateKey("payment")
	slots, err := exec.Command("softhsm2-util", "--show-slots").Output()
	require.NoError(t, err)
	slotID := string(regexp.MustCompile(`Slot (\d+)`).FindSubmatch(slots)[1])
	for selectors, expectedError := range map[string]string{
		"slot-id=" + slotID: "",
		"token=firm%20token;model=SoftHSM%20v2;manufacturer=SoftHSM%20project": "",
		"token=firm%20token;library-manufacturer=SoftHSM;type=private":         "",
		"token=firm%20token;model=Other":                                       "0 tokens match",
		"token=firm%20token;manufacturer=Other":                                "0 tokens match",
		"token=firm%20token;library-version=99":                                "0 tokens match",
		"token=firm%20token;slot-id=1" + slotID:                                "0 tokens match",
		"slot-id=0x1":                                                          "decimal",
		"token=firm%20token;type=cert":                                         "type must be",
	} {
		key, err := client.OpenPKCS11Key(strings.Replace(uri, "token=firm%20token", selectors, 1))
		if expectedError != "" {
			require.ErrorContains(t, err, expectedError, selectors)
			continue
		}
		require.NoError(t, err, selectors)
		require.NoError(t, key.Close())
	}
}
