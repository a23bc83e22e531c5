import assert from "node:assert/strict";
import { test } from "node:test";
import { readBatch, signBatch } from "../src/batch.js";
import { SigningKey } from "../src/keys.js";
import { readBatches } from "../src/block.js";
import { decode, encodeList } from "../src/codec.js";
import { encodeOperation, readOperation } from "../src/operation.js";
import { computeLeaf, readResult } from "../src/receipt.js";
import { decodeHex, readVectors } from "./vectors.js";

type BatchVector = Record<"description" | "batch" | "operation" | "outcome" | "result" | "leaf", string>;

for (const vector of readVectors<{ batches: BatchVector[] }>("protocol_5.json").batches) {
  test(`a batch of protocol 5 is read: ${vector.description}`, () => {
    const [content] = decode(encodeList([decodeHex(vector.batch)]), (reader) => readBatches(reader, 1));
    const result = decode(decodeHex(vector.result), readResult);
    assert.equal(result.outcome, vector.outcome);
    assert.equal(computeLeaf({ ...content!, result }).toString("hex"), vector.leaf);
    assert.equal(encodeOperation(decode(decodeHex(vector.operation), readOperation)).toString("hex"), vector.operation);
  });
}

test("a compact batch with every form of an entry is signed and read", () => {
  type CompactVector = Record<"chain_id" | "signer" | "seed" | "nonce" | "encoded" | "id", string> & {
    deadline_ms: number;
    operations: string[];
  };
  const vector = readVectors<{ compact_batch: CompactVector }>("protocol_5.json").compact_batch;
  const operations = vector.operations.map((operation) => decode(decodeHex(operation), readOperation));
  const key = SigningKey.deriveFromSeed(decodeHex(vector.seed));
  const batch = signBatch(
    decodeHex(vector.chain_id),
    vector.signer,
    key,
    BigInt(vector.deadline_ms),
    operations,
    decodeHex(vector.nonce),
  );
  assert.deepEqual(batch, { id: decodeHex(vector.id), encoded: decodeHex(vector.encoded) });
  const decoded = decode(batch.encoded, (reader) => readBatch(reader, operations.length));
  assert.deepEqual(decoded, { signer: vector.signer, operations });
});
