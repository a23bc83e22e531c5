// Runs the TypeScript client for the audit: typescript_client.mjs DIST_DIRECTORY SETTINGS_JSON.
// Each input line is a submission. Each output line is its result, a list of balances, an entry or an error.
import { readFileSync } from "node:fs";
import { createInterface } from "node:readline";
import { setTimeout } from "node:timers/promises";
import { pathToFileURL } from "node:url";

const importModule = (name) => import(pathToFileURL(`${process.argv[2]}/src/${name}.js`));
const sdk = await importModule("index");
const { decode } = await importModule("codec");
const { readOperation } = await importModule("operation");

const settings = JSON.parse(process.argv[3]);
const verifier = new sdk.Verifier(sdk.parseGenesis(readFileSync(settings.GenesisPath, "utf8")));
const clients = new Map(
  Object.entries(settings.KeyPaths).map(([signer, keyPath]) => {
    const key = sdk.SigningKey.parsePem(readFileSync(keyPath, "utf8"));
    const options = { endpoints: settings.Endpoints, timeoutMs: settings.TimeoutMs, acceptsIncompleteHistory: true };
    return [signer, new sdk.Client({ verifier, signer, key, ...options })];
  }),
);

function writeLine(value) {
  console.log(JSON.stringify(value, (_, field) => (typeof field === "bigint" ? Number(field) : field)));
}

function describeReceipt(receipt) {
  return receipt && { Receipt: sdk.encodeReceipt(receipt).toString("base64"), Outcome: receipt.result.outcome };
}

async function submitOperation({ Signer, Operation, Memo, DebtorName }) {
  let operation = decode(Buffer.from(Operation, "base64"), readOperation);
  if (Memo) {
    // The client encrypts, and its result must equal the audit's.
    const { encryptedDetails: _, ...rest } = operation;
    const elements = [{ name: "Dbtr", children: [{ name: "Nm", text: DebtorName }] }];
    operation = { ...rest, memo: Memo, details: { elements } };
  }
  return describeReceipt(await clients.get(Signer).submitOperation(operation));
}

async function readBalances({ Signer }) {
  const answer = { Accounts: {} };
  for await (const { name, balance, held, requiresHolds, height } of clients.get(Signer).listAccounts()) {
    answer.Accounts[name] = { Balance: balance, Held: held, RequiresHolds: requiresHolds };
    answer.Height = height;
  }
  return answer;
}

async function streamEntries(firm) {
  for (let after = "0"; ; await setTimeout(100)) {
    try {
      for await (const { cursor, account, amount, receipt } of clients.get(firm).streamEntries({ after })) {
        after = cursor;
        if (amount !== 0n) writeLine({ Entry: { Height: receipt.commit.header.height, Account: account, Amount: amount } });
      }
    } catch (error) {
      const isPruned = error.cause instanceof sdk.PrunedError;
      writeLine({ Error: `${error.name}: ${error.message}`, IsPruned: isPruned });
      if (isPruned) return;
    }
  }
}

if (settings.StreamedFirm) streamEntries(settings.StreamedFirm);
for await (const line of createInterface({ input: process.stdin })) {
  const call = JSON.parse(line);
  (call.Operation ? submitOperation : readBalances)(call).then(
    (answer) => writeLine({ Number: call.Number, ...answer }),
    (error) =>
      writeLine({
        Number: call.Number,
        Error: `${error.name}: ${error.message}`,
        IsPending: error instanceof sdk.PendingError,
        ...describeReceipt(error.cause?.receipt),
      }),
  );
}
process.exit(0);
