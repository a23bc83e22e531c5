// main.go on a TypeScript SDK: sdk_payer.mjs SDK_DIRECTORY GENESIS_FILE KEY_FILE HOST:PORT...
import { readFileSync } from "node:fs";
import { createInterface } from "node:readline";
import { pathToFileURL } from "node:url";

const [sdkDirectory, genesisFile, keyFile, ...endpoints] = process.argv.slice(2);
const sdk = await import(pathToFileURL(`${sdkDirectory}/dist/src/index.js`));
const createVerifier = () => new sdk.Verifier(sdk.parseGenesis(readFileSync(genesisFile, "utf8")));
const verifier = createVerifier();
const key = sdk.SigningKey.parsePem(readFileSync(keyFile, "utf8"));
const options = { endpoints, timeoutMs: 180_000, acceptsIncompleteHistory: true }; // No ID is used twice.
const client = new sdk.Client({ verifier, signer: "firm-000", key, ...options });

for await (const id of createInterface({ input: process.stdin })) {
  const terms = { debit: "firm-000/EUR", credit: "firm-001/EUR", currency: "EUR", amount: 100n };
  const receipt = await client.submitOperation({ kind: "transfer", ...sdk.generateIdentity(), ...(id && { id }), ...terms });
  console.log(createVerifier().importReceipt(verifier.exportReceipt(receipt)).result.outcome);
}
client.closeConnections();
