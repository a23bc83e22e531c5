// Cancels and withdraws of groups, and the batch of a change.
import assert from "node:assert/strict";
import { test } from "node:test";
import { generateIdentity, type Group } from "../src/index.js";
import { createTransfer, startDevnet } from "./devnet.js";

/** Returns firm-000's group, in which firm-001 pays firm-002. */
function createGroup(id: string, amount: bigint): Group {
  const leg = createTransfer(amount, { ...generateIdentity(), debit: "firm-001/EUR", credit: "firm-002/EUR" });
  return { kind: "group", id, createdAtMs: leg.createdAtMs, expiresAtMs: leg.createdAtMs + 3_600_000n, legs: [leg] };
}

test("a withdraw concerns one group, and a cancel none of another firm", { timeout: 120_000 }, async (context) => {
  const devnet = await startDevnet();
  context.after(() => devnet.stop());
  const submitter = devnet.createClient("firm-000");
  const payer = devnet.createClient("firm-001");
  const payee = devnet.createClient("firm-002");
  const submitGroup = async (group: Group) =>
    (await submitter.submitOperation(payer.approveOperation(group, "firm-000"))).result;
  const settled = createGroup("trade-1", 1n);
  const cancel = { kind: "cancel", id: settled.id, createdAtMs: settled.createdAtMs } as const;
  assert.equal((await payer.submitOperation(cancel)).result.outcome, "cancelled");
  assert.equal((await submitGroup(settled)).outcome, "settled");
  for (const party of [submitter, payer, payee]) {
    assert.equal((await party.withdrawGroup(settled, "firm-000")).result.outcome, "settled");
    assert.equal((await party.withdrawGroup(createGroup(settled.id, 2n), "firm-000")).result.outcome, "cancelled");
  }

  const withdrawn = createGroup("trade-2", 1n);
  assert.equal((await payee.withdrawGroup(withdrawn, "firm-000")).result.outcome, "cancelled");
  assert.equal((await submitGroup(withdrawn)).reason, "withdrawn");
  const withPlaintext = { ...withdrawn, legs: [{ ...withdrawn.legs[0]!, memo: "private" }] };
  await assert.rejects(payer.withdrawGroup(withPlaintext, "firm-000"), /call encryptDetails first/);
});
