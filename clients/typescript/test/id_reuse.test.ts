// IDs that the ledger has forgotten.
import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as waitForDelay } from "node:timers/promises";
import { checkEarlierUse, checkIdReuse, listChosenIds, type IdHistory } from "../src/id_reuse.js";
import { ForgottenIdError, generateIdentity, NoIdHistoryError, PrunedError, RefusedCopyError } from "../src/index.js";
import { createTransfer, startDevnet } from "./devnet.js";
import { createVerifier } from "./vectors.js";

test("a UUID of release 0.3.0 is bound to its creation time", () => {
  const transfer = createTransfer(1n, { id: "0b7e5c1a-93d4-4f26-8a51-6c2efa84fca4", createdAtMs: 1_800_000_000_000n });
  assert.deepEqual(listChosenIds("firm-000", "firm-000", transfer), []);
  assert.equal(listChosenIds("firm-000", "firm-000", { ...transfer, createdAtMs: 1_800_000_000_001n }).length, 1);
});

test("an idHistory that returns no time in milliseconds stops the payment", () => {
  const identities = [{ id: "invoice-17", createdAtMs: 1_800_000_000_000n }];
  const checkHistory = (history: () => unknown) => checkIdReuse(createVerifier(), identities, 0n, history as IdHistory);
  for (const value of [Promise.resolve(1n), "yesterday", NaN, new Date(), {}, false, 1_800_000_000_000_000n]) {
    assert.throws(() => checkHistory(() => value), /idHistory must return/);
  }
  assert.throws(() => checkHistory(() => Promise.reject(new Error("offline"))), /idHistory must return/);
  for (const value of [undefined, null, identities[0]!.createdAtMs]) checkHistory(() => value);
});

test(
  "a leg with a chosen ID is not approved if a later use could expire before it",
  { timeout: 120_000 },
  async (context) => {
    const devnet = await startDevnet();
    context.after(() => devnet.stop());
    const payer = devnet.createClient("firm-000", { idHistory: () => undefined });
    const approveLeg = (leadDays: bigint) => {
      const identity = generateIdentity(BigInt(Date.now()) + leadDays * 86_400_000n);
      const legs = [createTransfer(1n, { ...identity, id: "invoice-17" })];
      payer.approveOperation(
        { kind: "group", ...identity, expiresAtMs: identity.createdAtMs + 1000n, legs },
        "firm-001",
      );
    };
    approveLeg(1n);
    assert.throws(() => approveLeg(8n), /dated ahead/);
  },
);

test("a forgotten ID is neither paid again nor cancelled", { timeout: 120_000 }, async (context) => {
  const devnet = await startDevnet();
  context.after(() => devnet.stop());
  const stored = new Map<string, bigint>();
  const verifier = devnet.createVerifier();
  const payer = devnet.createClient("firm-000", { verifier, idHistory: (id) => stored.get(id) });
  let withoutHistory = devnet.createClient("firm-000");
  const [chosen, generated] = [createTransfer(5n, { id: "invoice-17" }), createTransfer(7n, generateIdentity())];
  const unpaid = await payer.submitOperation(createTransfer(1n << 62n, { id: "invoice-16" }));
  stored.set(chosen.id, chosen.createdAtMs);
  const receipt = await payer.submitOperation(chosen);
  assert.equal((await withoutHistory.submitOperation(generated)).result.outcome, "settled");
  const consensusKeys = ["firm-000", "firm-001", "firm-002"].map((firm) => devnet.getKeyFile(firm, "consensus"));
  await devnet.applyChange(consensusKeys, "set_parameter", "id_retention_ms", "5000");
  const isRemembered = () => payer.getReceipt(generated.id).catch(() => undefined);
  while (await isRemembered()) await waitForDelay(200);

  withoutHistory = devnet.createClient("firm-000"); // It knows only the retention of the genesis file.
  const createdAtMs = BigInt(Date.now());
  for (const repeat of [{ ...chosen, createdAtMs }, { kind: "cancel", id: chosen.id, createdAtMs } as const]) {
    await assert.rejects(payer.submitOperation(repeat), ForgottenIdError);
    await assert.rejects(withoutHistory.submitOperation(repeat), NoIdHistoryError);
  }
  await assert.rejects(
    withoutHistory.submitOperation({ ...generated, createdAtMs }),
    /was generated for the creation time/,
  );
  const legs = [{ ...chosen, createdAtMs }];
  const group = { kind: "group", ...generateIdentity(createdAtMs), expiresAtMs: createdAtMs + 1000n, legs } as const;
  await assert.rejects(payer.submitOperation(group), ForgottenIdError);
  assert.throws(() => payer.approveOperation(group, "firm-001"), ForgottenIdError);
  assert.throws(() => devnet.createClient("firm-000").approveOperation(group, "firm-001"), NoIdHistoryError);
  assert.equal((await payer.submitOperation(createTransfer(1n, { id: "invoice-18" }))).result.outcome, "settled");

  // A replayed receipt answers only for its own use of the ID.
  await payer.getPaymentState("invoice-18", "firm-000", createdAtMs);
  const key = { signer: "firm-000", id: chosen.id };
  checkEarlierUse(verifier, key, receipt);
  checkEarlierUse(verifier, { ...key, createdAtMs: chosen.createdAtMs }, receipt);
  assert.throws(() => checkEarlierUse(verifier, { ...key, createdAtMs }, receipt), PrunedError);
  assert.throws(() => checkEarlierUse(verifier, { ...key, id: "invoice-16" }, unpaid), PrunedError);

  // The ledger itself refuses a sender whose check ended before its memory starts.
  await assert.rejects(
    payer.submitOperation({ ...chosen, createdAtMs: BigInt(Date.now()), checkedThroughMs: chosen.createdAtMs }),
    ({ cause }) => cause instanceof RefusedCopyError && cause.receipt.result.reason === "history_not_checked",
  );
});
