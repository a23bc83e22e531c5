package paymentfile

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func buildAddress(name, bic string) string {
	return "<" + name + "><FIId><FinInstnId><BICFI>" + bic + "</BICFI></FinInstnId></FIId></" + name + ">"
}

func TestFileThatIsMarkedAsATestHasNoPayments(t *testing.T) {
	for typeName, marks := range map[string][]string{
		"AppHdr": {
			"<BizSvc>TEST</BizSvc>", "<BizSvc>swift.finplus!pf</BizSvc>", "<BizSvc>boe.chaps.test.01</BizSvc>",
			"<MktPrctc><Regy>r</Regy><Id>frb.fedwire.pilot</Id></MktPrctc>",
			buildAddress("Fr", "ACMEDEF0"), buildAddress("To", "ZYEXXEM0XXX"),
			"<Fr><OrgId><Id><OrgId><AnyBIC>ACMEDEF0</AnyBIC></OrgId></Id></OrgId></Fr>",
			"<Rltd><BizSvc>TEST</BizSvc></Rltd>",
		},
		"Envelope": {
			"<TstCode>T</TstCode>", "<TstInd>true</TstInd>", "<TestFlag>X</TestFlag>", "<Test/>",
			"<IsTraining>true</IsTraining>",
			"<TestOrProd>T</TestOrProd>", "<Production>false</Production>", "<TestIndicator><Cd>T</Cd></TestIndicator>",
			"<Environment>TEST</Environment>", "<Env>UAT</Env>", "<UsageIndicator>T</UsageIndicator>",
			"<NetworkInfo><Service>swift.finplus!pc</Service></NetworkInfo>", "<Service>esmig.t2.iast!pu</Service>",
			"<Service>swift.finplus!x</Service>", "<SndgInst>ACMEDEF0</SndgInst>", "<RcvgInst>EBAPFRP0XXX</RcvgInst>",
			"<Sender><DN>ou=xxx,o=acmedef0,o=swift</DN></Sender>", "<Receiver><BIC12>ACMEDEF0AXXX</BIC12></Receiver>",
			"<Action>http://docs.oasis-open.org/ebxml-msg/ebms/v3.0/ns/core/200704/test</Action>",
			`<Header test="true"/>`, `<Header environment="sandbox"/>`, `<Mode value="T"/>`,
			"<Remark>Test file</Remark>",
		},
		"SttlmInf": {"<ClrSys><Prtry>RT1-TEST</Prtry></ClrSys>"},
		"GrpHdr":   {"<PmtTpInf><LclInstrm><Prtry>TEST</Prtry></LclInstrm></PmtTpInf>"},
		"CdtTrfTxInf": {
			"<PmtTpInf><CtgyPurp><Cd>TEST</Cd></CtgyPurp></PmtTpInf>",
			"<InstgAgt><FinInstnId><BICFI>ACMEDEF0</BICFI></FinInstnId></InstgAgt>",
		},
		"TxInf": {"<OrgnlTxRef><DbtrAgt><FinInstnId><BIC>ACMEDEF0</BIC></FinInstnId></DbtrAgt></OrgnlTxRef>"},
	} {
		for _, mark := range marks {
			problems := readTemplate(t, Options{}, typeName, mark).problems
			if assert.Len(t, problems, 1, mark) {
				assert.Contains(t, problems[0], "marks the file as a test", mark)
			}
		}
	}
}

func TestProductionMarksAndCustomersWordsMarkNoTest(t *testing.T) {
	for typeName, texts := range map[string][]string{
		"AppHdr": {
			"<BizSvc>PROD</BizSvc>", "<BizSvc>swift.cbprplus.02</BizSvc>", "<BizMsgIdr>TEST-1</BizMsgIdr>",
			buildAddress("Fr", "TESTDE21"),
		},
		"Envelope": {
			"<TstCode>P</TstCode>", "<Test>false</Test>", "<Production>true</Production>",
			"<FileRef>ABCDEFG0123</FileRef>",
			"<Service>swift.finplus</Service>", "<Environment>PRODUCTION</Environment>", "<Type>Latest</Type>",
			"<Sender><DN>ou=xxx,o=acmedeff,o=swift</DN></Sender>", `<Header xmlns="urn:test" test="no"/>`,
		},
		"CdtTrfTxInf": {"<Cdtr><Nm>Test</Nm></Cdtr>", "<RmtInf><Ustrd>TEST</Ustrd></RmtInf>"},
	} {
		for _, text := range texts {
			assert.Empty(t, readTemplate(t, Options{}, typeName, text).problems, text)
		}
	}
}

func TestCSVFileThatIsMarkedAsATestHasNoPayments(t *testing.T) {
	const text = "id,created_at,debit_account,credit_account,amount,currency,{column}\n" +
		"a,2027-01-06,acme/EUR,beta/EUR,1.00,EUR,{value}\n"
	readMarked := func(title, column, value string) *contents {
		return readText(t, title+strings.NewReplacer("{column}", column, "{value}", value).Replace(text), Options{})
	}
	for _, marked := range []*contents{
		readMarked("", "Environment", "test"), readMarked("", "test_mode", "Y"),
		readMarked("TEST FILE,,\n", "note", ""),
		readMarked("Mode: Test\n", "note", ""),
	} {
		requireProblems(t, marked, "marks the file as a test")
	}
	require.Empty(t, readMarked("Test Labs Ltd\n", "Environment", "production").problems)
}
