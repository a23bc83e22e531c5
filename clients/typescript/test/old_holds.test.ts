import assert from "node:assert/strict";
import { test } from "node:test";
import { generateIdentity, type Client, type Hold } from "../src/index.js";
import { createTransfer, startDevnet } from "./devnet.js";

test("each party ends a hold whose block is pruned", { timeout: 300_000 }, async (context) => {
  const devnet = await startDevnet("--set", "storage.segment_bytes=4096", "--set", "storage.checkpoint_blocks=20");
  context.after(() => devnet.stop());
  const consensusKeys = ["firm-000", "firm-001", "firm-002"].map((firm) => devnet.getKeyFile(firm, "consensus"));
  const sender = devnet.createClient("firm-000");
  const expiresAtMs = BigInt(Date.now() + 3_600_000);
  const openings = await sender.submitBatch(
    ["accept", "reject", "release"].map((id) => ({
      ...createTransfer(1n, { id, memo: id }),
      kind: "hold",
      expiresAtMs,
    })),
  );
  await devnet.applyChange(consensusKeys, "set_parameter", "id_retention_ms", "10000");
  const height = String(openings.at(-1)!.commit.header.height);
  const isPruned = () =>
    devnet.runClientCommand("firm-000", "block", height).then(
      () => false,
      (error: unknown) => String(error).includes("pruned"),
    );
  while (!(await isPruned())) {
    for (let count = 0; count < 10; count++) await sender.submitOperation(createTransfer(1n, generateIdentity()));
  }
  await devnet.applyChange(consensusKeys, "set_parameter", "id_retention_ms", "3600000");

  const [payer, payee] = [devnet.createClient("firm-000"), devnet.createClient("firm-001")];
  const answerHold = async (client: Client, kind: "accept" | "reject", id: string) => {
    const original = (await client.getPaymentState(id, "firm-000"))!.operation as Hold;
    assert.equal((await client.submitOperation({ kind, ...generateIdentity(), original })).result.outcome, "settled");
    return (await client.getPaymentState(id, "firm-000"))!.status;
  };
  assert.equal(await answerHold(payee, "accept", "accept"), "hold_accepted");
  assert.equal(await answerHold(payee, "reject", "reject"), "hold_rejected");
  await devnet.applyChange(consensusKeys, "suspend", "firm-001", "all", "default");
  assert.equal(await answerHold(payer, "reject", "release"), "hold_rejected");
});
