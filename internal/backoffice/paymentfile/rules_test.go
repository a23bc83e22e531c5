package paymentfile

import (
	"fmt"
	"strings"
	"testing"

	"github.com/pelletier/go-toml/v2"
	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/client"
)

func buildFileWithColumn(name string, values ...string) string {
	text := strings.TrimSpace(csvHeader) + "," + name + "\n"
	for _, value := range values {
		text += plainRow + "," + value + "\n"
	}
	return text
}

// parseSuggestedRules decodes the profile line at the end of the only problem.
func parseSuggestedRules(t *testing.T, actual *contents) (rules client.FileRules) {
	t.Helper()
	requireProblems(t, actual, "the import does not know")
	_, setting, _ := strings.Cut(actual.problems[0], "in the profile: ")
	require.NoError(t, toml.Unmarshal([]byte(setting), &rules))
	return rules
}

func buildSinglePaymentMessage() string {
	return buildMessage("", 1, buildTransaction("<TxId>a</TxId>", "EUR", "1", ""))
}

func buildAllianceEnvelope(header string) string {
	return `<DataPDU xmlns="urn:swift:saa:xsd:saa.2.0"><Header>` + header + "</Header><Body>" +
		buildSinglePaymentMessage() + "</Body></DataPDU>"
}

func TestUnknownContentIsRefusedUntilTheSuggestedLineNamesIt(t *testing.T) {
	message := buildSinglePaymentMessage()
	for _, text := range []string{
		buildFileWithColumn("State", "REVERTED"), buildFileWithColumn("zahlen", "nein"),
		buildFileWithColumn("decision", "Block trade"), buildFileWithColumn("instruction", "not provided"),
		buildFileWithColumn("comment,Ausführung", ","), buildFileWithColumn(`"it's ""\x"""`, "1"),
		"Nicht zahlen\n" + csvHeader + plainRow, "TEST FILE,,\nMode: Test\n" + csvHeader + plainRow,
		"<Rejected>" + message + "</Rejected>", `<Envelope state="draft">` + message + "</Envelope>",
		"<Envelope>draft" + message + "</Envelope>", "<Envelope>" + message + "<Storno/></Envelope>",
		buildAllianceEnvelope("<Message><SignatureValue>" + strings.Repeat("QUJD", 500) + "</SignatureValue></Message>"),
	} {
		options := Options{Agents: readTestAgents(t)}
		options.Rules = parseSuggestedRules(t, readText(t, text, options))
		actual := readText(t, text, options)
		requireProblems(t, actual)
		require.Len(t, actual.payments, 1, text)
	}
}

func TestRulesCoverOnlyWhatTheyName(t *testing.T) {
	options := Options{Agents: readTestAgents(t), Rules: client.FileRules{
		IgnoredColumns: []string{"cost_center", "*"}, IgnoredTitles: []string{"Exported 26/01/2027", "*"},
		IgnoredElements: []string{"/Envelope/Header", "*"},
	}}
	requireProblems(t, readText(t, "exported;1/2/2028;;\n"+buildFileWithColumn("Cost Center", "7"), options))
	require.Equal(t, []string{"cost_center", "*", "hold"},
		parseSuggestedRules(t, readText(t, buildFileWithColumn("hold", ""), options)).IgnoredColumns)
	requireProblems(t, readText(t, "Exported 26/01/2027 draft\n"+csvHeader+plainRow, options), "ignore_titles")
	requireProblems(t, readTemplate(t, options, "Envelope", "<Header><Hold/></Header>"), "/Envelope/Header/Hold")
}

func TestRequiredValueOfAColumn(t *testing.T) {
	options := Options{Rules: client.FileRules{
		RequiredValues: map[string]string{"status": "approved", "/Envelope/Mode": "live"},
	}}
	actual := readText(t, buildFileWithColumn("Status", " Approved", "REVERTED", ""), options)
	requireProblems(t, actual, `line 3: "status" is "REVERTED"`, `line 4: "status" is ""`)
	require.Len(t, actual.payments, 1)
	requireProblems(t, readText(t, buildFileWithColumn("status,STATUS", "approved,void"), options), `is "void"`)
	requireProblems(t, readText(t, csvHeader+plainRow, options), `lacks the column "status"`)
	options.Rules.IgnoredColumns = []string{"status"}
	requireProblems(t, readText(t, buildFileWithColumn("status", "void"), options), `is "void"`)
}

