import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { RetiredKeysError } from "../src/errors.js";
import { parseGenesis } from "../src/genesis.js";
import { Verifier } from "../src/verifier.js";

const path = new URL("../../../../chain/testdata/ancestry_receipts.json", import.meta.url);
const vectors = JSON.parse(readFileSync(path, "utf8")) as Record<string, { receipt: string }>;
const createVerifier = () => new Verifier(parseGenesis(JSON.stringify(vectors.genesis)));

for (const name of ["by_path", "by_headers"]) {
  test(`the receipt ${name} verifies, and no altered byte of it does`, () => {
    const verifier = createVerifier();
    const receipt = verifier.importReceipt(JSON.stringify(vectors[name]));
    assert.deepEqual(JSON.parse(verifier.exportReceipt(receipt)), vectors[name]);
    const encoded = Buffer.from(vectors[name]!.receipt, "base64");
    for (let index = 0; index < encoded.length; index++) {
      const altered = Buffer.from(encoded);
      altered[index] = encoded[index]! ^ 1;
      assert.throws(() => verifier.verifyReceipt(altered), `byte ${index}`);
    }
  });
}

test("a receipt of retired keys is refused once a later epoch is verified", () => {
  const verifier = createVerifier();
  const file = JSON.stringify(vectors.by_retired_keys);
  verifier.importReceipt(file);
  verifier.importReceipt(JSON.stringify(vectors.by_path));
  assert.throws(() => verifier.importReceipt(file), RetiredKeysError);
});
