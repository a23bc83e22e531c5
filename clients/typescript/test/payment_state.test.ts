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

function createAccept(original: Hold): Operation {
  return { kind: "accept", ...createIdentity(), original };
}

/**
 * Opens two holds with a short lifetime, and accepts the first. On a busy machine they can expire before that, so it
 * repeats with twice the lifetime. unansweredIds lists the holds that have opened and were not accepted.
 */
async function openShortHolds(payer: Client, payee: Client) {
  const unansweredIds: string[] = [];
  for (let lifetimeMs = 6000; ; lifetimeMs *= 2) {
    const ids = [`accepted-${lifetimeMs}`, `expired-${lifetimeMs}`];
    const receipts = await payer.submitBatch(ids.map((id) => createHold(id, lifetimeMs)));
    if (receipts.every(({ result }) => result.reason === "expired")) continue;
    const [accepted, expired] = receipts.map(({ operation }) => operation) as [Hold, Hold];
    const { result } = await payee.submitOperation(createAccept(accepted));
    if (result.outcome === "settled") return { accepted, expired, unansweredIds: [...unansweredIds, expired.id] };
    assert.equal(result.reason, "expired");
    unansweredIds.push(...ids);
  }
}

test("each end of a hold has its own state", { timeout: 300_000 }, async (context) => {
  const devnet = await startDevnet();
  context.after(() => devnet.stop());
  const [payer, payee] = [devnet.createClient("firm-000"), devnet.createClient("firm-001")];
  const [opening] = await payer.submitBatch(["rejected", "open"].map((id) => createHold(id, 3_600_000)));
  const { accepted, expired, unansweredIds } = await openShortHolds(payer, payee);
  await payee.submitBatch([
    { kind: "reject", ...createIdentity(), original: opening!.operation as Hold, memo: "AC04" },
    { kind: "return", ...createIdentity(), original: accepted, amount: 200n },
  ]);
  await waitUntilClosed(payer, expired.id);

  const states = await Promise.all(
    [accepted.id, expired.id, "rejected", "open"].map((id) => payer.getPaymentState(id)),
  );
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
  const expiries = payer.streamExpiredHolds();
  const expiredHolds = [];
  while (expiredHolds.length < unansweredIds.length) expiredHolds.push((await expiries.next()).value);
  assert.deepEqual(
    expiredHolds.map(({ id, amount }) => [id, amount]).sort(),
    unansweredIds.map((id) => [id, 500n]).sort(),
  );
});