func TestRequiredValueOfAnEnvelopeElement(t *testing.T) {
	options := Options{Agents: readTestAgents(t), Rules: client.FileRules{
		RequiredValues: map[string]string{"status": "approved", "/Envelope/Mode": "live"},
	}}
	requireProblems(t, readTemplate(t, options, "Envelope", "<Mode>LIVE</Mode>"))
	requireProblems(t, readText(t, buildSinglePaymentMessage(), options))
	for content, expected := range map[string]string{
		"<Mode>test</Mode>": `is "test"`, "<Mode/>": `is ""`, "<Mode>live</Mode><Mode>x</Mode>": `is "x"`,
		"": `lacks "/Envelope/Mode"`,
	} {
		requireProblems(t, readTemplate(t, options, "Envelope", content), expected)
	}
}

func TestRequiredValueCannotBeSkipped(t *testing.T) {
	readEnvelope := func(required, content string) *contents {
		return readTemplate(t, Options{Rules: client.FileRules{
			RequiredValues:  map[string]string{required: "live"},
			IgnoredElements: []string{"/Envelope/Batch/Mode", "/Envelope/Batch/ID"},
		}}, "Envelope", content)
	}
	const live, unmarked = "<Batch><Mode>live</Mode></Batch>", "<Batch><ID>2</ID></Batch>"
	requireProblems(t, readEnvelope("/Envelope/Batch/Mode", live+live))
	requireProblems(t, readEnvelope("/Envelope/Batch/Mode", live+unmarked), "lacks")
	requireProblems(t, readEnvelope("/Envelope/Batch/Mode", unmarked+live), "lacks")
	for _, misspelled := range []string{"/envelope/Batch/Mode", "Envelope/Batch/Mode"} {
		requireProblems(t, readEnvelope(misspelled, "<Batch><Mode>x</Mode></Batch>"), `exactly "/Envelope"`)
	}
}

func TestSwiftReportsAndCopiesAreNoInstructions(t *testing.T) {
	options := Options{Agents: readTestAgents(t), Rules: client.FileRules{
		IgnoredElements: []string{"/DataPDU/Header/TransmissionReport/Status", allianceContextPath},
	}}
	buildContext := func(value string) string {
		return "<Message><InterfaceInfo><MessageContext>" + value + "</MessageContext></InterfaceInfo></Message>"
	}
	for _, header := range []string{
		"<TransmissionReport><Status>NetworkAcked</Status></TransmissionReport>", "<DeliveryReport/>",
		buildContext("Copy"),
	} {
		requireProblems(t, readText(t, buildAllianceEnvelope(header), options), "not an instruction")
	}
	requireProblems(t, readText(t, buildAllianceEnvelope(buildContext("Original")), options))
}

func TestMessageAboutUnknownContentIsBounded(t *testing.T) {
	var elements strings.Builder
	for index := range 10 * maxUnknownNames {
		fmt.Fprintf(&elements, "<e%d/>", index)
	}
	rules := parseSuggestedRules(t, readTemplate(t, Options{}, "Envelope", elements.String()))
	require.Len(t, rules.IgnoredElements, maxUnknownNames)
}

func TestUnnamedColumnMustBeEmpty(t *testing.T) {
	header := strings.TrimSpace(csvHeader) + ",\n"
	for _, row := range []string{plainRow, plainRow + ","} {
		actual := readText(t, header+row, Options{})
		requireProblems(t, actual)
		require.Len(t, actual.payments, 1)
	}
	requireProblems(t, readText(t, header+plainRow+",x", Options{}), `column 8 has the value "x" and no name`)
	requireProblems(t, readText(t, header+plainRow+"\n"+plainRow+",", Options{}), "8 cells instead of 7")
}

func TestRowsThatAreNoPaymentsNameTheCause(t *testing.T) {
	for row, expected := range map[string]string{
		"Total,,,,1.00,,": "row of totals", "text,date,account,account,EUR,code,": "units",
		strings.TrimSpace(csvHeader): "repeated column names", "```": "a total or a note",
	} {
		requireProblems(t, readText(t, csvHeader+plainRow+"\n"+row, Options{}), expected)
	}
}

func TestAgentFileRefusesUnknownColumns(t *testing.T) {
	const text = "agent,currency,account,closed\nACMEDEFF,EUR,acme/EUR,yes\n"
	_, err := Options{}.ReadAgentMap(strings.NewReader(text))
	require.ErrorContains(t, err, "ignore_columns = ['closed']")
	agents, err := Options{Rules: client.FileRules{
		IgnoredColumns: []string{"closed"}, RequiredValues: map[string]string{"status": "approved"},
	}}.ReadAgentMap(strings.NewReader(text))
	require.NoError(t, err)
	require.Len(t, agents, 1)
}
