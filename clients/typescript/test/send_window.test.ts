import assert from "node:assert/strict";
import { test } from "node:test";
import { SendWindow } from "../src/send_window.js";

test("the send window follows the ping delay, and expires without answers", (context) => {
  let nowMs = 0;
  context.mock.method(performance, "now", () => nowMs);
  const window = new SendWindow();
  for (const [description, byteCount, pingDelayMs, maxUploadMs, expectedBytes] of [
    ["a fast link", 30_000, 0, 50, 120_000],
    ["a slow chain", 75_000, 0, 4000, 300_000],
    ["a single payment", 200, 0, 50, 300_000],
    ["a slower link", 300_000, 2750, 3000, 100_000],
    ["a ping that misses the upload", 100_000, 0, 800, 125_000],
    ["the minimum", 200, 4000, 4000, 16 << 10],
  ] as const) {
    window.recordAnswer(byteCount, pingDelayMs, maxUploadMs);
    assert.equal(2 * window.maxBatchBytes, expectedBytes, description);
  }
  nowMs = 10_001;
  assert.equal(2 * window.maxBatchBytes, 32 << 10);
});

test("a ping delay after the upload does not shrink the send window", (context) => {
  context.mock.method(performance, "now", () => 0);
  const window = new SendWindow();
  window.recordAnswer(30_000, 1200, 50);
  assert.equal(2 * window.maxBatchBytes, 100_000);
});

test("the upload timeout is proportional to the outstanding bytes, up to 3 s", () => {
  const window = new SendWindow();
  const timeoutsMs = [1 << 10, 16 << 10, 256 << 10].map((byteCount) => {
    window.outstandingBytes = byteCount;
    return window.computeUploadTimeoutMs();
  });
  assert.deepEqual(timeoutsMs, [125, 2000, 3000]);
});
