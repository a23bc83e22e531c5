import assert from "node:assert/strict";
import { test } from "node:test";
import type { Network } from "../src/network.js";
import type { Receipt } from "../src/receipt.js";
import { SubmissionStart } from "../src/start_height.js";

test("a start precedes only a block that is younger than the submission", async (context) => {
  let nowMs = 0;
  context.mock.method(performance, "now", () => nowMs);
  const network = { verifiedHeight: 10n, latestHeader: {}, confirmHeight: async () => {} };
  const start = new SubmissionStart(network as unknown as Network);
  const receipt = { result: {}, commit: { header: { height: 5n, timeMs: 1000n } } } as Receipt;
  nowMs = 30_000;
  await start.confirmHeight(Infinity);
  for (const [name, height, timeMs, expected] of [
    ["committed after a stall", 19n, 3000n, true],
    ["age within the margin of the submission's", 19n, 27_000n, false],
    ["committed before an outage", 19n, 32_000n, false],
    ["latest block may have been proposed before the stall", 18n, 3000n, false],
  ] as const) {
    network.latestHeader = { height, timeMs };
    assert.equal(start.precedesReceipt(receipt), expected, name);
  }
});
