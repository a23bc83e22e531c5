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

test("a withdraw finds or stops its group under other encryption keys", { timeout: 120_000 }, async (context) => {
  const devnet = await startDevnet();
  context.after(() => devnet.stop());
  const [settled, delayed] = ["trade-1", "trade-2"].map((id) => {
    const group = createGroup(id, 1n);
    return { ...group, legs: [{ ...group.legs[0]!, debit: "firm-000/EUR", memo: "private" }] };
  });
  const payer = devnet.createClient("firm-000");
  assert.equal((await payer.submitOperation(settled!)).result.outcome, "settled");
  const delayedCopy = await payer.encryptDetails(delayed!);
  const { path, publicKey } = await devnet.generateKey("encryption.key");
  const signingKeys = [devnet.getKeyFile("firm-002"), devnet.getKeyFile("firm-002", "consensus"), path];
  await devnet.applyChange(signingKeys, "--author", "firm-002", "set_encryption_key", "firm-002", publicKey);

  const restarted = devnet.createClient("firm-000");
  await restarted.listMembers(); // Its later reads follow the change.
  const withdraw = async (group: Group) =>
    (await restarted.withdrawGroup(await restarted.encryptDetails(group))).result.outcome;
  assert.notDeepEqual(await restarted.encryptDetails(delayed!), delayedCopy);
  assert.equal(await withdraw(settled!), "settled");
  assert.equal(await withdraw(delayed!), "cancelled");
  assert.equal((await payer.submitOperation(delayedCopy)).result.outcome, "cancelled");
});
