package gateway

import (
	"net/http"
	"reflect"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/backoffice/btree"
	"github.com/wickerline/wickerline/internal/backoffice/history"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
)

// getPrivateField returns the address of a field of *owner. An index accepts only a file, which cannot be made to hang.
func getPrivateField[T any](owner any, name string) *T {
	return (*T)(reflect.ValueOf(owner).Elem().FieldByName(name).Addr().UnsafePointer())
}

// hungStorage completes no sync while isHung is set.
type hungStorage struct {
	btree.Storage
	isHung, hasHungSync atomic.Bool
}

func (s *hungStorage) Sync() error {
	for s.isHung.Load() {
		s.hasHungSync.Store(true)
		time.Sleep(100 * time.Millisecond)
	}
	return s.Storage.Sync()
}

func TestRequestsSucceedWhileACommitOfTheIndexHangs(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		var disk hungStorage
		d := startWithDependencies(t, func(index *history.Index) {
			storage := getPrivateField[btree.Storage](*getPrivateField[*btree.Tree](index, "tree"), "storage")
			disk.Storage = *storage
			*storage = &disk
		})
		disk.isHung.Store(true)
		defer disk.isHung.Store(false)
		time.Sleep(time.Minute)
		require.True(t, disk.hasHungSync.Load())
		d.checkValidRequests(listValidRequests(t))
		require.Equal(t, http.StatusOK, d.sendPayment(buildInput("b", "1"), "").statusCode)
		d.requireCredited(300)
	})
}

// startWithHungRead holds the index's lock, as a read from a hung disk does. Its caller needs real time, since
// goroutines then wait for a mutex.
func startWithHungRead(t *testing.T) (d *dependencies, endRead func()) {
	d = startWithDependencies(t)
	d.isTimeReal = true
	mutex := getPrivateField[sync.RWMutex](d.index, "mutex")
	mutex.Lock()
	endRead = sync.OnceFunc(mutex.Unlock)
	t.Cleanup(endRead)
	return d, endRead
}

func TestHungReadOfTheIndexIsNamedAndRefusesNoValidRequest(t *testing.T) {
	t.Parallel()
	d, endRead := startWithHungRead(t)
	d.waitForCause("check its disk")
	d.checkValidRequests(listValidRequests(t))
	endRead()
	apitest.WaitUntil(t, func() bool { return d.sendRequest("GET", "/readyz", "", "").statusCode == http.StatusOK })
	apitest.WaitUntil(t, func() bool { return d.sendPayment(buildInput("b", "1"), "").statusCode == http.StatusOK })
}

// Expected: 503 at the end of the wait.
func TestKnownIssueRequestOutlastsItsWaitWhileAReadOfTheIndexHangs(t *testing.T) {
	t.Parallel()
	d, endRead := startWithHungRead(t)
	var isReadEnded atomic.Bool
	time.AfterFunc(time.Second, func() {
		isReadEnded.Store(true)
		endRead()
	})
	d.requestEvents("", "wait=0s")
	require.True(t, isReadEnded.Load())
}
