// The state of payments, and the lists of holds.
import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as waitForDelay } from "node:timers/promises";
import { type Client, type Hold, type Operation } from "../src/index.js";
import { createIdentity, createTransfer, startDevnet } from "./devnet.js";

function createHold(id: string, lifetimeMs: number): Hold {
  const transfer = createTransfer(500n, { id, memo: "invoice 17" });
  return { ...transfer, kind: "hold", expiresAtMs: transfer.createdAtMs + BigInt(lifetimeMs) };
}

async function waitUntilClosed(client: Client, id: string): Promise<void> {
  while ((await client.getPaymentState(id))?.status === "hold_open") await waitForDelay(200);
}

test("each end of a hold has its own state", { timeout: 120_000 }, async (context) => {
  const devnet = await startDevnet();
  context.after(() => devnet.stop());
  const [payer, payee] = [devnet.createClient("firm-000"), devnet.createClient("firm-001")];
  const lifetimesMs = { accepted: 6000, expired: 6000, rejected: 3_600_000, open: 3_600_000 };
  const receipts = await payer.submitBatch(Object.entries(lifetimesMs).map(([id, ms]) => createHold(id, ms)));
  const [accepted, expired, rejected] = receipts.map(({ operation }) => operation) as [Hold, Hold, Hold];
  const createAccept = (original: Hold): Operation => ({ kind: "accept", ...createIdentity(), original });
  await payee.submitBatch([
    createAccept(accepted),
    { kind: "reject", ...createIdentity(), original: rejected, memo: "AC04" },
    { kind: "return", ...createIdentity(), original: accepted, amount: 200n },
  ]);
  await waitUntilClosed(payer, "expired");

  const states = await Promise.all(Object.keys(lifetimesMs).map((id) => payer.getPaymentState(id)));
  assert.deepEqual(
    states.map((state) => [state!.status, state!.isPaid, state!.returnedAmount, state!.answerDetails?.memo]),
    [
      ["hold_accepted", true, 200n, undefined],
      ["hold_expired", false, 0n, undefined],
      ["hold_rejected", false, 0n, "AC04"],
      ["hold_open", false, 0n, undefined],
    ],
  );
  assert.equal(states[0]!.isReturnedAmountExact, true);
  assert.equal(await payer.getPaymentState("unused"), undefined);

  assert.equal((await payee.submitOperation(createAccept(accepted))).result.reason, "hold_accepted");
  assert.equal((await payee.submitOperation(createAccept(expired))).result.reason, "expired");
  const page = await payee.listHolds({ isIncoming: true });
  assert.deepEqual([page.holds.map(({ id }) => id), page.isLast, page.mayOmitHolds], [["open"], true, false]);
  assert.deepEqual((await payee.listHolds({ isIncoming: true, after: page.next })).holds, []);
  const { value } = await payer.streamExpiredHolds().next();
  assert.deepEqual([value.id, value.amount], ["expired", 500n]);
});
