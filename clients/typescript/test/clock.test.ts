// A block time that is ahead of the client's clock.
import assert from "node:assert/strict";
import { test } from "node:test";
import { PendingError, StaleError } from "../src/index.js";
import { createTransfer, startDevnet } from "./devnet.js";

test("transfers settle and reads are current", { timeout: 300_000 }, async (context) => {
  const devnet = await startDevnet();
  context.after(() => devnet.stop());
  const getRealTimeMs = Date.now;
  context.mock.method(Date, "now", () => getRealTimeMs() - 3_600_000);

  const client = devnet.createClient("firm-000", { acceptsIncompleteHistory: true });
  const { result, commit } = await client.submitOperation(createTransfer(1n));
  assert.equal(result.outcome, "settled");
  assert.ok((await client.getAccount("firm-000/EUR"))!.height >= commit.header.height);

  const checking = devnet.createClient("firm-000", { acceptsIncompleteHistory: false, timeoutMs: 30_000 });
  const chosen = { ...createTransfer(1n), id: "invoice-1" };
  assert.equal((await checking.submitOperation(chosen)).result.outcome, "settled");
  assert.equal((await checking.getPaymentState(chosen.id, "firm-000", chosen.createdAtMs))?.status, "settled");

  await devnet.applyAction("kill", "firm-002");
  await devnet.applyAction("kill", "firm-003");
  const options = { endpoints: devnet.endpoints.slice(0, 1), disableFallback: true, timeoutMs: 1000 };
  for (;;) {
    const reader = devnet.createClient("firm-000", options);
    const answer = await reader.getAccount("firm-000/EUR").catch((error) => error);
    if (answer instanceof PendingError && answer.cause instanceof StaleError) {
      assert.match(answer.cause.message, /no validator has proven/);
      break;
    }
  }
});
