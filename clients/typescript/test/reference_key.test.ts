import assert from "node:assert/strict";
import { test } from "node:test";
import { generateIdentity, NoEncryptionKeyError, SigningKey } from "../src/index.js";
import { Keyring } from "../src/keyring.js";
import { createTransfer, startDevnet } from "./devnet.js";

function buildBytes(firstByte: number): Buffer {
  return Buffer.alloc(32).fill(firstByte, 0, 1);
}

test("a reference key equals that of the Go client", () => {
  const declaredKey = SigningKey.deriveFromSeed(buildBytes(1));
  const otherKey = SigningKey.deriveFromSeed(buildBytes(2));
  const deriveKey = (...keys: SigningKey[]) =>
    new Keyring(buildBytes(3), keys).deriveReferenceKey("firm-a", "CUSTOMER-1", declaredKey.publicKey);
  assert.equal(deriveKey(otherKey, declaredKey), "key-d281114895442414ce70a77175d687d9");
  assert.throws(() => deriveKey(otherKey), NoEncryptionKeyError);
});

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
