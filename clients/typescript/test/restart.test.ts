import assert from "node:assert/strict";
import { test } from "node:test";
import { readRestarts, selectIncarnationId } from "../src/restart.js";
import { parseStrictJson } from "../src/strict_json.js";

const buildHash = (firstByte: number) => Buffer.concat([Buffer.of(firstByte), Buffer.alloc(31)]);

test("a restart record keeps the earlier votes only for common and listed blocks", () => {
  const chainId = buildHash(1);
  const record = {
    previous_incarnation: chainId.toString("hex"),
    common_height: 4,
    kept_blocks: [{ height: 6, hash: buildHash(2).toString("hex") }],
  };
  const list = parseStrictJson(JSON.stringify([record]));
  const records = readRestarts(list, chainId);
  const selectId = (height: bigint, firstByte: number) =>
    selectIncarnationId(records, { chainId, height, hash: buildHash(firstByte) }).toString("hex");
  const expectedId = "8e02306d4c33eb3ab3ad81348864cd9730e1530e4169cc37450df9e103dddbe3";
  assert.equal(selectId(4n, 9), chainId.toString("hex"));
  assert.equal(selectId(6n, 2), chainId.toString("hex"));
  for (const height of [5n, 6n, 7n]) assert.equal(selectId(height, 9), expectedId);
  assert.throws(() => readRestarts(list, buildHash(3)), /previous_incarnation/);
});
