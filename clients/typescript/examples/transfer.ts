// Settles one transfer and prints its receipt file.
import { readFileSync } from "node:fs";
import { Client, generateIdentity, parseGenesis, SigningKey, Verifier } from "../src/index.js";

const [genesisFile, keyFile, endpoints, debit, credit, minorUnits, currency] = process.argv.slice(2);
if (!genesisFile || !keyFile || !endpoints || !debit || !credit || !minorUnits || !currency) {
  console.error("usage: transfer GENESIS_FILE KEY_FILE HOST:PORT[,HOST:PORT...] DEBIT CREDIT MINOR_UNITS CURRENCY");
  process.exit(1);
}

const verifier = new Verifier(parseGenesis(readFileSync(genesisFile, "utf8")));
const key = SigningKey.parsePem(readFileSync(keyFile, "utf8"));
const client = new Client({ verifier, signer: debit.split("/")[0]!, key, endpoints: endpoints.split(",") });

// A real caller stores id and createdAtMs before it submits, and repeats them after a crash.
const identity = generateIdentity();
const receipt = await client.submitOperation({
  kind: "transfer",
  ...identity,
  debit,
  credit,
  currency,
  amount: BigInt(minorUnits),
});
client.closeConnections();

console.error(`block ${receipt.commit.header.height}: ${receipt.result.outcome} ${receipt.result.reason}`);
process.stdout.write(verifier.exportReceipt(receipt));
process.exitCode = receipt.result.outcome === "settled" ? 0 : 4; // An uncaught PendingError exits with 1.
