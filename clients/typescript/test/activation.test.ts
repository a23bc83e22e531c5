// Clients across the activation of protocol 5.
import assert from "node:assert/strict";
import { test } from "node:test";
import { generateIdentity, ProtocolTooOldError, type Hold } from "../src/index.js";
import { createTransfer, startDevnet } from "./devnet.js";

const FIRMS = ["firm-000", "firm-001", "firm-002", "firm-003"];

function createHold(): Hold {
  return { ...createTransfer(1n, generateIdentity()), kind: "hold", expiresAtMs: BigInt(Date.now() + 3_600_000) };
}

test("a client sends no payment under protocol 3", { timeout: 120_000 }, async (context) => {
  const devnet = await startDevnet("--protocol-version", "3");
  context.after(() => devnet.stop());
  await assert.rejects(devnet.createClient().submitOperation(createTransfer(1n)), ProtocolTooOldError);
  const answer = { kind: "reject", ...generateIdentity(), original: createHold() } as const;
  assert.equal((await devnet.createClient("firm-001").submitOperation(answer)).result.reason, "hold_not_open");
});

test("a client pays from the activation of protocol 5 on", { timeout: 300_000 }, async (context) => {
  const devnet = await startDevnet("--protocol-version", "4");
  context.after(() => devnet.stop());
  const verifier = devnet.createVerifier();
  const client = devnet.createClient("firm-000", { verifier });
  const hold = createHold();
  const keyed = createTransfer(1n, { keys: ["order-17"] });
  for (const operation of [hold, keyed]) await assert.rejects(client.submitOperation(operation), ProtocolTooOldError);
  const { height } = (await client.getAccount("firm-000/EUR"))!;

  const consensusKeys = FIRMS.map((firm) => devnet.getKeyFile(firm, "consensus"));
  const declarations = FIRMS.flatMap((firm) => ["declare_protocol", firm, "5"]);
  await devnet.applyChange(consensusKeys, ...declarations, "activate_protocol", "5", String(height + 60n));
  const payee = devnet.createClient("firm-001");
  while (verifier.getLatestEpoch().parameters.protocolVersion < 5) {
    await payee.submitOperation({ kind: "reject", ...generateIdentity(), original: hold }); // It commits a block.
    await client.getAccount("firm-000/EUR");
  }
  assert.equal((await client.submitOperation(hold)).result.outcome, "hold_opened");

  // Each new client knows only the genesis file.
  const cancel = { kind: "cancel", id: hold.id, createdAtMs: hold.createdAtMs } as const;
  for (const operation of [createHold(), cancel]) {
    assert.equal((await devnet.createClient().submitOperation(operation)).result.outcome, "hold_opened");
  }
  const withHistory = devnet.createClient("firm-000", { idHistory: () => undefined });
  assert.equal((await withHistory.submitOperation(keyed)).result.outcome, "settled");
});
