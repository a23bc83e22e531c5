package audit

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

var importCount = flag.Int("imports", 2, "least number of files in TestConcurrentImportsPayOnce")

const (
	importPaymentCount = 2000
	importAgents       = "agent,currency,account\nPAYRDEFF,EUR,firm-000/EUR\nPAYEFRPP,EUR,firm-001/EUR\n"
	importHeaderFormat = `<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08"><FIToFICstmrCdtTrf>` +
		`<GrpHdr><MsgId>m</MsgId><CreDtTm>%s</CreDtTm><NbOfTxs>%d</NbOfTxs></GrpHdr>`
	importPaymentFormat = `<CdtTrfTxInf><PmtId><EndToEndId>order-%[1]s</EndToEndId><TxId>tx-%[1]s</TxId>%[2]s</PmtId>` +
		`<IntrBkSttlmAmt Ccy="EUR">0.01</IntrBkSttlmAmt><ChrgBr>SLEV</ChrgBr><Dbtr><Nm>Debtor</Nm></Dbtr>` +
		`<DbtrAgt><FinInstnId><BICFI>PAYRDEFF</BICFI></FinInstnId></DbtrAgt>` +
		`<CdtrAgt><FinInstnId><BICFI>PAYEFRPP</BICFI></FinInstnId></CdtrAgt><Cdtr><Nm>Creditor</Nm></Cdtr></CdtTrfTxInf>`
)

// Two machines of one firm, each with its own index, import the same payments at once: one with a UETR and
// a TxId, and one with the TxId alone. The test continues until the ledger has answered one of the forms as a duplicate.
func TestConcurrentImportsPayOnce(t *testing.T) {
	network := devnettest.Start(t, devnet.Options{ConfigOverrides: strings.Split(*settings, ";")})
	payee := devnettest.NewClient(t, network, 1)
	getBalance := func() int64 {
		account, _, err := payee.GetAccount(devnettest.NewContext(t), "firm-001/EUR")
		require.NoError(t, err)
		return account.Balance
	}
	expectedBalance := getBalance()
	random := rand.New(rand.NewPCG(*seed, 0))
	directories := []string{t.TempDir(), t.TempDir()}
	duplicateCount := 0
	var countedHeight uint64
	fileCount := 0
	for start := time.Now(); fileCount < *importCount || duplicateCount == 0; fileCount++ {
		require.True(t, fileCount < *importCount || time.Since(start) < devnettest.Timeout, "no import met the other")
		var group sync.WaitGroup
		createdAt := time.Now()
		for index, directory := range directories {
			writeImportFiles(t, directory, fileCount, createdAt, index == 0)
			firstTimeout := time.Duration(random.Int64N(int64(3 * time.Second)))
			group.Go(func() { importUntilSettled(t, network, directory, firstTimeout) })
		}
		time.Sleep(time.Duration(random.Int64N(int64(time.Second))))
		killed := random.Perm(len(network.Validators))[:1+random.IntN(len(network.Validators))]
		for _, index := range killed {
			assert.NoError(t, network.Validators[index].Kill())
		}
		for _, index := range killed {
			assert.NoError(t, network.Validators[index].Start())
		}
		group.Wait()
		expectedBalance += importPaymentCount
		require.Eventually(t, func() bool { return getBalance() >= expectedBalance }, devnettest.Timeout, time.Second/10)
		height := payee.GetVerifiedHeight()
		err := payee.ReadBlocks(devnettest.NewContext(t), countedHeight+1, height, func(block *client.CommittedBlock) error {
			results := block.Results
			for _, batch := range block.Batches {
				for index, operation := range batch.Operations {
					if results[index].Outcome == client.OutcomeDuplicate && operation.Kind == client.KindTransfer {
						duplicateCount++
					}
				}
				results = results[len(batch.Operations):]
			}
			return nil
		})
		require.NoError(t, err)
		countedHeight = height
	}
	// A new receipt puts the client's reads above every block that the imports have seen.
	_, err := payee.Cancel(devnettest.NewContext(t), "last", time.Now().UnixMilli())
	require.NoError(t, err)
	require.Equal(t, expectedBalance, getBalance())
	t.Logf("%d payments; %d transfers were duplicates", fileCount*importPaymentCount, duplicateCount)
}

func writeImportFiles(t *testing.T, directory string, fileNumber int, createdAt time.Time, hasUETR bool) {
	document := fmt.Appendf(nil, importHeaderFormat, createdAt.Format(time.RFC3339), importPaymentCount)
	for index := range importPaymentCount {
		var element string
		if hasUETR {
			element = "<UETR>" + uuid.NewString() + "</UETR>"
		}
		document = fmt.Appendf(document, importPaymentFormat, fmt.Sprint(fileNumber, "-", index), element)
	}
	document = append(document, "</FIToFICstmrCdtTrf></Document>"...)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "payments.xml"), document, 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "agents.csv"), []byte(importAgents), 0o600))
}

// importUntilSettled repeats the command, as its manual prescribes. The first process is killed after firstTimeout.
func importUntilSettled(t *testing.T, network *devnet.Network, directory string, firstTimeout time.Duration) {
	const exitNotSettled = 4
	for timeout, start := firstTimeout, time.Now(); time.Since(start) < devnettest.Timeout; timeout = devnettest.Timeout {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		command := exec.CommandContext(ctx, devnettest.BuildBinary(t), "import", "payments.xml", "--agents", "agents.csv",
			"--profile", network.Members[0].GetProfilePath(), "--index", "index", "--results", "results.csv")
		command.Dir = directory
		output, err := command.CombinedOutput()
		cancel()
		if err == nil || !assert.NotEqual(t, exitNotSettled, command.ProcessState.ExitCode(), "%s", output) {
			return
		}
		time.Sleep(100 * time.Millisecond)
	}
	t.Errorf("the import in %s has not settled within %v", directory, devnettest.Timeout)
}
