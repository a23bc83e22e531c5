// Sends one operation with the TypeScript client, and prints its outcome.
import { readFileSync } from "node:fs";

const { Client, SigningKey, Verifier, parseGenesis } = await import(process.argv[2]);
const request = JSON.parse(process.argv[3]);
const readKey = (path) => SigningKey.parsePem(readFileSync(path, "utf8"));
const client = new Client({
  verifier: new Verifier(parseGenesis(readFileSync(request.GenesisFile, "utf8"))),
  signer: request.Signer,
  key: readKey(request.KeyFile),
  encryptionKeys: (request.EncryptionKeyFiles ?? []).map(readKey),
  endpoints: request.Endpoints,
  idHistory: request.HasEmptyHistory ? () => undefined : undefined,
});
const { Kind: kind, Debit: debit, Credit: credit } = request;
const operation = { kind, id: request.ID, createdAtMs: BigInt(request.CreatedAtMs) };
if (kind === "transfer") Object.assign(operation, { debit, credit, currency: "EUR", amount: BigInt(request.Amount) });
if (request.Reference) operation.keys = [await client.deriveReferenceKey(request.Reference)];
console.log((await client.submitOperation(operation)).result.outcome);
client.closeConnections();
