// A group's ID in the scope of another party.
import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as waitForDelay } from "node:timers/promises";
import { generateIdentity, type Client, type Group, type Operation } from "../src/index.js";
import { createTransfer, startDevnet } from "./devnet.js";

function createGroup(leadMs = 0): Group {
  const identity = generateIdentity();
  const createdAtMs = identity.createdAtMs + BigInt(leadMs);
  const leg = createTransfer(1n, { ...generateIdentity(), debit: "firm-001/EUR", credit: "firm-000/EUR", createdAtMs });
  return { kind: "group", id: identity.id, createdAtMs, expiresAtMs: createdAtMs + 3_600_000n, legs: [leg] };
}

async function settleGroup(submitter: Client, payer: Client): Promise<Group> {
  const group = payer.approveOperation(createGroup(), "firm-000");
  assert.equal((await submitter.submitOperation(group)).result.outcome, "settled");
  return group;
}

test("a cancel that can mean a settled group has cancelled the own ID", { timeout: 120_000 }, async (context) => {
  const devnet = await startDevnet();
  context.after(() => devnet.stop());
  const payer = devnet.createClient("firm-001");
  const { id, createdAtMs } = await settleGroup(devnet.createClient("firm-000"), payer);
  assert.equal(await payer.getReceipt(id), undefined);
  assert.equal((await payer.submitOperation({ kind: "cancel", id, createdAtMs })).result.outcome, "settled");
  const earlier: Operation = { kind: "cancel", id, createdAtMs: createdAtMs - 1n };
  assert.equal((await payer.submitOperation(earlier)).result.outcome, "conflict");
  assert.equal((await payer.getPaymentState(id))?.status, "cancelled");

  // The payee firm-002 cancels a group that is dated ahead, and the payer one that has just settled.
  const submitter = devnet.createClient("firm-000");
  const payee = devnet.createClient("firm-002");
  const scheduled = createGroup(8000);
  const leg = createTransfer(1n, { debit: "firm-000/EUR", credit: "firm-002/EUR" });
  const cancelGroup = async (client: Client, group: Group) =>
    (await client.submitOperation({ kind: "cancel", id: group.id, createdAtMs: group.createdAtMs })).result.outcome;
  assert.equal(await cancelGroup(payee, scheduled), "cancelled");
  const imminent = payer.approveOperation(createGroup(3000), "firm-000");
  assert.equal((await submitter.submitOperation(imminent)).result.outcome, "settled");
  assert.equal(await cancelGroup(payer, imminent), "settled");
  await waitForDelay(Number(scheduled.createdAtMs) - 2000 - Date.now());
  assert.equal((await submitter.submitOperation({ ...scheduled, legs: [leg] })).result.reason, "withdrawn");

  const clientWithHistory = devnet.createClient("firm-001", { idHistory: () => undefined });
  assert.throws(
    () => clientWithHistory.approveOperation(createGroup(8 * 24 * 3_600_000), "firm-000"),
    /approve it later/,
  );
});
