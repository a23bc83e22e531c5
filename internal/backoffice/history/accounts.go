package history

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"go.etcd.io/bbolt"

	"github.com/wickerline/wickerline/client"
)

// storedAccount is an account after its last indexed entry.
type storedAccount struct {
	client.Account
	entryCount uint64
}

func (a storedAccount) getEntries(transaction *bbolt.Tx) series {
	return series{transaction.Bucket(entriesBucket), append([]byte(a.Name), 0), a.entryCount}
}

func putAccount(transaction *bbolt.Tx, account storedAccount) error {
	body := append(encodeUint64(uint64(account.Balance)), account.Currency...)
	return putRecord(transaction.Bucket(accountsBucket), record{[]byte(account.Name), body, account.entryCount})
}

func decodeAccount(key, value []byte) (storedAccount, error) {
	r, err := decodeRecord(key, value)
	if err != nil {
		return storedAccount{}, err
	}
	return storedAccount{client.Account{Name: string(key), Currency: string(r.body[8:]), Balance: int64(binary.BigEndian.Uint64(r.body))}, r.number}, nil
}

func getAccount(transaction *bbolt.Tx, name string) (account storedAccount, exists bool, err error) {
	value := transaction.Bucket(accountsBucket).Get([]byte(name))
	if value == nil {
		return storedAccount{Account: client.Account{Name: name}}, false, nil
	}
	account, err = decodeAccount([]byte(name), value)
	return account, true, err
}

// visitAccounts visits every account in order of name, and fails if one is missing.
func (x *Index) visitAccounts(transaction *bbolt.Tx, visit func(storedAccount) error) error {
	var previousKey []byte
	var count uint64
	err := transaction.Bucket(accountsBucket).ForEach(func(key, value []byte) error {
		account, err := decodeAccount(key, value)
		if err != nil {
			return err
		}
		if bytes.Compare(previousKey, key) >= 0 {
			return newDamageError("account %s is out of order", key)
		}
		previousKey = key
		count++
		return visit(account)
	})
	if err == nil && count != x.state.AccountCount {
		err = newDamageError("it has %d accounts; expected %d", count, x.state.AccountCount)
	}
	return err
}

// findAccount reports an account as absent only after it has seen all the others.
func (x *Index) findAccount(transaction *bbolt.Tx, name string) (storedAccount, error) {
	account, exists, err := getAccount(transaction, name)
	if exists {
		return account, err
	}
	err = x.visitAccounts(transaction, func(other storedAccount) error {
		if other.Name == name {
			return newDamageError("the search for account %s fails", name)
		}
		return nil
	})
	if err == nil {
		err = fmt.Errorf("%s has no account %.80q up to height %d", x.state.Firm, name, x.state.Height)
	}
	return account, err
}
