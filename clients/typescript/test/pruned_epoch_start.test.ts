import assert from "node:assert/strict";
import { test } from "node:test";
import type { Header } from "../src/commit.js";
import { PrunedError } from "../src/errors.js";
import type { Attempt, EndpointSource } from "../src/failover.js";
import { Network, type NetworkOptions } from "../src/network.js";
import type { Receipt } from "../src/receipt.js";

test("a pruned epoch start allows only receipts that are older than the ID retention", async (context) => {
  let horizonMs = 0n;
  const verifyDecodedReceipt = context.mock.fn();
  const isBeyondRetention = ({ timeMs }: Header) => timeMs <= horizonMs;
  const verifier = { findUntimedStart: () => 20n, isBeyondRetention, verifyDecodedReceipt };
  const network = new Network({ verifier } as unknown as NetworkOptions, {} as EndpointSource);
  const fetchHeader = context.mock.method(network, "fetchHeader", () => Promise.reject(new PrunedError("block 20")));
  context.mock.method(network, "fetchLatestHeader", async () => void (horizonMs = 1000n));
  const attempt = { endpoint: {} } as Attempt;
  const buildReceipt = (timeMs: bigint) => ({ commit: { header: { height: 5n, timeMs } } }) as Receipt;

  await network.verifyReceipts(attempt, [buildReceipt(999n), buildReceipt(1000n)]);
  assert.equal(verifyDecodedReceipt.mock.callCount(), 2);
  assert.equal(fetchHeader.mock.callCount(), 1);
  await assert.rejects(network.verifyReceipts(attempt, [buildReceipt(1001n)]), /read block 20/);
});
