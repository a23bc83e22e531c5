package gateway

import (
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/iso20022"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
)

// sendStream sends a request that openapi.yaml need not allow. Unless body is a *strings.Reader, it is chunked.
func (i *instance) sendStream(method, path, contentType string, body io.Reader) response {
	request, err := http.NewRequestWithContext(i.t.Context(), method, i.url+path, body)
	require.NoError(i.t, err)
	request.Header.Set("Authorization", "Bearer "+payToken)
	request.Header.Set("Content-Type", contentType)
	if _, hasLength := body.(*strings.Reader); !hasLength {
		request.TransferEncoding = []string{"chunked"}
	}
	received, err := i.httpClient.Do(request)
	require.NoError(i.t, err)
	defer received.Body.Close()
	data, err := io.ReadAll(received.Body)
	require.NoError(i.t, err)
	return response{received.StatusCode, data}
}

func TestBodyOfAnAnswerCountsInEachTransferEncoding(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := startNetwork(t)
		payer, payee := startInstance(t, network, 0), startInstance(t, network, 1)
		for index, row := range []struct {
			answer, body, contentType string
			expectedCode              int
			expectedText              string
		}{
			{"accept", `{"amount": "1.00"}`, mediaTypeJSON, http.StatusBadRequest, "amount"},
			{"accept", "amount=1.00", "text/plain", http.StatusUnsupportedMediaType, "Content-Type"},
			{"accept", "{}", mediaTypeJSON, http.StatusOK, statusSettled},
			{"accept", "", "", http.StatusOK, statusSettled},
			{"reject", `{"amount": "1.00"}`, mediaTypeJSON, http.StatusBadRequest, "amount"},
			{"reject", `{"reason_code": "AC04"}`, mediaTypeJSON, http.StatusOK, "AC04"},
			{"reject", "", "", http.StatusOK, statusFailed},
		} {
			for offset, body := range []io.Reader{strings.NewReader(row.body), io.MultiReader(strings.NewReader(row.body))} {
				reference, responses := sendHold(payer, payee, buildInput(fmt.Sprint("hold-", 2*index+offset), "2"))
				received := payee.sendStream("POST", "/v1/holds/"+reference+"/"+row.answer+"?wait=60s", row.contentType, body)
				require.Equal(t, row.expectedCode, received.statusCode, "%v: %s", row, received.body)
				require.Contains(t, string(received.body), row.expectedText)
				payee.answerHold(reference, "reject", "")
				<-responses
				payee.waitForEvents("", 2*(2*index+offset+1), "") // The next hold is then the next event.
			}
		}
		payer.requireCredited(4 * 200)
	})
}

func formatMessagePath(id string) string {
	return fmt.Sprintf("/v1/messages/%s?wait=60s&from=%s&to=%s&created_at=%s", id, debitAccount, creditAccount,
		url.QueryEscape(time.Now().Add(-time.Second).Format(time.RFC3339)))
}

func buildRecall(content string) string {
	return `<Document xmlns="urn:iso:std:iso:20022:tech:xsd:camt.056.001.08"><FIToFIPmtCxlReq>` + content +
		"</FIToFIPmtCxlReq></Document>"
}

// readNextEvent returns the XML feed's page with the event that send causes.
func (i *instance) readNextEvent(send func()) string {
	after := decodeResponse[eventPage](i.t, i.requestEvents("now", "wait=0s"), http.StatusOK).Next
	send()
	i.waitForEvents(after, 1, "")
	return string(i.requestEvents(after, "", "Accept", mediaTypeXML).body)
}

