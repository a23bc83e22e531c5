package iso20022

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzReadCarriedDocument(f *testing.F) {
	f.Add([]byte(`<Document xmlns="urn:iso:std:iso:20022:tech:xsd:camt.056.001.08"><FIToFIPmtCxlReq><Assgnmt><Id>1</Id>
</Assgnmt><Undrlyg><TxInf><OrgnlIntrBkSttlmAmt Ccy="EUR">1.5</OrgnlIntrBkSttlmAmt></TxInf></Undrlyg></FIToFIPmtCxlReq>
</Document>`))
	f.Fuzz(func(t *testing.T, text []byte) {
		if details, err := ReadCarriedDocument(text); err == nil {
			messageName, root := FindCarriedDocument(details)
			require.NotEmpty(t, messageName)
			require.NotNil(t, root)
		}
	})
}
