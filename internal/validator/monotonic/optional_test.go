package monotonic

import (
	"testing"
	"time"
)

func TestZeroIsATime(t *testing.T) {
	var optional Optional
	if optional.IsSet() || optional.IsReached(time.Hour) || optional.GetOr(time.Second) != time.Second {
		t.Fatalf("the zero value %+v is set", optional)
	}
	optional.Set(0)
	if stored := optional.SetIfAbsent(time.Second); stored != 0 || !optional.IsReached(0) {
		t.Fatalf("after Set(0), SetIfAbsent returned %v and the value is %+v", stored, optional)
	}
	optional.Clear()
	if _, isSet := optional.Get(); isSet {
		t.Fatal("the value is set after Clear")
	}
}