// Each operation that takes XML, with each place in which a request can name its encoding.
func TestNameArrivesUnchangedOrIsRefusedInEachEncoding(t *testing.T) {
	t.Parallel()
	const utf8Name, latin1Name = "Müller", "M\xfcller"
	declareEncoding := func(label string) string { return `<?xml version="1.0" encoding="` + label + `"?>` }
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := startNetwork(t)
		payer, payee := startInstance(t, network, 0), startInstance(t, network, 1)
		for index, row := range []struct {
			contentType, prefix, name string
			isValid                   bool
		}{
			{"application/xml", "", utf8Name, true},
			{"text/xml", declareEncoding("ISO-8859-1"), latin1Name, true},
			{"application/xml; charset=UTF-8", declareEncoding("ISO-8859-1"), utf8Name, true},
			{`application/xml; charset="utf8"`, declareEncoding("US-ASCII"), utf8Name, true},
			{"application/xml; charset=ISO-8859-1", "", latin1Name, true},
			{"application/xml; charset=ISO-8859-1", declareEncoding("UTF-8"), latin1Name, true},
			{"application/xml; charset=ISO-8859-1", byteOrderMark, utf8Name, true},
			{"application/xml; charset=ISO-8859-1", declareEncoding("UTF-8"), utf8Name, false},
			{"application/xml; charset=UTF-8", declareEncoding("ISO-8859-1"), latin1Name, false},
			{"application/xml; charset=US-ASCII", "", latin1Name, false},
			{"application/xml; charset=UTF-16", "", "Muller", false},
			{"application/xml; charset=unknown", "", "Muller", false},
			{"application/xml; charset", "", utf8Name, false},
			{"application/xml", declareEncoding("US-ASCII"), utf8Name, false},
			{"application/xml", declareEncoding("utf8"), latin1Name, false},
			{"application/xml", declareEncoding("Shift_JIS"), "M\x81", false},
			{"application/xml", `<?xml version="1.1"?>`, utf8Name, false},
		} {
			id, debtor := fmt.Sprint("id-", index), "<Dbtr><Nm>"+row.name+"</Nm></Dbtr>"
			payment := strings.NewReplacer("t-1</TxId><UETR>"+testUETR+"</UETR>", id+"</TxId>", "<DbtrAgt>",
				debtor+"<DbtrAgt>").Replace(buildPacs008())
			for _, request := range [][3]string{
				{"POST", "/v1/messages?wait=60s", payment}, {"PUT", formatMessagePath("recall-" + id), buildRecall(debtor)},
			} {
				sendRequest := func() response {
					return payer.sendStream(request[0], request[1], row.contentType, strings.NewReader(row.prefix+request[2]))
				}
				if !row.isValid {
					require.Equal(t, 4, sendRequest().statusCode/100, "%s %q", request[0], row)
					continue
				}
				require.Contains(t, payee.readNextEvent(func() {
					require.Equal(t, http.StatusOK, sendRequest().statusCode, "%s %q", request[0], row)
				}), "<Nm>"+utf8Name+"</Nm>", "%s %q", request[0], row)
			}
		}
	})
}

// listContent returns the names, attributes and texts of a recall in text, as a parser with namespaces sees them.
func listContent(t *testing.T, text string) (content []string) {
	decoder := xml.NewDecoder(strings.NewReader(text))
	for depth := 0; ; {
		token, err := decoder.Token()
		if errors.Is(err, io.EOF) {
			return content
		}
		require.NoError(t, err)
		switch token := token.(type) {
		case xml.StartElement:
			if depth > 0 || token.Name.Local == "FIToFIPmtCxlReq" {
				depth++
				content = append(content, fmt.Sprint(token.Name))
				for _, attribute := range token.Attr {
					if !iso20022.IsSchemaAttribute(attribute) {
						content = append(content, fmt.Sprint(attribute))
					}
				}
			}
		case xml.EndElement:
			if depth > 0 {
				depth--
				content = append(content, "end")
			}
		case xml.CharData:
			if depth > 0 && string(token) != "\n" {
				content = append(content, string(token))
			}
		}
	}
}

