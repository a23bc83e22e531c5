import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { hasFoldedId, parseRandomUuid } from "../src/identity.js";
import { generateIdentity, NoEncryptionKeyError, PrunedError, SigningKey } from "../src/index.js";
import { Keyring } from "../src/keyring.js";
import { createTransfer, startDevnet } from "./devnet.js";
import { decodeHex, readVectors } from "./vectors.js";

const vectors = readVectors<
  Record<"chain_id" | "seed" | "firm", string> & {
    references: Record<"text" | "key" | "folded", string>[];
    random_uuids: Record<"text" | "uuid", string>[];
  }
>("reference_keys.json");

test("a reference key equals that of the Go client and of an import", () => {
  const declaredKey = SigningKey.deriveFromSeed(decodeHex(vectors.seed));
  const otherKey = SigningKey.deriveFromSeed(Buffer.alloc(32, 2));
  const deriveKey = (text: string, ...keys: SigningKey[]) =>
    new Keyring(decodeHex(vectors.chain_id), keys).deriveReferenceKey(vectors.firm, text, declaredKey.publicKey);
  for (const { text, key } of vectors.references) assert.equal(deriveKey(text, otherKey, declaredKey), key, text);
  assert.throws(() => deriveKey("CUSTOMER-1", otherKey), NoEncryptionKeyError);
});

test("a random UUID is recognized as in the Go client", () => {
  for (const { text, uuid } of vectors.random_uuids) assert.equal(parseRandomUuid(text) ?? "", uuid, text);
});

test("the folded form of an ID equals the ledger's", () => {
  for (const { text, folded } of vectors.references) {
    assert.equal(hasFoldedId({ kind: "transfer", id: text }, folded), folded !== text, text);
  }
});

test(
  "two spellings of a UUID pay once, and its folded form finds the payment",
  { timeout: 120_000 },
  async (context) => {
    const devnet = await startDevnet();
    context.after(() => devnet.stop());
    const payer = devnet.createClient("firm-000");
    const uuid = "0194f2a1-7c3e-7b5d-9a10-3f6e8d2c4b71";
    const digits = uuid.replaceAll("-", "");
    const submitId = async (id: string) =>
      (await payer.submitOperation(createTransfer(5n, { ...generateIdentity(), id }))).result.outcome;
    assert.equal(await submitId(digits), "settled");
    assert.equal(await submitId(uuid), "duplicate");
    assert.equal(await submitId(digits.toUpperCase()), "duplicate");
    assert.equal((await payer.getPaymentState(uuid))?.operation.id, digits);
  },
);

test("two transfers with one reference key pay once", { timeout: 120_000 }, async (context) => {
  const devnet = await startDevnet();
  context.after(() => devnet.stop());
  const payer = devnet.createClient("firm-000");
  for (const expected of ["settled", "duplicate"]) {
    const keys = [await payer.deriveReferenceKey("T1")];
    const receipt = await payer.submitOperation(createTransfer(5n, { ...generateIdentity(), keys }));
    assert.equal(receipt.result.outcome, expected);
  }
});

test("a reference keeps the key of release 0.4.0 once that is used", { timeout: 120_000 }, async (context) => {
  const devnet = await startDevnet();
  context.after(() => devnet.stop());
  const askedKeys: string[] = [];
  const expiredKeys = new Set<string>();
  const idHistory = (key: string) => (askedKeys.push(key) && expiredKeys.has(key) ? 1n : undefined);
  const payer = devnet.createClient("firm-000", { idHistory });
  const submitKey = async (key: string) =>
    (await payer.submitOperation(createTransfer(5n, { ...generateIdentity(), keys: [key] }))).result.outcome;
  for (const reference of ["0b9f2d4e-1c3a-4e5f-8a7b-6c5d4e3f2a1b", "T2  "]) {
    const key = await payer.deriveReferenceKey(reference);
    const legacyKey = askedKeys.at(-1)!;
    assert.notEqual(legacyKey, key);
    expiredKeys.add(legacyKey);
    assert.equal(await payer.deriveReferenceKey(reference), legacyKey);
    expiredKeys.clear();
    assert.equal(await submitKey(legacyKey), "settled");
    assert.equal(await submitKey(await payer.deriveReferenceKey(reference)), "duplicate");
  }
});

test("an unused UUID is its own key on a chain older than its ID retention", { timeout: 120_000 }, async (context) => {
  const devnet = await startDevnet();
  context.after(() => devnet.stop());
  const consensusKeys = ["firm-000", "firm-001", "firm-002", "firm-003"].map((firm) =>
    devnet.getKeyFile(firm, "consensus"),
  );
  await devnet.applyChange(consensusKeys, "set_parameter", "id_retention_ms", "5000");
  const payer = devnet.createClient("firm-000");
  while (
    await payer.getReceipt("unused").then(
      () => true,
      (error) => !(error.cause instanceof PrunedError),
    )
  ) {
    await setTimeout(200);
  }
  const reference = "0b9f2d4e-1c3a-4e5f-8a7b-6c5d4e3f2a1b";
  assert.equal(await payer.deriveReferenceKey(reference), reference);
});
