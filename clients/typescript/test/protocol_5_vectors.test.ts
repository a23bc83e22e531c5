import assert from "node:assert/strict";
import { test } from "node:test";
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
