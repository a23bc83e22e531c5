package paymentfile

import (
	"testing"

	"github.com/stretchr/testify/assert"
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
			"<TstCode>T</TstCode>",
			"<NetworkInfo><Service>swift.finplus!pc</Service></NetworkInfo>", "<Service>esmig.t2.iast!pu</Service>",
			"<Service>swift.finplus!x</Service>", "<SndgInst>ACMEDEF0</SndgInst>", "<RcvgInst>EBAPFRP0XXX</RcvgInst>",
			"<Sender><DN>ou=xxx,o=acmedef0,o=swift</DN></Sender>", "<Receiver><BIC12>ACMEDEF0AXXX</BIC12></Receiver>",
		},
		"SttlmInf": {"<ClrSys><Prtry>RT1-TEST</Prtry></ClrSys>"},
		"GrpHdr":   {"<PmtTpInf><LclInstrm><Prtry>TEST</Prtry></LclInstrm></PmtTpInf>"},
		"CdtTrfTxInf": {
			"<PmtTpInf><SvcLvl><Prtry>PILOT</Prtry></SvcLvl></PmtTpInf>",
			"<PmtTpInf><LclInstrm><Prtry>inst-uat</Prtry></LclInstrm></PmtTpInf>",
			"<PmtTpInf><LclInstrm><Prtry>INST-CERT</Prtry></LclInstrm></PmtTpInf>",
			"<PmtTpInf><LclInstrm><Prtry>CERT-TEST</Prtry></LclInstrm></PmtTpInf>",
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
		"CdtTrfTxInf": {
			"<Cdtr><Nm>Test</Nm></Cdtr>", "<RmtInf><Ustrd>TEST</Ustrd></RmtInf>",
			"<PmtTpInf><LclInstrm><Prtry>CERT-CHQ</Prtry></LclInstrm></PmtTpInf>",
		},
	} {
		for _, text := range texts {
			var options Options
			if typeName == "Envelope" {
				options.Rules = parseSuggestedRules(t, readTemplate(t, options, typeName, text))
			}
			assert.Empty(t, readTemplate(t, options, typeName, text).problems, text)
		}
	}
}