func TestCarriedDocumentArrivesUnchangedOrIsRefused(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := startNetwork(t)
		sender, recipient := startInstance(t, network, 0), startInstance(t, network, 1)
		plain := buildRecall("<Id>1</Id>")
		for index, document := range []string{
			buildRecall(`<Envlp><Fee xmlns="urn:example:fees" currency="CHF" note="a &lt; &quot;b">2.00</Fee></Envlp>`),
			buildRecall(`<e:Extension xmlns:e="https://example.com/a#"><e:Flag/><Id>1</Id><A xmlns=""/></e:Extension>`),
			buildRecall("<Nm> Ada&#13;\tLovelace </Nm>\n<Blank> </Blank><IntrBk><GrpHdr><MsgId>1</MsgId></GrpHdr></IntrBk>"),
			buildRecall(`<Envlp><Document xmlns="` + iso20022.NamespacePrefix + `supl.017.001.01"><Id>1</Id></Document></Envlp>`),
			buildRecall(`<Envlp><Document xmlns="urn:example:case"><Id>1</Id></Document></Envlp>`),
			"<Envelope><AppHdr><MsgDefIdr>camt.056.001.08</MsgDefIdr></AppHdr>" + plain + "</Envelope>",
			strings.NewReplacer("</", "</p:", "<", "<p:", "xmlns=", "xmlns:p=").Replace(plain),
		} {
			id := fmt.Sprint("recall-", index)
			page := recipient.readNextEvent(func() {
				decodeResponse[resultView](t, sender.sendRequest("PUT", formatMessagePath(id), payToken, document), http.StatusOK)
			})
			require.Equal(t, listContent(t, document), listContent(t, page))
			require.Contains(t, page, `counterparty="`+debitAccount+`" payer="firm-000" id="`+id+`"`)
		}
		for _, document := range []string{
			buildRecall("<Envlp><Document><Id>1</Id></Document></Envlp>"), buildRecall(`<Event xmlns=""/>`),
			buildRecall(`<Envlp><Document xmlns="` + iso20022.NamespacePrefix + `camt.054.001.08"/></Envlp>`),
			buildRecall(`<Envlp><Document xmlns="urn:example:case"><Ntry/></Document></Envlp>`),
			buildRecall("<Note>see <Id>1</Id> too</Note>"), buildRecall(`<Note xml:lang="de">Text</Note>`),
			buildRecall(`<Note xmlns="not a URI"/>`), buildRecall("<undeclared:Note/>"), buildRecall("<Note_1/>"),
			strings.Replace(plain, "<FIToFIPmtCxlReq", `<FIToFIPmtCxlReq urgent="true"`, 1),
			strings.Replace(plain, "camt.056", "camt.029", 1), plain + plain, buildPacs008(),
			"<Envelope><AppHdr><CpyDplct>COPY</CpyDplct></AppHdr>" + plain + "</Envelope>",
			"<Envelope><AppHdr><MsgDefIdr>pacs.008.001.08</MsgDefIdr></AppHdr>" + plain + "</Envelope>",
			"<Envelope><SendAt>2099-01-01</SendAt>" + plain + "</Envelope>",
		} {
			received := sender.sendRequest("PUT", formatMessagePath("refused"), payToken, document)
			require.Equal(t, http.StatusUnprocessableEntity, received.statusCode, document)
		}

		// The SDK does not check a document, and no sender may break the feed or add an event to it.
		for _, children := range [][]chain.Element{
			{{Name: "@xmlns", Text: "http://www.w3.org/2000/xmlns/"}}, {{Name: "@a", Text: "1"}, {Name: "@a", Text: "2"}},
			{{Name: "@xmlns"}, {Name: "Event", Text: "1"}},
		} {
			message := client.NewMessage(debitAccount, creditAccount, iso20022.BuildCarriedDetails("camt.056.001.08",
				chain.Element{Name: "FIToFIPmtCxlReq", Children: []chain.Element{{Name: "Note", Children: children}}}))
			message.Memo = "urgent"
			page := recipient.readNextEvent(func() {
				_, err := sender.client.Submit(t.Context(), message)
				require.NoError(t, err)
			})
			require.Contains(t, page, "<Note>")
			require.Contains(t, page, ` memo="urgent"`)
			require.NotContains(t, page, "<Event>")
		}
	})
}

func TestFeedNamesTheOriginalMessageWithoutAVersion(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		i := startInstance(t, startNetwork(t), 0)
		message := `<Document xmlns="` + iso20022.NamespacePrefix + `pacs.008.001.13">` + buildPacs008() + "</Document>"
		page := i.readNextEvent(func() { i.sendRequest("POST", "/v1/messages?hold=true&wait=1s", payToken, message) })
		require.Contains(t, page, "<OrgnlMsgNmId>pacs.008</OrgnlMsgNmId>")
	})
}

func TestBodyThatArrivesTooSlowlyMayBeSentAgain(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		i := startInstance(t, startNetwork(t), 0)
		body, writer := io.Pipe()
		defer writer.Close()
		received := i.sendStream("POST", "/v1/messages", mediaTypeXML, io.MultiReader(strings.NewReader("<"), body))
		require.Equal(t, http.StatusServiceUnavailable, received.statusCode, "%s", received.body)
	})
}
