package api_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/node/api/apitest"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

func TestEveryReadOfThePresentPassesTheBarrierUnlessItNamesABound(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{Age: time.Minute})
		fieldsByMethod := map[string]string{
			"GetAccount": `"name": "firm-000/account-0",`, "ListAccounts": "", "ListCurrencies": "", "ListMembers": "",
			"GetBlock": "", "ListEvidence": "", "ListHolds": `"firm": "firm-000",`,
			"ListEntries":        `"firm": "firm-000",`,
			"GetOperationStatus": `"signer": "firm-000", "id": "unused",`,
			"GetPaymentState":    `"signer": "firm-000", "id": "unused",`,
			"FindConsumedIds":    `"signer": "firm-000", "ids": ["unused"],`,
			"GetChangeStatus":    `"digest": "` + strings.Repeat("A", 43) + `=",`,
			"ListSchemeRecords":  "",
			"GetDeclaration":     `"firm": "firm-000",`,
		}
		// A new call belongs to the table above, unless its answer does not age.
		// StreamBlocks shares the code of GetBlock.
		otherMethods := []string{
			"Submit", "SubmitStream", "GetFreshnessProof", "StreamBlocks", "GetHistorySegment", "ListEpochChanges",
			"ListApiAddresses", "GetNodeStatus", "GetAncestryProof",
		}
		methods := apiv1.File_wickerline_v1_api_proto.Services().Get(0).Methods()
		for index := range methods.Len() {
			if name := string(methods.Get(index).Name()); !slices.Contains(otherMethods, name) {
				require.Contains(t, fieldsByMethod, name)
			}
		}
		for method, fields := range fieldsByMethod {
			postRequest := func(bound string) int {
				url := fmt.Sprintf("http://%s/wickerline.v1.SettlementService/%s", network.Validators[0].GetAddress(),
					method)
				response, err := newHTTP1Client(t).Post(url, "application/json",
					strings.NewReader("{"+fields+bound+"}"))
				require.NoError(t, err)
				require.NoError(t, response.Body.Close())
				return response.StatusCode
			}
			network.HasNoQuorum.Store(false)
			network.BarrierCount.Store(0)
			require.Equal(t, http.StatusOK, postRequest(`"minHeight": 0`), method)
			require.EqualValues(t, 1, network.BarrierCount.Load(), method)
			network.HasNoQuorum.Store(true)
			require.Equal(t, http.StatusServiceUnavailable, postRequest(`"minHeight": 0`), method)
			require.Equal(t, http.StatusServiceUnavailable, postRequest(`"minHeight": 1, "maxStalenessMs": 1000`),
				method)
			require.Equal(t, http.StatusOK, postRequest(`"minHeight": 1`), method)
			require.Equal(t, http.StatusOK, postRequest(`"maxStalenessMs": 3600000`), method)
		}
	})
}
