package pkcs11

import (
	"bytes"
	"crypto"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"time"
)

const (
	// HelperName is the program that loads the module. Its argument is the URI. It writes a Reply with the public key,
	// and then one with the signature for each message that it reads, all as JSON values.
	HelperName = "wickerline-pkcs11"
	// helperTimeout bounds a login or a signature.
	helperTimeout = 10 * time.Second
)

// Reply is the helper's output. It exits after an Error.
type Reply struct {
	Data  []byte `json:"data,omitempty"`
	Error string `json:"error,omitempty"`
	// IsPINRejected means that a further login would fail too, and could lock the PIN.
	IsPINRejected bool `json:"pin_rejected,omitempty"`
}

// ErrPINRejected is wrapped by the error for a wrong, locked or expired PIN.
var ErrPINRejected = errors.New("no further login is tried until this program restarts")

// Key is a crypto.Signer that is safe for concurrent use. After a failure it starts a new helper, so it outlasts a
// restart of the token.
type Key struct {
	uri       string
	publicKey ed25519.PublicKey

	mutex  sync.Mutex
	helper *helper // nil after a failure.
	// permanentErr is set by Close and by a rejected PIN.
	permanentErr error
}

// Open logs in to the token of uri and finds its key. The helper ends with Close, or with this process.
func Open(uri string) (*Key, error) {
	if _, err := ParseURI(uri); err != nil {
		return nil, err
	}
	k := &Key{uri: uri}
	if err := k.startHelper(); err != nil {
		return nil, err
	}
	return k, nil
}

// Public implements crypto.Signer.
func (k *Key) Public() crypto.PublicKey { return k.publicKey }

// Sign implements crypto.Signer for pure Ed25519.
func (k *Key) Sign(_ io.Reader, message []byte, options crypto.SignerOpts) ([]byte, error) {
	if options.HashFunc() != 0 {
		return nil, fmt.Errorf("PKCS#11 key signs whole messages, not %s digests", options.HashFunc())
	}
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.helper != nil {
		if signature, err := k.requestSignature(message); err == nil {
			return signature, nil
		} // The token may have closed an idle session, so a new one gets a second attempt.
	}
	if err := k.startHelper(); err != nil {
		return nil, err
	}
	return k.requestSignature(message)
}

// Close ends the helper.
func (k *Key) Close() error {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.permanentErr = fmt.Errorf("PKCS#11 key: %w", os.ErrClosed)
	k.stopHelper()
	return nil
}

func (k *Key) requestSignature(message []byte) ([]byte, error) {
	signature, err := k.helper.exchange(append([]byte{}, message...))
	if err != nil {
		k.stopHelper()
	}
	return signature, err
}

func (k *Key) startHelper() (err error) {
	if k.permanentErr != nil {
		return k.permanentErr
	}
	if k.helper, err = startHelper(k.uri); err != nil {
		return err
	}
	publicKey, err := k.helper.exchange(nil)
	switch {
	case errors.Is(err, ErrPINRejected):
		k.permanentErr = err
	case err != nil:
	case len(publicKey) != ed25519.PublicKeySize || k.publicKey != nil && !bytes.Equal(publicKey, k.publicKey):
		err = fmt.Errorf("PKCS#11 token has the public key %x; expected the Ed25519 key %x", publicKey, k.publicKey)
	case k.publicKey == nil:
		k.publicKey = publicKey
	}
	if err != nil {
		k.stopHelper()
	}
	return err
}

func (k *Key) stopHelper() {
	if k.helper != nil {
		_ = k.helper.input.Close() // The helper logs out and exits.
		defer k.helper.killAfterTimeout().Stop()
		_ = k.helper.command.Wait()
		k.helper = nil
	}
}

type helper struct {
	command *exec.Cmd
	input   io.WriteCloser
	output  *json.Decoder
}

// findHelper looks beside this program first, so that a service needs no PATH.
func findHelper() (string, error) {
	if executable, err := os.Executable(); err == nil {
		if path, err := exec.LookPath(filepath.Join(filepath.Dir(executable), HelperName)); err == nil {
			return path, nil
		}
	}
	path, err := exec.LookPath(HelperName)
	if err != nil {
		return "", fmt.Errorf("a PKCS#11 key needs the program %s beside this one or on PATH: %w", HelperName, err)
	}
	return path, nil
}

func startHelper(uri string) (*helper, error) {
	path, err := findHelper()
	if err != nil {
		return nil, err
	}
	command := exec.Command(path, uri)
	command.Stderr = os.Stderr
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	if err = errors.Join(inputErr, outputErr); err == nil {
		err = command.Start()
	}
	if err != nil {
		return nil, fmt.Errorf("start %s: %w", path, err)
	}
	return &helper{command, input, json.NewDecoder(output)}, nil
}

func (h *helper) killAfterTimeout() *time.Timer {
	return time.AfterFunc(helperTimeout, func() { _ = h.command.Process.Kill() })
}

// exchange sends message, unless it is nil, and returns the data of the next reply.
func (h *helper) exchange(message []byte) (_ []byte, err error) {
	defer h.killAfterTimeout().Stop()
	if message != nil {
		err = json.NewEncoder(h.input).Encode(message)
	}
	var reply Reply
	if err == nil {
		err = h.output.Decode(&reply)
	}
	switch {
	case err != nil:
		return nil, fmt.Errorf("%s has ended, or did not answer within %s: %w", HelperName, helperTimeout, err)
	case reply.IsPINRejected:
		return nil, fmt.Errorf("PKCS#11: %s; %w", reply.Error, ErrPINRejected)
	case reply.Error != "":
		return nil, fmt.Errorf("PKCS#11: %s", reply.Error)
	}
	return reply.Data, nil
}
