package ledger

import (
	"math"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/statetree"
)

// idHeightPrefix starts the records that map an ordinal of idLog to a height that no earlier record of the log exceeds.
// There is one for the end of each live sealed segment, and one for the end of the log at the activation of protocol 4.
const idHeightPrefix = "id-height/"

func getIDHeightKey(ordinal uint64) string {
	return idHeightPrefix + chain.EncodeRecordInteger(int64(ordinal))
}

// updateForgottenHeight maintains the records under idHeightPrefix at the start of next, a child of base. It returns a
// height above which idLog has every record.
func updateForgottenHeight(records *recordWriter, base, next *state) uint64 {
	log, baseLog := next.logs[idLog], base.logs[idLog]
	if log.Active.First != baseLog.Active.First || !base.getProtocol().BoundsPreconditions {
		records.put(getIDHeightKey(log.GetEnd()), chain.EncodeRecordInteger(int64(base.height)))
	}
	firstLiveKey := getIDHeightKey(log.GetFirstLive())
	if log.GetFirstLive() == 0 {
		return 0
	}
	if log.GetFirstLive() != baseLog.GetFirstLive() {
		for _, record := range statetree.Records.List(base.records, idHeightPrefix, firstLiveKey, math.MaxInt) {
			records.delete(record.Key)
		}
	}
	return uint64(chain.DecodeRecordInteger(records.list(firstLiveKey, idHeightPrefix+"\xff", 1)[0].Value))
}
